// Package contracttest runs contracts on ledgers in memory, inside go test.
//
// The ledgers run Ferry's real broker, with real proofs between them. Nothing happens by itself: a
// test makes calls, moves the clock and lets the network run, so every run is the same.
//
// Each run of a handler is repeated on the same state, to no effect. The test fails if a repeat does anything
// else, as when the handler ranges over a map. A Decode runs once ahead of its block's calls, and for each repeat
// twice at once, so run such tests with -race too.
package contracttest

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// maxSettleBlocks outlasts the default timeout, at one block a second.
const maxSettleBlocks = 1000

// Network is two or more ledgers on one clock. Run moves it on by a second, and an app's request by a millisecond.
type Network struct {
	t       testing.TB
	ledgers []*brokertest.Ledger
	keys    int
	cut     map[*brokertest.Ledger]bool
}

// New starts the ledgers that these services name, as in "bank/payments". Any service may call any
// other, and each ledger also has the service "echo". Each contract runs in its newest version.
func New(t testing.TB, services map[string]contract.Contract) *Network {
	t.Helper()
	var specs []brokertest.Spec
	for _, name := range slices.Sorted(maps.Keys(services)) {
		address := parse(t, name)
		if len(specs) == 0 || specs[len(specs)-1].Name != address.Ledger {
			specs = append(specs, brokertest.Spec{Name: address.Ledger, Services: map[string]contract.Contract{}})
		}
		newest := services[name]
		newest.Version, newest.Previous = 0, nil
		specs[len(specs)-1].Services[address.Service] = repeated(t, name, newest)
	}
	ledgers := brokertest.New(t, brokertest.Terms(), specs...)
	for _, ledger := range ledgers {
		ledger.Attaches = true
	}
	for _, ledger := range ledgers {
		ledger.Broker.Enlist(brokertest.Eager{})
	}
	return &Network{t: t, ledgers: ledgers, cut: map[*brokertest.Ledger]bool{}}
}

func parse(t testing.TB, name string) contract.Address {
	t.Helper()
	ledger, service, found := strings.Cut(name, "/")
	if !found {
		t.Fatalf("%q is not ledger/service", name)
	}
	return contract.Address{Ledger: ledger, Service: service}
}

func (n *Network) find(name string) (*brokertest.Ledger, string) {
	n.t.Helper()
	address := parse(n.t, name)
	at := slices.IndexFunc(n.ledgers, func(l *brokertest.Ledger) bool { return l.Name == address.Ledger })
	if at < 0 {
		n.t.Fatalf("there is no ledger %q", address.Ledger)
	}
	return n.ledgers[at], address.Service
}

// Call is what an app sends through a gateway.
type Call struct {
	// From and To are written "ledger/service".
	From, To string
	// Key is made up if empty.
	Key     string
	Lane    uint8
	Payload []byte
	Timeout time.Duration
	// Long lets the destination defer the call.
	Long bool
	// Legs, in place of To, Lane and Payload, make the call a deal.
	Legs []contract.Leg
	// Terms are what every leg of a deal sees.
	Terms []byte
	// Attachments come from Document, as do those of legs. They arrive with the next Run.
	Attachments []contract.Attachment
}

// Send saves a call and returns its key, or returns the reason for which the source refused it.
// The call stays on its source until Run or Settle.
func (n *Network) Send(call Call) (key string, err error) {
	n.t.Helper()
	call.Key = n.keyOr(call.Key)
	op := txn.Op{
		Kind: txn.Send, Key: call.Key, Lane: call.Lane, Timeout: call.Timeout, Body: call.Payload, Long: call.Long,
		Terms: call.Terms,
	}
	if len(call.Legs) > 0 {
		op.SetLegs(call.Legs)
	} else {
		op.Peer = parse(n.t, call.To)
	}
	op.Attachments = n.attached(call)
	return call.Key, n.do(call.From, op)
}

// Cancel asks the destination not to run a call that a service has sent.
func (n *Network) Cancel(from, key string) error {
	n.t.Helper()
	return n.do(from, txn.Op{Kind: txn.Cancel, Key: key})
}

func (n *Network) do(from string, op txn.Op) error {
	n.t.Helper()
	var ledger *brokertest.Ledger
	ledger, op.Service = n.find(from)
	if err := op.Validate(); err != nil {
		return err
	}
	result := n.apply(ledger, op)
	if result.Code == event.Unsupported { // A first long call has its peer greeted, and an app would then try again.
		n.Run()
		n.Run()
		result = n.apply(ledger, op)
	}
	if result.Code.Refusal() {
		return errors.New(result.Detail)
	}
	return nil
}

// apply gives a request a block of its own, so soon after the last that a test's many requests let no call expire.
func (n *Network) apply(ledger *brokertest.Ledger, op txn.Op) event.Result {
	n.t.Helper()
	n.Wait(time.Millisecond)
	ledger.Env.Time = ledger.Env.Time.Add(-ledger.Env.Interval) // Making the block adds it again.
	return ledger.Do(op)[0]
}

// Wait moves every ledger's clock on, with nothing delivered meanwhile.
func (n *Network) Wait(d time.Duration) {
	for _, ledger := range n.ledgers {
		ledger.Env.Time = ledger.Env.Time.Add(d)
	}
}

// Run has each ledger take what the others have sent and make one block. It reports whether work is left.
func (n *Network) Run() (busy bool) {
	n.t.Helper()
	for _, ledger := range n.ledgers {
		block := ledger.Receive(n.heardBy(ledger)...)
		alarmMs := ledger.View().AlarmMs()
		busy = n.bringDocuments(ledger) || busy || block.Due || len(block.Segments) > 0 || alarmMs != 0 &&
			alarmMs <= block.TimeMs
	}
	return busy
}

// Settle runs until every call has its outcome, is pending or is cut off. Timers wait for the clock, which Wait moves.
// It fails the test if that takes over 1,000 blocks, as it does when a callback or rollback handler keeps failing.
func (n *Network) Settle() {
	n.t.Helper()
	for range maxSettleBlocks {
		if !n.Run() {
			return
		}
	}
	for _, ledger := range n.ledgers {
		held, _ := ledger.View().Held("", 10)
		for _, p := range held {
			n.t.Errorf("%s to %s is held on %s: %s", p.GetPair().GetFrom(), p.GetPair().GetTo(), ledger.Name,
				p.GetHoldDetail())
		}
	}
	n.t.Fatalf("the network has not settled after %d blocks", maxSettleBlocks)
}

// Outcomes are those that a service has applied, in order, its handlers' own calls included.
func (n *Network) Outcomes(from string) []contract.Outcome {
	n.t.Helper()
	ledger, service := n.find(from)
	var outcomes []contract.Outcome
	for _, applied := range ledger.Outcomes() {
		if applied.Pair.From == service {
			outcomes = append(outcomes, outcome(ledger.Name, applied))
		}
	}
	return outcomes
}

func outcome(ledger string, applied event.Outcome) contract.Outcome {
	pair := contract.Pair{
		From: contract.Address{Ledger: ledger, Service: applied.Pair.From},
		To:   contract.Address{Ledger: applied.Peer, Service: applied.Pair.To},
		Lane: applied.Pair.Lane,
	}
	made := contract.Outcome{
		Pair: pair, Index: applied.Index, Key: applied.Key, Reason: applied.Reason, Result: applied.Result,
		Attachments: applied.ResultAttachments.Attachments(),
	}
	if applied.Deal != nil {
		made.Deal = applied.Deal.Deal()
	}
	return made
}

// Call sends a call, settles the network and returns the outcome. A refusal fails the test.
func (n *Network) Call(call Call) contract.Outcome {
	n.t.Helper()
	key, err := n.Send(call)
	if err != nil {
		n.t.Fatalf("%s refused the call: %v", call.From, err)
	}
	n.Settle()
	outcomes := n.Outcomes(call.From)
	at := slices.IndexFunc(outcomes, func(o contract.Outcome) bool { return o.Key == key })
	if at < 0 {
		n.t.Fatalf("call %s is pending or cut off: use Send, and later Outcomes", key)
	}
	return outcomes[at]
}

// Query runs a service's Query handler. An error fails the test.
func (n *Network) Query(service string, input []byte) []byte {
	n.t.Helper()
	ledger, name := n.find(service)
	output, err := ledger.View().QueryContract(name, input)
	if err != nil {
		n.t.Fatalf("query of %s: %v", service, err)
	}
	return output
}
