package broker_test

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"strings"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// fixture is three ledgers whose services "app" and "other" do what each payload says, and write down every run.
type fixture struct {
	*testing.T
	a, b, c *brokertest.Ledger
	// stalling and failing stand in for state that changes between blocks.
	stalling, failing bool
	keys              int
}

func note(ctx contract.Context, what string, index uint64) {
	ctx.Set("runs", fmt.Appendf(ctx.Get("runs"), "%s%d ", what, index))
}

func newFixture(t *testing.T, terms registry.Terms) *fixture {
	return newFixtureUnder(t, terms, broker.NewestRules)
}

func newFixtureUnder(t *testing.T, terms registry.Terms, rules uint32) *fixture {
	f := &fixture{T: t}
	settle := func(what string) func(contract.Context, contract.Outcome) error {
		return func(ctx contract.Context, outcome contract.Outcome) error {
			note(ctx, what, outcome.Index)
			if f.failing {
				return errors.New("handler is broken")
			}
			if string(outcome.Result) == "again" {
				_, err := ctx.Send(contract.Request{To: outcome.To, Payload: []byte("ok")})
				return err
			}
			return nil
		}
	}
	app := contract.Contract{
		Send: func(ctx contract.Context, call contract.Call) error {
			note(ctx, "lock", call.Index)
			if string(call.Payload) == "decline" {
				return errors.New("no funds")
			}
			return nil
		},
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			note(ctx, "run", call.Index)
			ctx.Log(call.Payload)
			verb, back := strings.CutSuffix(string(call.Payload), "+back")
			if back {
				if _, err := ctx.Send(contract.Request{To: call.From, Payload: []byte("ok")}); err != nil {
					return nil, err
				}
			}
			switch {
			case verb == "refuse":
				return nil, errors.New("no")
			case verb == "panic":
				panic("boom")
			case verb == "huge":
				return make([]byte, limit.PayloadBytes+1), nil
			case verb == "large":
				return make([]byte, 1000), nil
			case verb == "stall" && f.stalling:
				return nil, contract.ErrNotReady
			}
			return call.Payload, nil
		},
		Callback: settle("pay"), Rollback: settle("refund"),
		Query: func(state contract.Reader, _ []byte) ([]byte, error) { return state.Get("runs"), nil },
	}
	services := map[string]contract.Contract{"app": app, "other": app}
	spec := func(name string) brokertest.Spec {
		return brokertest.Spec{Name: name, Services: services, Rules: rules}
	}
	ledgers := brokertest.New(t, terms, spec("a"), spec("b"), spec("c"))
	f.a, f.b, f.c = ledgers[0], ledgers[1], ledgers[2]
	return f
}

// calls makes a Send from app to b/app for each payload, under new keys.
func (f *fixture) calls(lane uint8, payloads ...string) []txn.Op {
	ops := make([]txn.Op, len(payloads))
	for i, payload := range payloads {
		f.keys++
		ops[i] = txn.Op{
			Kind: txn.Send, Service: "app", Key: fmt.Sprint("k", f.keys), Lane: lane,
			Peer: contract.Address{Ledger: "b", Service: "app"}, Body: []byte(payload),
		}
	}
	return ops
}

func (f *fixture) roundTrip() {
	f.Helper()
	f.b.Receive(f.a)
	f.a.Receive(f.b)
}

func (f *fixture) equal(got, want any) {
	f.Helper()
	if !reflect.DeepEqual(got, want) {
		f.Fatalf("got %v, want %v", got, want)
	}
}

func (f *fixture) runs(l *brokertest.Ledger, want string) {
	f.Helper()
	got, err := l.View().QueryContract("app", nil)
	f.equal(err, nil)
	f.equal(strings.TrimSpace(string(got)), want)
}

func (f *fixture) codes(results []event.Result, want ...event.Code) {
	f.Helper()
	var got []event.Code
	for _, result := range results {
		got = append(got, result.Code)
	}
	f.equal(got, want)
}

func (f *fixture) admin(l *brokertest.Ledger, change registry.Change) {
	f.Helper()
	f.equal(l.Admin(change), event.Result{Code: event.Done})
}

func (f *fixture) reasons(want ...contract.Reason) {
	f.Helper()
	var got []contract.Reason
	for _, outcome := range f.a.Outcomes() {
		got = append(got, outcome.Reason)
	}
	f.equal(got, want)
}

func (f *fixture) pair(l *brokertest.Ledger, lane uint32) *ferryv1.PairStatus {
	f.Helper()
	status, err := l.View().Pair(&ferryv1.Pair{From: "a/app", To: "b/app", Lane: lane})
	f.equal(err, nil)
	return status
}

// unchanged requires the transaction to be turned down with the error, leaving the state as it was.
func (f *fixture) unchanged(l *brokertest.Ledger, raw []byte, want error) {
	f.Helper()
	before := maps.Clone(l.State)
	if err := l.Step(raw).Errors[0]; !errors.Is(err, want) {
		f.Fatalf("got %v, want %v", err, want)
	}
	f.equal(l.State, before)
}
