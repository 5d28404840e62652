package broker_test

import (
	"bytes"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// admittedLate has a rotate twice before it admits b, which holds its first root, and then call b twice.
func admittedLate(t *testing.T, rules uint32) *fixture {
	f, terms := newFixture(t, brokertest.Terms()), brokertest.Terms()
	f.a = brokertest.New(t, terms, brokertest.Spec{Name: "a"})[0]
	f.b = brokertest.New(t, terms, brokertest.Spec{Name: "a"}, brokertest.Spec{Name: "b", Rules: rules})[1]
	f.a.Rotate("second")
	f.a.Rotate("third")
	f.a.Admit("b", terms)
	for _, key := range []string{"one", "two"} {
		f.a.Do(txn.Op{Kind: txn.Send, Service: "echo", Key: key, Peer: contract.Address{Ledger: "b", Service: "echo"}})
	}
	return f
}

func TestR14AnOpeningLeadsToTheRootUnderWhichARouteBegan(t *testing.T) {
	f := admittedLate(t, txn.OpeningRules)
	f.unchanged(f.b, f.a.Pending(f.b)[0], route.ErrProof)
	opening := f.a.Opening("b", 1)
	for at := range opening {
		altered := bytes.Clone(opening)
		altered[at] ^= 1
		if f.b.Step(altered).Errors[0] == nil {
			t.Fatalf("the opening holds with byte %d changed", at)
		}
	}
	f.equal(f.b.Step(opening).Errors, []error{nil})
	f.unchanged(f.b, opening, route.ErrReplay)
	f.b.Receive(f.a)
	f.a.Receive(f.b)
	f.equal(len(f.a.Outcomes()), 2)
	f.unchanged(f.b, opening, route.ErrReplay)
}

func TestR17EarlierRulesTakeNoOpening(t *testing.T) {
	f := admittedLate(t, txn.OpeningRules-1)
	f.unchanged(f.b, f.a.Opening("b", 1), route.ErrMalformedAnnouncement)
}

// A relay could otherwise shut the route, since its first segments need the first root.
func TestR14NoOpeningPassesOverARotationThatIsOnTheRoute(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.rotate("second")
	f.a.Do(f.calls(0, "ok")...)
	f.unchanged(f.b, f.a.Opening("b", 1), route.ErrProof)
	f.unchanged(f.b, f.a.Opening("b", 2), route.ErrMalformedAnnouncement)
}

func TestR14AnotherRoutesOpeningMovesNoRoot(t *testing.T) {
	f := admittedLate(t, txn.OpeningRules)
	f.a.Rotate("fourth")
	f.a.Admit("c", brokertest.Terms())
	f.a.Do(txn.Op{Kind: txn.Send, Service: "echo", Key: "c", Peer: contract.Address{Ledger: "c", Service: "echo"}})
	f.unchanged(f.b, f.a.Opening("c", 1), route.ErrMisaddressed)
}
