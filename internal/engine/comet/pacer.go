package comet

import (
	"context"
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/cometbft/cometbft/config"
)

// pacer cuts blocks on a grid of the Unix clock, so that their interval is the configured one.
// CometBFT alone adds a fixed pause to however long a block takes. Only its goroutine may call
// the methods that change the pacer.
type pacer struct {
	interval, phase time.Duration
	settings        *config.ConsensusConfig
	// next is when the next block is to be cut.
	next time.Time
	// refreshed means that the last block was made only to bring block time up to date.
	refreshed bool
}

// stale reports whether a block cut at that moment must stay empty. A block's time is when the block
// before it was agreed, so after a halt or an idle spell a call saved in it could be born expired.
// It is never true twice running, so slow agreement cannot keep every block empty.
func (p *pacer) stale(blockTime, cut time.Time) bool {
	return !p.refreshed && cut.Sub(blockTime) > 2*p.interval+time.Second
}

// decided plans the block after the one that was decided just now. It follows a refresh at once.
func (p *pacer) decided(now, cut time.Time, refresh bool) {
	p.refreshed = refresh
	if cut.After(now) {
		cut = now // it is only the proposer's word
	}
	// The quarter allows for a proposer whose clock is behind. A slot that has passed is taken at
	// once, which is also how a node that is catching up never waits.
	p.next = p.slotAfter(cut.Add(p.interval / 4))
	if p.refreshed {
		p.next = now
	}
	// CometBFT counts from a moment shortly before now, so the proposer wakes early and waits out the rest.
	p.settings.TimeoutCommit = max(p.next.Sub(now), 0)
}

// await returns when the next block is to be cut.
func (p *pacer) await(ctx context.Context) {
	select {
	case <-time.After(min(time.Until(p.next), p.settings.TimeoutPropose/2)):
	case <-ctx.Done():
	}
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
	if len(txs) == 0 || len(txs[0]) != stampBytes {
		return blockTime, txs
	}
	return time.UnixMicro(int64(binary.BigEndian.Uint64(txs[0]))), txs[1:]
}
