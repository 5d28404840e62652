package golden_test

import (
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Each call writes nearly 4 MiB. Under rules 8 a block ends with the one that passes 96 MiB, whatever its bytes.
func largestWrites(w *world) {
	const calls = 30
	handlers, value := clerk(), make([]byte, broker.MaxWrittenBytes-100)
	handlers.Execute = func(ctx contract.Context, _ contract.Call) ([]byte, error) {
		ctx.Set("large", value)
		return nil, nil
	}
	for _, blockBytes := range []int{32 << 20, 96 << 20} {
		s := w.stage("ab", handlers)
		s.b.Env.Bytes = blockBytes
		s.do(s.a, times(calls, func() txn.Op { return s.call("b/app", "") })...)
		want := calls
		if w.rules >= registry.GuardedRules {
			want = 25
		}
		s.step(s.b, s.a.Pending(s.b)...)
		s.is(s.b.Blocks[len(s.b.Blocks)-1].Stats.Decided, want)
	}
}
