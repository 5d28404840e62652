package golden_test

import (
	"strconv"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Each call writes nearly 4 MiB. Under rules 8 a block ends with the one that passes 96 MiB, whatever its bytes,
// unless they all write one key.
func largestWrites(w *world) {
	const calls = 26
	value := make([]byte, broker.MaxWrittenBytes-100)
	for _, c := range []struct{ blockMiB, keys, underRules8 int }{{32, calls, 25}, {96, calls, 25}, {32, 1, calls}} {
		handlers := clerk()
		handlers.Execute = func(ctx contract.Context, call contract.Call) ([]byte, error) {
			ctx.Set(strconv.Itoa(int(call.Index)%c.keys), value)
			return nil, nil
		}
		s := w.stage("ab", handlers)
		s.b.Env.Bytes = c.blockMiB << 20
		s.do(s.a, times(calls, func() txn.Op { return s.call("b/app", "") })...)
		want := calls
		if w.rules >= registry.GuardedRules {
			want = c.underRules8
		}
		s.step(s.b, s.a.Pending(s.b)...)
		s.is(s.b.Blocks[len(s.b.Blocks)-1].Stats.Decided, want)
	}
}
