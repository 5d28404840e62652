package comet

import (
	"fmt"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

const (
	// The links are slow if a transaction waits slowTurn for them, and the disk if slowSyncs in a row take slowSync.
	slowTurn            = time.Second
	slowSync, slowSyncs = 400 * time.Millisecond, 4
	// slowFor is how long either is reported.
	slowFor = 30 * time.Second
	// outvotedFor is long, since the program is still at fault while no call happens to show it.
	outvotedFor = 24 * time.Hour
)

// bottlenecks is what has lately held this node up. Others see only late calls, and would blame a worker or a relay.
// The zero value has seen nothing.
type bottlenecks struct {
	mu         sync.Mutex
	turn, sync slowness
	syncsInRow int
	outvoted   outvotings
}

// outvotings are the blocks that the node has had to copy, since it ran them differently from a quorum.
type outvotings struct {
	count  int
	height int64
	at     time.Time
}

type slowness struct {
	took time.Duration
	at   time.Time
}

func (b *bottlenecks) noteTurn(now time.Time, waited time.Duration) {
	if waited >= slowTurn {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.turn = slowness{waited, now}
	}
}

// noteSync is told of one sync of each block.
func (b *bottlenecks) noteSync(now time.Time, took time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.syncsInRow++; took < slowSync {
		b.syncsInRow, b.sync = 0, slowness{}
	} else if b.syncsInRow >= slowSyncs {
		b.sync = slowness{took, now}
	}
}

func (b *bottlenecks) noteOutvoted(now time.Time, height int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if height != b.outvoted.height {
		b.outvoted = outvotings{b.outvoted.count + 1, height, now}
	}
}

func (b *bottlenecks) reports() (reports []*ledgerv1.TroubleReport) {
	b.mu.Lock()
	defer b.mu.Unlock()
	add := func(s slowness, kind ledgerv1.Trouble, words string) {
		if time.Since(s.at) < slowFor {
			detail := fmt.Sprintf(words, s.took.Round(100*time.Millisecond))
			reports = append(reports, &ledgerv1.TroubleReport{Kind: kind, Detail: detail})
		}
	}
	add(b.turn, ledgerv1.Trouble_TROUBLE_SLOW_LINKS, "transactions wait %v for the other validators to take them")
	add(b.sync, ledgerv1.Trouble_TROUBLE_SLOW_DISK, "each sync of its disk takes about %v")
	if last := b.outvoted; time.Since(last.at) < outvotedFor {
		reports = append(reports, &ledgerv1.TroubleReport{
			Kind: ledgerv1.Trouble_TROUBLE_OUTVOTED_NODE,
			Detail: fmt.Sprintf("its contracts did something else than a quorum's in block %d (blocks like this: %d)",
				last.height, last.count),
		})
	}
	return reports
}
