package host

import (
	"cmp"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/host/room"
	"tidewater.example/ferry/internal/wire/txn"
)

// turns times a ledger's blocks, so that this node proposes none that would hold up all routes for one's burst. It is
// for an engine whose next block waits for the last one's attestation.
type turns struct {
	mu    sync.Mutex
	gauge room.Gauge
	// ended is when the last block was attested. It is zero on any other engine.
	ended time.Time
}

// Turned reports that a block has just been attested.
func (h *Host) Turned(record *ledgerv1.Block) {
	var behind float64
	h.intake.with(func(pool *mempool.Pool) { behind = pool.Behind() })
	t, now := &h.turns, time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	// The cut is by its proposer's clock, and a node's first block may be from before it started.
	turn := min(now.Sub(time.UnixMicro(record.GetCutUnixUs())), now.Sub(t.ended))
	if turn > 0 && !t.ended.IsZero() {
		work := txn.Work(int(record.GetSteps()), int(record.GetTransactionBytes()))
		t.gauge.Learn(record.GetHeight(), h.interval(), work, turn)
	}
	t.ended = now
	t.gauge.SetBehind(behind)
}

// FillBounded is Fill within the room of the block at a height.
func (h *Host) FillBounded(height uint64, take func(*txn.Tx) Fate) {
	h.turns.mu.Lock()
	work := h.turns.gauge.RoomAt(height, h.interval())
	h.turns.mu.Unlock()
	h.fill(work, take)
}

// FillAhead is FillBounded for what is run before the block is cut, so long after the last one was.
func (h *Host) FillAhead(height uint64, since time.Duration, take func(*txn.Tx) Fate) {
	h.turns.mu.Lock()
	work := h.turns.gauge.RoomAhead(height, h.interval(), since)
	h.turns.mu.Unlock()
	h.fill(work, take)
}

// room is the work of a full block, or zero if the engine does not time its turns.
func (h *Host) room() int {
	h.turns.mu.Lock()
	defer h.turns.mu.Unlock()
	if h.turns.ended.IsZero() {
		return 0
	}
	return h.turns.gauge.Room(h.interval())
}

// hasCapacity reports whether nothing but its room would have kept the last block from being twice as large.
func (h *Host) hasCapacity() bool {
	last := h.chain.latest.Load()
	if last == nil {
		return false
	}
	limits := h.limitsAfter(last)
	steps := min(limits.BlockSteps, cmp.Or(h.budget.allowed(), limits.BlockSteps))
	return 2*int(last.block.GetSteps()) < steps && 2*int(last.block.GetTransactionBytes()) < limits.BlockBytes
}
