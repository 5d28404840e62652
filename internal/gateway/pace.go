package gateway

import (
	"fmt"

	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// RepacedError ends a gateway whose ledger's admin has set another pace. It is to be run again with these limits.
type RepacedError struct{ Limits submit.Limits }

func (e *RepacedError) Error() string {
	return fmt.Sprintf("its ledger now has a block of %d steps and %d MiB for each %v", e.Limits.BlockSteps,
		e.Limits.BlockBytes>>20, e.Limits.Interval)
}

func (g *gateway) checkPace(pace registry.Pace) error {
	limits := LimitsFor(pace.BlockSteps, pace.BlockBytes, pace.Interval(), g.limits.Finality)
	if pace == (registry.Pace{}) || limits == g.limits {
		return nil
	}
	return &RepacedError{limits}
}

// askForBlock has a ledger that has rested for an interval make a block, by sending an empty change, which it refuses.
func (g *gateway) askForBlock() {
	height, timeMs := g.feed.Tip()
	rests := g.feed.LedgerTimeMs()-timeMs > g.limits.Interval.Milliseconds()*3/2
	if rests && g.askedAfter.Swap(height) != height {
		empty := []submit.Entry{{Op: txn.Op{Kind: txn.Admin}}}
		if refused := g.submitter.Add(submit.NewMailbox(new(submit.Usage)), 0, empty); refused > 0 {
			g.askedAfter.Store(0)
		}
	}
}
