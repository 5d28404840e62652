package golden_test

import (
	"fmt"
	"slices"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/txn"
)

// A stage is for a story about a fault that rules 6 mended.
type stage struct {
	*world
	all []*brokertest.Ledger
}

// stage founds a ledger for each letter, with the services "app" and "other" under one contract.
func (w *world) stage(names string, handlers contract.Contract) *stage {
	var specs []brokertest.Spec
	for _, name := range names {
		specs = append(specs, brokertest.Spec{Name: string(name), Services: servicesOf(handlers), Rules: w.rules})
	}
	s := &stage{w, brokertest.New(w, w.terms, specs...)}
	s.a, s.b = s.all[0], s.all[1]
	return s
}

func servicesOf(handlers contract.Contract) map[string]contract.Contract {
	return map[string]contract.Contract{"app": handlers, "other": handlers}
}

// clerk has every handler. It defers long calls, and legs whose payloads start with "defer", and counts its runs.
func clerk() contract.Contract {
	ofCall := func(name string) func(contract.Context, contract.Call) error {
		return func(ctx contract.Context, call contract.Call) error {
			count(ctx, name)
			if name == "Execute" && call.Long || name == "Prepare" && strings.HasPrefix(string(call.Payload), "defer") {
				return ctx.Defer()
			}
			return nil
		}
	}
	ofOutcome := func(name string) func(contract.Context, contract.Outcome) error {
		return func(ctx contract.Context, _ contract.Outcome) error { count(ctx, name); return nil }
	}
	return contract.Contract{
		Execute: func(ctx contract.Context, c contract.Call) ([]byte, error) { return nil, ofCall("Execute")(ctx, c) },
		Prepare: ofCall("Prepare"), Commit: ofCall("Commit"), Abort: ofCall("Abort"),
		Callback: ofOutcome("Callback"), Rollback: ofOutcome("Rollback"), Abandon: ofOutcome("Abandon"),
		Invoke: func(ctx contract.Context, in contract.Invocation) error { return ctx.After(time.Second, in.Payload) },
		Timer:  func(ctx contract.Context, _ contract.Timer) error { count(ctx, "Timer"); return nil },
		Query:  func(state contract.Reader, name []byte) ([]byte, error) { return state.Get(string(name)), nil },
	}
}

func count(ctx contract.Context, name string) { ctx.Set(name, append(ctx.Get(name), 1)) }

// ran is how often a handler of a ledger's app has succeeded.
func (s *stage) ran(l *brokertest.Ledger, handler string) int {
	s.Helper()
	runs, err := l.View().QueryContract("app", []byte(handler))
	s.is(err, nil)
	return len(runs)
}

func (w *world) is(got, want any) {
	w.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		w.Errorf("got %v, want %v", got, want)
	}
}

// rounds has each of some ledgers, or of all, make blocks of what the others of them have sent it.
func (s *stage) rounds(count int, among ...*brokertest.Ledger) {
	if among == nil {
		among = s.all
	}
	for range count {
		for _, l := range among {
			var deliveries [][]byte
			for _, peer := range among {
				deliveries = append(deliveries, peer.Pending(l)...)
			}
			s.step(l, deliveries...)
		}
	}
}

func (s *stage) op(kind txn.Kind, payload string) txn.Op {
	s.keys++
	return txn.Op{Kind: kind, Service: "app", Key: fmt.Sprint("k", s.keys), Body: []byte(payload)}
}

func routeOf(l, peer *brokertest.Ledger) *ferryv1.RouteStatus {
	routes := l.View().Routes()
	return routes[slices.IndexFunc(routes, func(r *ferryv1.RouteStatus) bool { return r.Peer == peer.Name })]
}

func sendMany(ctx contract.Context, count int, request contract.Request) error {
	for range count {
		if _, err := ctx.Send(request); err != nil {
			return err
		}
	}
	return nil
}
