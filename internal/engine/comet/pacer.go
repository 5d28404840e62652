package comet

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/cometbft/cometbft/config"
)

// pacer cuts blocks on a grid of the Unix clock, so that their interval is the configured one.
// CometBFT alone adds a fixed pause to however long a block takes. Every validator keeps the pace by
// its own clock, when it votes as well as when it proposes, so no minority can force it. Only
// CometBFT's goroutine may call the methods that change the pacer.
type pacer struct {
	interval, phase time.Duration
	settings        *config.ConsensusConfig
	// next is when the next block is to be cut.
	next time.Time
	// considered is when this node took up a proposal for the next block, and before that for the last
	// one. They are zero for a block that was decided without it.
	considered, before time.Time
}

// untilCut is how long the proposer waits.
func (p *pacer) untilCut(now time.Time) time.Duration {
	return min(p.next.Sub(now), p.settings.TimeoutPropose/2)
}

// consider returns how long to keep a proposal waiting, which is not at all unless it is early. The
// quarter allows for clocks that differ. The second bound lets a node that is a slot late catch up.
func (p *pacer) consider(now time.Time) time.Duration {
	due := earlier(p.next, p.before.Add(p.interval))
	wait := max(min(due.Sub(now), p.interval), p.interval/4) - p.interval/4
	p.considered = now.Add(wait)
	return wait
}

// cutAt corrects the stamp of a block that was decided just now, since it is only the proposer's word.
func (p *pacer) cutAt(now, stamped time.Time) time.Time {
	if !p.considered.IsZero() {
		if stamped.Before(p.next) {
			stamped = p.next
		}
		stamped = earlier(stamped, p.considered)
	}
	return earlier(stamped, now)
}

// decided plans the block after the one that was decided just now. It follows a refresh at once.
func (p *pacer) decided(now, cut time.Time, refresh bool) {
	// A slot that has passed is taken at once, which is also how a node that is catching up never waits.
	p.next = p.slotAfter(cut.Add(p.interval / 4))
	if refresh {
		p.next = now
	}
	p.before, p.considered = p.considered, time.Time{}
	// CometBFT counts from a moment shortly before now, so the proposer wakes early and waits out the rest.
	p.settings.TimeoutCommit = max(p.next.Sub(now), 0)
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// cuts tells gateways when the next blocks are planned. Any goroutine may call it.
func (p *pacer) cuts(now time.Time) []time.Time {
	slot := p.slotAfter(now)
	return []time.Time{slot, slot.Add(p.interval), slot.Add(2 * p.interval)}
}

func (p *pacer) slotAfter(t time.Time) time.Time {
	return t.Add(p.interval - (time.Duration(t.UnixNano())-p.phase)%p.interval)
}

// Phase is the phase of a network's nth CometBFT ledger, counting from 0: none, a half of the
// interval, a quarter, three quarters, and so on. A delivery needs some tens of milliseconds from one
// ledger's cut to the next one's mempool, so two ledgers that cut at nearly the same moment would
// lose a block on every round trip, for good.
func Phase(nth int, interval time.Duration) time.Duration {
	return time.Duration(float64(interval) * float64(bits.Reverse16(uint16(nth))) / (1 << 16))
}

// A stamp is a block's first transaction: the proposer's clock when it cut the block. It paces the
// next block and goes into the record. No state depends on it, since nobody vouches for it.
const stampBytes = 8

func stamp(cut time.Time) []byte { return binary.BigEndian.AppendUint64(nil, uint64(cut.UnixMicro())) }

// unstamp splits a block's transactions. Without a stamp, the block's own time stands in.
func unstamp(txs [][]byte, blockTime time.Time) (cut time.Time, rest [][]byte) {
	if len(txs) == 0 || len(txs[0]) != stampBytes && len(txs[0]) != stampBytes+64 {
		return blockTime, txs
	}
	return time.UnixMicro(int64(binary.BigEndian.Uint64(txs[0]))), txs[1:]
}
