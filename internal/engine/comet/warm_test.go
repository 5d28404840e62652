package comet_test

import (
	"bytes"
	"testing"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/hindsight"
)

// Promise 1: nodes 1 and 3 were shown nothing, so they vouch for the old block.
func TestAWarmStartHeedsTheProofThatAnEarlierRunKept(t *testing.T) {
	var sources []hindsight.Source
	s := newSwitchboard(t, 4, func(_ int, cfg *comet.Config) { cfg.Sources = proceedingWith(sources) })
	saved := s.goBack()
	s.stop(2)
	sources = showing(saved.GetAttestation())
	s.start(0)
	s.awaitReason(0, "the archive holds an attestation")
	s.stop(0)

	sources = nil
	var vouching [4]bool
	s.drop(func(p *comet.Packet) bool {
		// A node that was stopped after it had signed the next block says so instead.
		vouching[p.From] = vouching[p.From] || bytes.Contains(p.Raw, []byte(`"witness":true`)) ||
			bytes.Contains(p.Raw, []byte(`"one_short":true`))
		return false
	})
	s.start(1, 3)
	s.await("two nodes are past their search", func() bool { return vouching[1] && vouching[3] })
	s.start(0)
	s.awaitReason(0, "the archive holds an attestation")
}
