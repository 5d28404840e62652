package comet_test

import (
	"strings"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// R14: of the admin's new set, two keys are nobody's. Node 3 says that it has one, and proposes the rotation.
func TestNoValidatorVotesForARotationToUnprovenKeys(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	forger, claimed := comet.NewForger(s.config(3)), identity.NewKey()
	root := s.network.TrustRoot(s.ledger, []identity.PublicKey{
		s.ledger.Validators[0], s.ledger.Validators[1], identity.Public(claimed), identity.Public(identity.NewKey()),
	})
	admin := s.key(s.layout.AdminKey("bank"))
	rotation := (&txn.Batch{
		Session: txn.Session{Signer: identity.Public(admin)}, Sequence: 1,
		Ops: []txn.Op{{Kind: txn.Admin, Body: registry.Change{Rotate: &root}.Encode()}},
	}).Sign(txn.Target{Network: s.network.Name, Ledger: "bank"}, admin)
	_, err := s.dial(s.layout.AdminKey("bank"), 3).Submit(s.ctx,
		&ledgerv1.SubmitRequest{Transactions: [][]byte{rotation}})
	s.check(err)
	s.until("the rotation is left out", func() bool { return strings.Contains(s.log.String(), "of a rotation's") })

	turns := map[int64]bool{}
	s.drop(func(p *comet.Packet) bool {
		if p.From == 3 && p.Kind() == "report" {
			p.Pretend(claimed)
		}
		if p.From == 3 && p.Kind() == "proposal" && forger.Smuggle(p, rotation) {
			turns[p.Height()] = true
		}
		return false
	})
	s.await("node 3 has had three turns", func() bool { return len(turns) >= 3 })
	if rotations := s.audit(0, s.save(0)); rotations != 0 {
		t.Error("the ledger went to keys that nobody holds")
	}
	if !strings.Contains(s.log.String(), `not voting for a block`) {
		t.Error("no validator was shown the rotation")
	}
}
