package hindsight

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/host/sighting"
)

// An operator who accepts a loss gives up the blocks that only a gateway shows. Every other witness still counts.

// PassedOn begins the source of a proof that a sibling has passed on, whoever showed it first.
const PassedOn = "sibling node "

func mayBeAGateways(source string) bool {
	return source == sighting.Gateway || strings.HasPrefix(source, PassedOn)
}

// AcceptLosses passes over the proofs of what a generation has given up.
func (s *Search) AcceptLosses(g generation.Generation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.memory.acceptLosses(g)
}

// RecordLosses is AcceptLosses for all of a stopped node's later runs.
func RecordLosses(disk vfs.FS, dir string, g generation.Generation) error {
	// A damaged memory is left for the next start to report.
	if m, damage := recall(disk, dir); damage == nil && (g.Lossy || g.LostBeforeMs != m.LostBeforeMs) {
		m.acceptLosses(g)
		return m.store(disk, dir)
	}
	return nil
}

// A loss that was just accepted has no time yet, so the proof itself goes.
func (m *memory) acceptLosses(g generation.Generation) {
	if m.LostBeforeMs = g.LostBeforeMs; g.Lossy && mayBeAGateways(m.Source) {
		m.Source, m.Attestation = "", nil
	}
}

func (s *Search) isGivenUp(proof *Proof) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return mayBeAGateways(proof.Source) && proof.timeMs < s.memory.LostBeforeMs
}
