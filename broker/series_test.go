package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// inSeries has each call follow the one before it.
func inSeries(name string, ops ...txn.Op) []txn.Op {
	for i := range ops {
		if ops[i].Series = txn.DigestSeries(name); i > 0 {
			ops[i].After = ops[i-1].Key
		}
	}
	return ops
}

func TestR7ACallFollowsOnlyOneOfItsOwnSeries(t *testing.T) {
	for _, earlier := range []string{"", "another"} {
		f := newFixture(t, brokertest.Terms())
		ops := f.calls(0, "ok", "ok", "ok")
		f.codes(f.a.Do(inSeries(earlier, ops[1])...), event.Saved)
		// The first of the three is lost on its way, and the second was saved by another attempt.
		f.codes(f.a.Do(inSeries("mine", ops...)[1:]...), event.Known, event.AfterMissing)
		f.codes(f.a.Do(inSeries("mine", f.calls(0, "ok", "ok")...)...), event.Saved, event.Saved)
	}
}
