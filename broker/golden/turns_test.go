package golden_test

import (
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// A pool has four runs in a block, and a service has timers that are never ready, a held pair and calls.
func timersBesideCalls(w *world) {
	for partOf := range 2 {
		handlers, tries := clerk(), map[string]int{}
		handlers.Timer = func(contract.Context, contract.Timer) error { tries["timer"]++; return contract.ErrNotReady }
		handlers.Execute = func(_ contract.Context, call contract.Call) ([]byte, error) {
			if tries[string(call.Payload)]++; string(call.Payload) == "held" {
				return nil, contract.ErrNotReady
			}
			return nil, nil
		}
		s := w.stage("ab", handlers)
		s.do(s.a, s.call("b/other", "held"))
		s.do(s.b, times(20, func() txn.Op { return s.op(txn.Invoke, "") })...)
		s.rounds(1)
		s.b.Env.Limits = slices.Repeat([]broker.Limit{broker.Pooled(5, broker.SlowQueued, 4)}, 3)
		s.b.PartOf = partOf
		clear(tries)
		for range 24 {
			s.do(s.a, times(5, func() txn.Op { return s.call("b/app", "call") })...)
			s.step(s.b, s.a.Pending(s.b)...)
		}
		s.is([]bool{tries["timer"] >= 40, tries["call"] >= 20, tries["held"] >= 4},
			"[true true true]")

	}
}

// A worker never answers, and its ledger has no room for the rest of the pair's calls. The first call is cancelled, and
// so is the first that is not sealed.
func cancelsBehindABacklog(w *world) {
	s := w.stage("ab", clerk()).acquainted()
	s.b.Env.Bytes = 16 << 10
	var calls []txn.Op
	for range 12 {
		calls = append(calls, times(2, func() txn.Op { return s.call("b/worker", strings.Repeat(".", 100<<10)) })...)
		s.do(s.a, calls[len(calls)-2:]...)
		s.rounds(1)
	}
	sealed := int(routeOf(s.b, s.a).Undecided)
	for _, call := range calls[:sealed+1] {
		s.do(s.a, about(txn.Cancel, call))
	}
	s.rounds(12)
	s.is(reasons(s.a), slices.Repeat([]contract.Reason{contract.Cancelled}, sealed+1))
	s.is(routeOf(s.b, s.a).Frozen, "")
}

func sealedBytes(block brokertest.Block) (size int) {
	for _, segment := range block.Segments {
		size += len(segment.Body)
	}
	return size
}

func smallOperationsMakeLargeCalls(w *world) {
	handlers, large := clerk(), contract.Request{To: txn.AddressOf("b/app"), Payload: make([]byte, 64<<10)}
	handlers.Invoke = func(ctx contract.Context, _ contract.Invocation) error { return sendMany(ctx, 1, large) }
	handlers.Send = func(ctx contract.Context, _ contract.Call) error { return sendMany(ctx, 1, large) }
	s := w.stage("ab", handlers)
	s.a.Env.Bytes = 256 << 10
	s.is(s.try(s.a, times(10, func() txn.Op { return s.op(txn.Invoke, "") })...), 4)
	s.is(s.try(s.a, times(10, func() txn.Op { return s.call("b/app", string(large.Payload)) })...), 4)
}

// A worker's refusal of a deferred leg puts the leg's payload in the block.
func refusalsOfLargeLegs(w *world) {
	s := w.stage("abc", clerk()).acquainted()
	payload := strings.Repeat(".", 64<<10)
	s.do(s.a, times(10, func() txn.Op { return s.deal(payload, time.Hour, "b/worker", "c/echo") })...)
	s.rounds(1)
	var votes, refusals []txn.Op
	for index := range uint64(10) {
		op := txn.Op{Kind: txn.Complete, Service: "worker", Peer: txn.AddressOf("a/app"), Index: index + 1}
		refusals = append(refusals, op)
		op.Kind, op.Long, op.Accept = txn.Vote, true, true
		votes = append(votes, op)
	}
	s.do(s.b, votes...)
	s.b.Env.Bytes = 256 << 10
	s.do(s.a, s.call("b/app", ""))
	s.step(s.b, append(s.a.Pending(s.b), s.b.Sign("gateway", refusals...))...)
	s.is([]any{routeOf(s.b, s.a).Deferred, s.ran(s.b, "Execute")}, []int{6, 1})
}

// A hub has 2 MiB for each of three peers, whose terms then let it all go at once.
func backlogsOfAHub(w *world) {
	handlers := clerk()
	handlers.Timer = func(ctx contract.Context, timer contract.Timer) error {
		to := txn.AddressOf(string(timer.Payload))
		return sendMany(ctx, 64, contract.Request{To: to, Payload: make([]byte, 32<<10)})
	}
	s := w.stage("abcd", handlers).acquainted()
	var raises []registry.Change
	for _, peer := range s.a.View().Registry().Peers {
		s.do(s.a, s.op(txn.Invoke, peer.Name+"/app"))
		peer.Send = brokertest.Terms()
		raises = append(raises, registry.Change{SetPeer: &peer})
	}
	s.step(s.a)
	s.a.Env.Bytes = 1 << 20
	s.change(s.a, raises...)
	s.is(sealedBytes(last(s.a))>>20, 1)
	s.rounds(6, s.a)
	for _, r := range s.a.View().Routes() {
		s.is(r.Unsealed, 0)
	}
}

func largestLogs(w *world) {
	s := w.stage("ab", contract.Contract{Invoke: func(ctx contract.Context, in contract.Invocation) error {
		ctx.Log(make([]byte, 4<<20-1<<10+len(in.Payload)))
		return nil
	}})
	s.is(s.try(s.a, s.op(txn.Invoke, ""), s.op(txn.Invoke, "1")), 1)
}

// A block has ten turns for appointments, and two hundred of a's pending calls fall due before b's own timer.
func timerBehindPendingCalls(w *world) {
	handlers := clerk()
	handlers.Invoke = func(ctx contract.Context, _ contract.Invocation) error { return ctx.After(0, nil) }
	s := w.stage("ab", handlers).acquainted()
	s.do(s.a, times(200, func() txn.Op { return s.long("b/app", time.Hour) })...)
	s.rounds(2)
	s.b.Env.Steps = 40
	s.jump(2 * time.Hour)
	s.do(s.b, s.op(txn.Invoke, ""))
	s.rounds(2, s.b)
	s.is(s.ran(s.b, "Timer"), 1)
}

func fencedCompletions(w *world) {
	s := w.stage("abc", clerk()).acquainted()
	s.do(s.a, s.deal("", time.Hour, "b/worker", "c/echo"))
	s.rounds(1)
	op := txn.Op{Kind: txn.Vote, Service: "worker", Peer: txn.AddressOf("a/app"), Index: 1, Long: true, Accept: true}
	s.do(s.b, op, txn.Op{Kind: txn.Withdraw, Service: "worker", Key: txn.FenceKey(0)})
	for fence, deferred := range []int{1, 0} {
		op.Kind, op.Long, op.Accept, op.Key = txn.Complete, false, false, txn.FenceKey(uint64(fence))
		s.do(s.b, op)
		s.is(routeOf(s.b, s.a).Deferred, deferred)
	}
}
