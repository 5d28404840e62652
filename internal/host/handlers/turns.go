package handlers

import (
	"time"

	"tidewater.example/ferry/broker"
)

// activeBlocks is how long after its last run a slow Send may still be waiting for a turn.
const activeBlocks = 64

// sendTurns is how slow Sends share the block at height. Calls cannot be put in order, and a refused one leaves no
// timing. So where one run of each is more than a block holds, they go in rounds of several blocks, and each runs in
// one of those. See journal/bugs/many-slow-send-floods.md.
type sendTurns struct {
	height uint64
	// round is the first block of the round, and busy counts the services that ran in the last two blocks.
	round, busy uint64
	// rest is the most blocks since a flood's last turn, which was in the round before at the earliest.
	rest uint64
}

// turnsIn keeps a block's turns as they were before its runs.
func (h *Watcher) turnsIn(height uint64) sendTurns {
	if h.turns.height != height {
		h.turns = h.findTurns(height)
	}
	return h.turns
}

func (h *Watcher) findTurns(height uint64) sendTurns {
	turns, share := sendTurns{height: height, round: height}, max(1, h.shareOf(broker.Work{Send: true}))
	// oneEach is the time of one run of each active service, by the block of its last.
	oneEach, all := map[uint64]time.Duration{}, time.Duration(0)
	for work, t := range h.timings {
		if work.Send && t.slow() && t.height+activeBlocks >= height {
			// A proposer's pool holds whole runs, so each counts for its part of that, rounded up.
			each := (share-1)/time.Duration(max(1, h.inShare(t))) + 1
			oneEach[t.height], all = oneEach[t.height]+each, all+each
			if t.height+2 >= height {
				turns.busy++
			}
		}
	}
	longestRound := uint64(all/share) + 1
	// A round goes on while its blocks are full, until all have had their turn.
	for oneEach[turns.round-1] >= share {
		turns.round--
		all -= oneEach[turns.round]
	}
	if all == 0 {
		turns.round = height
	}
	turns.rest = max(2, longestRound+height-turns.round)
	return turns
}

// runs is the limit on a service, of whose runs so many would fill the share.
func (s sendTurns) runs(t *timing, inShare uint64) uint64 {
	if s.round <= t.height && t.height < s.height {
		return 0
	}
	return max(1, inShare/max(1, s.busy))
}

// rested reports whether a service is no flood, and so may have one run beyond the share.
func (s sendTurns) rested(t *timing) bool { return t.height+s.rest < s.height }
