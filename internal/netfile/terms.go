package netfile

import "cmp"

// Terms are what a ledger takes from each peer. Its peers register them, and keep to them as sources.
type Terms struct {
	SegmentBytes  int64 `toml:"segment_bytes"`
	DeliveryBytes int64 `toml:"delivery_bytes"`
	// The most unsettled calls and bytes on one pair, and on one route (R8).
	PairCalls  int64 `toml:"pair_calls"`
	PairBytes  int64 `toml:"pair_bytes"`
	RouteCalls int64 `toml:"route_calls"`
	RouteBytes int64 `toml:"route_bytes"`
	// The most messages and bytes that one route may seal in a second (R9).
	IntakeCalls int64 `toml:"intake_calls_per_s"`
	IntakeBytes int64 `toml:"intake_bytes_per_s"`
}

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

	t := &l.Terms
	t.SegmentBytes = cmp.Or(t.SegmentBytes, 512<<10)
	t.DeliveryBytes = cmp.Or(t.DeliveryBytes, min(4<<20, int64(l.BlockBytes())*3/4))
	t.PairCalls = cmp.Or(t.PairCalls, 1<<18)
	t.PairBytes = cmp.Or(t.PairBytes, 128<<20)
	t.RouteCalls = cmp.Or(t.RouteCalls, 1<<20)
	t.RouteBytes = cmp.Or(t.RouteBytes, 512<<20)
	// A route alone may fill the ledger's blocks. When several are busy, the blocks are shared fairly.
	t.IntakeCalls = cmp.Or(t.IntakeCalls, max(1, int64(l.BlockSteps)*1000/int64(l.BlockMS)))
	t.IntakeBytes = cmp.Or(t.IntakeBytes, max(1, int64(l.BlockBytes())*1000/int64(l.BlockMS)))
}
