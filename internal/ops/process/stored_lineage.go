package process

import (
	"fmt"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/ops/hint"
)

// Lineage says which history a copy of a ledger is of.
type Lineage struct {
	from string
	end  comet.Place
	// known is the latest generation that the copy or one of this machine's nodes is in.
	known Generation
	// isRehearsed says that one of those is a rehearsal's.
	isRehearsed bool
}

// CheckKept fails if a recovery of which this machine or one of the copies knows may have abandoned blocks of a copy.
func CheckKept(copies ...Lineage) error {
	var latest Generation
	for _, c := range copies {
		if c.isRehearsed {
			return hint.Next(fmt.Errorf("%s, or this machine, is a rehearsal's", c.from),
				"use only the real ledger's copies, on a machine that has none of a rehearsal's files")
		}
		latest = generation.Latest(latest, c.known)
	}
	for _, c := range copies {
		if !c.isKeptBy(latest) {
			return hint.Next(fmt.Errorf("%s may be of an abandoned history: it ends at block %d of generation %s, and "+
				"the ledger was recovered to generation %s", c.from, c.end.Height, c.end.Generation, latest),
				"leave that copy out; only if the recovery was a mistake, leave out its copies "+
					"instead, and move aside the `generation` beside each watermark here")
		}
	}
	return nil
}

// isKeptBy takes a copy that ends before the base only after a single restore. A vouch disowns histories of any length,
// and nothing says how far back an earlier restore went.
func (c Lineage) isKeptBy(g Generation) bool {
	own := c.end.Generation
	return own == g || c.end.IsBaseOf(g) ||
		c.end.Height < g.Height && own.VouchedMs == g.VouchedMs && own.Number+1 == g.Number
}
