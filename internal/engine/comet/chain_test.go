package comet

import (
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// The block was copied before it was attested, and the validators have changed since.
func TestACopiedBlockTakesTheAttestationOfItsOwnValidatorsR14(t *testing.T) {
	former := newCouncil(1)
	c := &chain{epoch: newCouncil(1).Epoch, rootAt: func(uint64) (route.TrustRoot, error) { return former.Root, nil }}
	record := &ledgerv1.Block{Height: 9, Statements: [][]byte{{1}}}
	header := quorum.Header{Height: 9, Commitment: event.CommitmentOf(record)}
	signature := header.Sign(former.Root, former.keys[former.Turns[0]])
	if err := c.restore(record, false); err != nil {
		t.Fatal(err)
	}
	err := c.waiting(9).takeAttestation(attest.Attest(former.Root, header, map[int][]byte{0: signature}))
	if c.waiting(9).attestation == nil {
		t.Errorf("it does not take the attestation: %v", err)
	}
}
