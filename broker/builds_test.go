package broker_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// These tests are of what may differ between the programs of two validators, and so must not reach a block's result.

func TestR17AFailuresTextHasNoPlaceInTheSource(t *testing.T) {
	const placed = "pay [urgent]: no funds [/home/a b/bank.go:12]"
	const stack = "pay [urgent]: no funds\nbank.Pay(0xc0001)\n\t/src/bank.go:12 +0x1f\nruntime.goexit\n\t/go/asm.s:7"
	// The path alone would fill the text, if that were cut first.
	long := "pay [urgent] [/" + strings.Repeat("deep/", 200) + "bank.go:12]: no funds"
	for _, c := range []struct{ name, text, want string }{
		{name: "a file and line", text: placed, want: "pay [urgent]: no funds"},
		{name: "a stack", text: stack, want: "pay [urgent]: no funds"},
		{name: "a long path", text: long, want: "pay [urgent]: no funds"},
	} {
		t.Run(c.name, func(t *testing.T) {
			services := map[string]contract.Contract{"app": {
				Execute: func(_ contract.Context, call contract.Call) ([]byte, error) {
					if call.Index == 2 {
						panic(errors.New(c.text))
					}
					return nil, errors.New(c.text)
				},
			}}
			ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: services},
				brokertest.Spec{Name: "b", Services: services})
			f := &fixture{T: t, a: ledgers[0], b: ledgers[1]}
			f.a.Do(f.calls(0, "refused", "panics")...)
			f.roundTrip()
			f.equal(string(f.a.Outcomes()[0].Result), c.want)
			f.equal(string(f.a.Outcomes()[1].Result), "panic: "+c.want)
		})
	}
}

// withNotary is a build of ledger b that has a second verifier.
func withNotary() *broker.Broker {
	verifiers := map[string]route.Verifier{quorum.Kind: quorum.Verifier{}, "notary": quorum.Verifier{}}
	return broker.New(broker.Config{Network: brokertest.Network, Ledger: "b", Verifier: route.NewVerifiers(verifiers)})
}

func TestR17ANodeAcceptsOnlyPeersThatItCanVerify(t *testing.T) {
	f, root := newFixture(t, brokertest.Terms()), route.TrustRoot{Kind: "notary"}
	for _, change := range []registry.Change{
		{SetPeer: &registry.Peer{Name: "d", Root: root}}, {Trust: &registry.Trust{Peer: "a", Root: root}},
	} {
		raw := f.b.Sign("admin", txn.Op{Kind: txn.Admin, Body: change.Encode()})
		tx, err := txn.Parse(txn.Target{Network: brokertest.Network, Ledger: "b"}, raw)
		f.equal(err, nil)
		f.equal(withNotary().MayAccept(tx), nil)
		f.equal(fmt.Sprint(f.b.Broker.MayAccept(tx)), `this program has no verifier for trust roots of kind "notary"`)
	}
}

func TestR14ARotationToAnotherKindFreezesThePeerOnEveryBuild(t *testing.T) {
	for _, hasVerifier := range []bool{false, true} {
		ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a"}, brokertest.Spec{Name: "b"})
		a, b := ledgers[0], ledgers[1]
		if hasVerifier {
			b.Broker = withNotary()
		}
		present := a.View().Registry().Root
		a.Env.Height++
		block := a.Broker.Begin(a.State, a.Env)
		block.Rotate(route.TrustRoot{Kind: "notary", Data: present.Data})
		made := brokertest.Block{Output: block.End()}
		var err error
		made.Attestation, err = quorum.Attest(present, a.Keys,
			quorum.Header{Height: 1, TimeMs: a.Env.Time.UnixMilli(), Commitment: route.Commit(made.Statements).Root()})
		if err != nil {
			t.Fatal(err)
		}
		a.Blocks = append(a.Blocks, made)
		b.Receive(a)
		if _, frozen, _ := b.View().Receiver("a"); !frozen {
			t.Errorf("a build whose having the verifier is %v followed the rotation", hasVerifier)
		}
	}
}
