package simulation

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// chainService sends from every kind of handler. A payload is the number of generations of calls that may yet follow.
// The monitor knows nothing of it, so it logs each thing that it begins with a plus, and each end with a minus.
const chainService = "chain"

// RunChains is Run for a world of honest ledgers that also has that service.
func RunChains(seed uint64, trace io.Writer) (Result, error) {
	return run(seed, trace, func(w *world) { w.links = map[string]int{} })
}

func (w *world) chains() bool { return w.links != nil }

// chainRequest makes a call, a long call or a deal from any number.
func (l *ledger) chainRequest(pick uint64, generations byte) contract.Request {
	peers := slices.DeleteFunc(slices.Clone(l.ledgers), func(peer *ledger) bool { return peer == l })
	leg := func(at uint64) contract.Leg {
		to := contract.Address{Ledger: peers[at%uint64(len(peers))].name, Service: chainService}
		return contract.Leg{To: to, Payload: []byte{generations}}
	}
	first, timeout := leg(pick/3), time.Duration(1+pick%7)*time.Second
	if pick%3 == 0 {
		return contract.Request{Legs: []contract.Leg{first, leg(pick/3 + 1)}, Timeout: timeout}
	}
	return contract.Request{To: first.To, Payload: first.Payload, Long: pick%3 == 1, Timeout: timeout}
}

func (l *ledger) chainLog(ctx contract.Context, sign string, name any) {
	ctx.Log(fmt.Append(nil, sign, l.name, " ", name))
}

func (l *ledger) chainSent(ctx contract.Context, call contract.Call, payload []byte) {
	ctx.Set(call.Key, payload)
	l.chainLog(ctx, "+", call.Key)
}

// chainOn makes the next generation's two calls. A handler that may wait for room returns the error of either.
func (l *ledger) chainOn(ctx contract.Context, handler string, payload []byte, waits bool) error {
	for i := range min(2, 2*uint64(payload[0])) {
		call, err := ctx.Send(l.chainRequest(ctx.Height()+5*i, payload[0]-1))
		if err == nil {
			l.chainSent(ctx, call, []byte{payload[0] - 1})
			ctx.Log([]byte("=" + handler + " sends"))
		} else if waits {
			return err
		}
	}
	return nil
}

func (l *ledger) chainContract() contract.Contract {
	settle := func(handler string) func(contract.Context, contract.Outcome) error {
		return func(ctx contract.Context, o contract.Outcome) error {
			if l.chainLog(ctx, "-", o.Key); string(o.Result) == "window_full" || string(o.Result) == "not_long" {
				l.chainLog(ctx, "!", o.Key)
			}
			return l.chainOn(ctx, handler, ctx.Get(o.Key), true)
		}
	}
	// These hold a place at their caller until they succeed, so two ledgers' must not wait for each other's.
	end := func(handler string) func(contract.Context, contract.Call) error {
		return func(ctx contract.Context, call contract.Call) error {
			name := fmt.Sprint(call.Pair, call.Index)
			l.chainLog(ctx, "-", name)
			return l.chainOn(ctx, handler, ctx.Get(name), false)
		}
	}
	begin := func(ctx contract.Context, call contract.Call) {
		l.chainSent(ctx, contract.Call{Key: fmt.Sprint(call.Pair, call.Index)}, call.Payload)
	}
	return contract.Contract{
		Send: func(ctx contract.Context, call contract.Call) error {
			l.chainSent(ctx, call, call.Payload)
			return l.chainOn(ctx, "Send", call.Payload, false)
		},
		Propose: func(ctx contract.Context, call contract.Call) error {
			l.chainSent(ctx, call, call.Deal.Legs[0].Payload)
			return l.chainOn(ctx, "Propose", call.Deal.Legs[0].Payload, false)
		},
		Execute: func(ctx contract.Context, call contract.Call) (_ []byte, err error) {
			if call.Long {
				begin(ctx, call)
				err = ctx.Defer()
			}
			return nil, cmp.Or(err, l.chainOn(ctx, "Execute", call.Payload, true))
		},
		Prepare: func(ctx contract.Context, call contract.Call) error {
			begin(ctx, call)
			return l.chainOn(ctx, "Prepare", call.Payload, true)
		},
		Invoke: func(ctx contract.Context, in contract.Invocation) error {
			l.chainSent(ctx, contract.Call{Key: in.Key}, in.Payload)
			return cmp.Or(ctx.After(time.Second, []byte(in.Key)), l.chainOn(ctx, "Invoke", in.Payload, false))
		},
		Timer: func(ctx contract.Context, timer contract.Timer) error {
			return settle("Timer")(ctx, contract.Outcome{Key: string(timer.Payload)})
		},
		Abandon: func(ctx contract.Context, o contract.Outcome) error {
			return end("Abandon")(ctx, contract.Call{Pair: o.Pair, Index: o.Index})
		},
		Callback: settle("Callback"), Rollback: settle("Rollback"), Commit: end("Commit"), Abort: end("Abort"),
	}
}

func (w *world) drawChains() {
	for number := range oneOf(w, 4, 12) {
		source, op := oneOf(w, w.ledgers...), txn.Op{Kind: txn.Invoke, Service: chainService, Body: []byte{2}}
		if r := source.chainRequest(w.Uint64(), 2); w.chance(0.7) {
			op.Kind, op.Peer, op.Long, op.Timeout = txn.Send, r.To, r.Long, r.Timeout
			if r.Legs != nil {
				op.SetLegs(r.Legs)
			}
		}
		op.Key = fmt.Sprint("chain-", number)
		w.after(w.between(0, stormLength), func() { source.gateway.submit(op, func(*event.Result) {}) })
	}
}

func (w *world) chainLogged(entry string) {
	switch name := entry[1:]; entry[0] {
	case '=':
		w.seen[name]++
	case '+':
		w.links[name]++
	case '!':
		w.fail("L1: the destination had no room for %s", name)
	default:
		if w.links[name] != 1 {
			w.fail("%s has ended, and was open %d times", name, w.links[name])
		}
		delete(w.links, name)
	}
}

// noteLongWindows shows that the seeds fill them. Every long call of this service has the same callee.
func (w *world) noteLongWindows(b *block) {
	for _, r := range b.view.Routes() {
		if !w.defers() && r.GetLongCalls() >= r.GetOutbound().GetMaxCalls() {
			w.seen["long window is full"]++
		}
	}
}
