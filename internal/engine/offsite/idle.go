package offsite

import (
	"context"
	"time"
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
	// lost says that the archive has lost something that it had.
	lost bool
}

// lookAgain finds out whether an idle ledger's archive still has what the validator last saw there.
func (k *Keeper) lookAgain(ctx context.Context) {
	last := k.schedule.last()
	if !last.whole || time.Since(last.at) <= surveyEvery {
		return
	}
	seen, err := k.look(ctx, last.root, last.checked)
	if err != nil {
		return
	}
	if k.schedule.learn(seen, 0); !seen.whole {
		k.mending = mending{lost: true}
		k.schedule.distrustUpTo(k.config.Store.Height())
		k.tell(&k.unprotected, "the archive has lost its last checkpoint, or a block after that")
	}
}

// mend leaves the ledger alone while the archive does not answer, or copies are on their way there.
func (k *Keeper) mend(ctx context.Context) {
	k.lookAgain(ctx)
	m, doubted, seat := &k.mending, k.schedule.doubted(), k.running.Load()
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
