package proof_test

import (
	"context"
	"errors"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// memory serves a ledger in memory as a proof.Ledger.
type memory struct{ ledger *brokertest.Ledger }

func (m memory) Name() string { return m.ledger.Name }

func (m memory) Lookup(_ context.Context, request *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	call := request.GetCalls()[0]
	return &ledgerv1.LookupResponse{Calls: []*ferryv1.CallStatus{m.ledger.View().LookupKey(call.GetService(),
		call.GetKey())}}, nil
}

func (m memory) Registry(context.Context, *ledgerv1.RegistryRequest) (*ledgerv1.RegistryResponse, error) {
	return &ledgerv1.RegistryResponse{Registry: m.ledger.View().Registry().Encode()}, nil
}

func (m memory) Follow(
	_ context.Context, request *ledgerv1.FollowRequest, handle func(*ledgerv1.FollowResponse) error,
) error {
	block := m.ledger.Blocks[request.GetFrom()-1]
	return handle(&ledgerv1.FollowResponse{Block: &ledgerv1.Block{
		Outcomes: block.Events.Outcomes, Verdicts: block.Events.Verdicts,
		Seed: block.Events.Seed, Statements: block.Statements, Attestation: block.Attestation,
	}})
}

func TestAProofHoldsAcrossRotationsAndBreaksAtAnyChange(t *testing.T) {
	ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "bank"}, brokertest.Spec{Name: "port"})
	bank, port := ledgers[0], ledgers[1]
	roots := []route.TrustRoot{bank.View().Registry().Root}
	rotate := func(label string) {
		keys, root := brokertest.Validators(label)
		bank.Keys, roots = append(bank.Keys, keys...), append(roots, root)
		bank.Admin(registry.Change{Rotate: &root})
	}
	for _, key := range []string{"one", "two", "three"} {
		bank.Do(txn.Op{
			Kind: txn.Send, Service: "echo", Key: key, Peer: contract.Address{Ledger: "port", Service: "echo"},
			Body: []byte(key),
		})
	}
	for key, want := range map[string]error{"two": proof.ErrNotSettled, "four": proof.ErrNoCall} {
		if _, err := proof.Export(t.Context(), memory{bank}, "echo", key); !errors.Is(err, want) {
			t.Fatalf("exporting %s gave %v", key, err)
		}
	}
	rotate("second")
	rotate("third")
	port.Receive(bank)
	bank.Receive(port)
	rotate("fourth")
	exported, err := proof.Export(t.Context(), memory{bank}, "echo", "two")
	if err != nil {
		t.Fatal(err)
	}

	verify := func(ledger string, root route.TrustRoot) (*proof.Proven, error) {
		return proof.Verify(brokertest.Verifiers(),
			proof.Trust{Network: brokertest.Network, Ledger: ledger, Root: root}, exported)
	}
	for _, root := range roots[:3] {
		proven, err := verify("bank", root)
		if err != nil || proven.Index != 2 || string(proven.Result) != "two" || !proven.Sent([]byte("two")) ||
			proven.Sent([]byte("one")) {
			t.Fatalf("got %+v, %v", proven, err)
		}
	}
	if _, err := verify("bank", roots[3]); err == nil {
		t.Error("validators who came later vouch for the outcome")
	}
	if _, err := verify("port", roots[0]); err == nil {
		t.Error("the proof holds for another ledger")
	}
	for part, data := range append(exported.Rotations, exported.Outcomes, exported.Path, exported.Salt,
		exported.Record) {
		for at := range data {
			data[at] ^= 1
			if _, err := verify("bank", roots[0]); err == nil {
				t.Fatalf("the proof holds with byte %d of part %d changed", at, part)
			}
			data[at] ^= 1
		}
	}
}

// R15
func TestEvidenceProvesOnlyTheDeliveryThatFrozeItsSource(t *testing.T) {
	specs := []brokertest.Spec{{Name: "bank"}, {Name: "port"}}
	ledgers, twin := brokertest.New(t, brokertest.Terms(), specs...), brokertest.New(t, brokertest.Terms(), specs...)[0]
	bank, port := ledgers[0], ledgers[1]
	for i, l := range []*brokertest.Ledger{bank, twin} {
		l.Do(txn.Op{
			Kind: txn.Send, Service: "echo", Key: "k", Peer: contract.Address{Ledger: "port", Service: "echo"},
			Body: []byte{byte(i)},
		})
	}
	honest, forked := bank.Delivery("port", 1, 1), twin.Delivery("port", 1, 1)
	port.Step(honest)
	port.Step(forked)
	evidence := proof.Evidence{
		Format: proof.EvidenceFormat, Ledger: "bank", Delivery: forked, Accusation: proof.Accusation{Height: 2},
	}
	if err := evidence.ProveFreeze(t.Context(), memory{port}); err != nil {
		t.Fatal(err)
	}
	trust := func(l *brokertest.Ledger) proof.Trust {
		return proof.Trust{Network: brokertest.Network, Ledger: l.Name, Root: l.View().Registry().Root}
	}
	verify := func() (*proof.ProvenFreeze, error) {
		delivery, err := proof.VerifySeal(brokertest.Verifiers(), trust(bank), &evidence)
		if err != nil {
			t.Fatal(err)
		}
		return proof.VerifyFreeze(brokertest.Verifiers(), trust(port), &delivery.Seal, &evidence)
	}
	second, _ := bank.View().Segment("port", 2)
	if freeze, err := verify(); err != nil || freeze.Taken != (route.Cursor{Segment: 1, Link: second.Previous}) {
		t.Fatalf("got %+v, %v", freeze, err)
	}
	for at := range evidence.Freeze {
		evidence.Freeze[at] ^= 1
		if _, err := verify(); err == nil {
			t.Fatalf("the freeze is proven with byte %d changed", at)
		}
		evidence.Freeze[at] ^= 1
	}
	evidence.Delivery = honest
	if _, err := verify(); !errors.Is(err, proof.ErrNoFreeze) {
		t.Errorf("an honest delivery as evidence gives %v", err)
	}
}
