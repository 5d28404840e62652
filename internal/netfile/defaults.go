package netfile

import (
	"cmp"

	"tidewater.example/ferry/internal/registry"
)

// Terms are what a ledger accepts from each peer.
type Terms = registry.Terms

const (
	defaultBlockMS    = 1000
	defaultBlockSteps = 20_000
	defaultBlockMiB   = 32
)

// SetDefaults fills in every parameter and term that is zero.
func (l *Ledger) SetDefaults() {
	l.Engine = cmp.Or(l.Engine, Sim)
	l.BlockMS = cmp.Or(l.BlockMS, defaultBlockMS)
	l.BlockSteps = cmp.Or(l.BlockSteps, defaultBlockSteps)
	l.BlockMiB = cmp.Or(l.BlockMiB, defaultBlockMiB)
	l.EmptyBlocks = new(l.MakesEmptyBlocks())

	t, usual := &l.Terms, registry.DefaultTerms(l.BlockSteps, l.BlockBytes(), l.Interval())
	t.PayloadBytes = cmp.Or(t.PayloadBytes, usual.PayloadBytes)
	t.SegmentBytes = cmp.Or(t.SegmentBytes, usual.SegmentBytes)
	t.DeliveryBytes = cmp.Or(t.DeliveryBytes, usual.DeliveryBytes)
	t.PairCalls = cmp.Or(t.PairCalls, usual.PairCalls)
	t.PairBytes = cmp.Or(t.PairBytes, usual.PairBytes)
	t.RouteCalls = cmp.Or(t.RouteCalls, usual.RouteCalls)
	t.RouteBytes = cmp.Or(t.RouteBytes, usual.RouteBytes)
	t.IntakeMessages = cmp.Or(t.IntakeMessages, usual.IntakeMessages)
	t.IntakeBytes = cmp.Or(t.IntakeBytes, usual.IntakeBytes)
}
