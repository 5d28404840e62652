package offsite

import (
	"cmp"
	"context"
	"time"

	"tidewater.example/ferry/internal/wire/route"
)

// Only a block begins an attempt, and an idle ledger makes none. So a validator whose copies may have been lost goes on
// looking at the archive until it has seen it whole, and asks for a block whenever that would mend it.

const (
	// mendEvery is how long a validator lets pass after an attempt or a look.
	mendEvery = 3 * time.Second
	// promptAsks is how many blocks a sound ledger may need. Later waits double, up to mostDoublings times.
	promptAsks, mostDoublings = unwritten + 1, 8
)

// mending belongs to Run.
type mending struct {
	// whole is the last block up to which a look has found nothing lacking.
	whole uint64
	// asks counts the blocks that have been asked for since there was no doubt.
	asks     int
	askAfter time.Time
	// lost says that the archive lacks something that was once copied.
	lost bool
}

// HasArrived reports whether a fenced ledger could be restored from the archive as it is now placed, with every block
// that the node signed before it started. Until then a former place may be needed. It does no I/O.
func (k *Keeper) HasArrived() bool {
	return k.generation.Rehearsal ||
		k.hasStarted() && (k.fence.seat.Load() == nil || k.kept.Load() >= max(k.config.Marked, 1))
}

// lookAgain finds out whether an idle ledger's archive still has what the validator last saw there. A fenced ledger's
// must have every attested block, whatever the node has seen.
func (k *Keeper) lookAgain(ctx context.Context) {
	last, seat := k.schedule.last(), k.fence.seat.Load()
	root, upTo := last.root, last.checked
	isFenced := seat != nil && k.hasStarted() && !k.generation.Rehearsal && k.fence.stop.Load() == nil
	if isFenced {
		root, upTo = seat.Root, k.config.Store.Attested()
	}
	if !isFenced && !last.whole || !k.schedule.isStale(last) && (!isFenced || k.HasArrived()) {
		return
	}
	seen, err := k.look(ctx, root, upTo)
	isKept := seen.whole
	if err == nil && !isKept && isFenced && !last.whole {
		isKept, err = k.needsNoCheckpoint(ctx, root, upTo)
	}
	if err != nil {
		return
	}
	k.schedule.learn(seen, 0)
	switch {
	case isKept && isFenced && (!k.HasArrived() || k.mending.lost):
		if k.arrears.beginAt(upTo); seat.Key == nil || k.putRecords(ctx, *seat, min(upTo, seen.height)) == nil {
			k.mending = mending{}
			k.judge(standing{whole: true, checked: upTo}, nil)
		}
	case isKept || isFenced && seat.Key == nil:
	case last.whole || !k.mending.lost:
		k.mending = mending{lost: true}
		k.schedule.distrustUpTo(k.config.Store.Height())
		if last.whole || k.Archive().IsSpread() {
			k.tell(&k.unprotected, "the archive has lost its last checkpoint, or a block after that")
		}
	}
}

// needsNoCheckpoint reports whether the archive has each block of a young generation, and what that began from. A
// recovery may have done without a store, and a move leaves earlier generations behind.
func (k *Keeper) needsNoCheckpoint(ctx context.Context, root route.TrustRoot, upTo uint64) (bool, error) {
	base := k.generation.Height
	if upTo > base+folderBlocks || base > 0 && (k.Archive().IsSpread() || len(k.config.Formers()) > 0) {
		return false, nil
	}
	exposed, err := k.margin(k.everywhere(), root).exposed(ctx, base+1, upTo, nil)
	return exposed == nil, err
}

// mend leaves the ledger alone while the archive does not answer, or copies are on their way there.
func (k *Keeper) mend(ctx context.Context) {
	k.lookAgain(ctx)
	m, doubted, seat := &k.mending, k.schedule.doubted(), cmp.Or(k.running.Load(), k.seat.Load())
	if doubted <= m.whole {
		*m = mending{whole: m.whole}
		return
	} else if k.config.OffSite && !m.lost {
		return // The archive has every block that was confirmed.
	} else if k.config.WantBlock == nil || seat == nil || k.queuedBytes.Load() > 0 || time.Now().Before(m.askAfter) {
		return
	}
	seen, err := k.look(ctx, seat.Root, doubted)
	if err != nil {
		return
	}
	if seen.whole {
		k.arrears.beginAt(doubted)
		if err = k.putRecords(ctx, *seat, min(doubted, seen.height)); err == nil {
			m.whole = doubted
			k.judge(seen, nil)
		}
		return
	}
	if m.asks++; m.asks > promptAsks {
		m.askAfter = time.Now().Add(mendEvery << min(m.asks-promptAsks, mostDoublings))
	}
	k.config.WantBlock()
}
