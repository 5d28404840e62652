package netfile

import (
	"slices"

	"tidewater.example/ferry/internal/wire/registry"
)

// Terms are what a ledger accepts from each peer.
type Terms = registry.Terms

const (
	defaultBlockMS    = 1000
	defaultBlockSteps = 20_000
	defaultBlockMiB   = 32
)

// setDefaults fills in every parameter and term that is zero, and returns their names.
func (l *Ledger) setDefaults() (filled []string) {
	fill(&filled, "engine", &l.Engine, Sim)
	fill(&filled, "block_ms", &l.BlockMS, defaultBlockMS)
	fill(&filled, "block_steps", &l.BlockSteps, defaultBlockSteps)
	fill(&filled, "block_mib", &l.BlockMiB, defaultBlockMiB)
	l.EmptyBlocks = new(l.MakesEmptyBlocks())

	t, usual := &l.Terms, registry.DefaultTerms(l.BlockSteps, l.BlockBytes(), l.Interval())
	fill(&filled, "terms.payload_bytes", &t.PayloadBytes, usual.PayloadBytes)
	fill(&filled, "terms.segment_bytes", &t.SegmentBytes, usual.SegmentBytes)
	fill(&filled, "terms.delivery_bytes", &t.DeliveryBytes, usual.DeliveryBytes)
	fill(&filled, "terms.pair_calls", &t.PairCalls, usual.PairCalls)
	fill(&filled, "terms.pair_bytes", &t.PairBytes, usual.PairBytes)
	fill(&filled, "terms.route_calls", &t.RouteCalls, usual.RouteCalls)
	fill(&filled, "terms.route_bytes", &t.RouteBytes, usual.RouteBytes)
	fill(&filled, "terms.intake_messages", &t.IntakeMessages, usual.IntakeMessages)
	fill(&filled, "terms.intake_bytes", &t.IntakeBytes, usual.IntakeBytes)
	return filled
}

func fill[T comparable](filled *[]string, field string, value *T, usual T) {
	var zero T
	if *value == zero {
		*value, *filled = usual, append(*filled, field)
	}
}

// withDerivedRates leaves out each intake rate that is the ledger's capacity, so that it follows an edit of that.
func (n *Network) withDerivedRates() *Network {
	written := *n
	written.Ledgers = slices.Clone(n.Ledgers)
	for i := range written.Ledgers {
		l := &written.Ledgers[i]
		usual := registry.DefaultTerms(l.BlockSteps, l.BlockBytes(), l.Interval())
		if l.Terms.IntakeMessages == usual.IntakeMessages {
			l.Terms.IntakeMessages = 0
		}
		if l.Terms.IntakeBytes == usual.IntakeBytes {
			l.Terms.IntakeBytes = 0
		}
	}
	return &written
}
