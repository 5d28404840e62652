package sighting

import (
	"path/filepath"
	"testing"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/limit"
)

func TestAMembersListsMakeNoLargerAnswerThanIsChargedFor(t *testing.T) {
	config := Config{
		File:      filepath.Join(t.TempDir(), "book"),
		LedgersOf: func(identity.PublicKey) []string { return []string{"bank"} },
	}
	book := Open(config, discard)
	if book.AnswerBytes() != 0 {
		t.Errorf("with no list, an answer has %d bytes", book.AnswerBytes())
	}
	handover := &sightingv1.Handover{Height: 1, Attestation: make([]byte, limit.AttestationBytes)}
	for node := range byte(mostAttestations + 8) {
		handover.Attestation[0] = node
		must(t, book.keep("bank", identity.PublicKey{node},
			&sightingv1.KeepRequest{Handovers: []*sightingv1.Handover{handover}}))
	}
	for _, book := range []*Book{book, Open(config, discard)} {
		handovers, err := book.handoversFrom(t.Context(), "bank", 1)
		must(t, err)
		if len(handovers) != mostAttestations || book.AnswerBytes() != mostAttestations*limit.AttestationBytes {
			t.Errorf("it read %d handovers, and says that they have %d bytes", len(handovers), book.AnswerBytes())
		}
	}
}
