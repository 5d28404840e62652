package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/wire/txn"
)

func TestR8APairThatWasLateLongAgoIsNotHeldForOthers(t *testing.T) {
	const idleLane, burst = 99, 20
	f := slowPeer(t)
	steady := func() []txn.Op { return f.echoes(peerSteps / 2) }
	f.allSaved(10, true, steady)
	f.allSaved(1, false, func() []txn.Op { return f.calls(idleLane, "ok") })
	f.allSaved(10, false, steady)
	f.allSaved(30, true, steady)

	for range 30 {
		f.second(true, f.echoes(2*peerSteps))
	}
	results, _ := f.second(true, append(f.calls(idleLane, many("ok", burst)...), f.echoes(2*peerSteps)...))
	f.equal([]any{saved(results[:burst]), saved(results[burst:]) < 2*peerSteps}, []any{burst, true})
}
