package host

import (
	"strings"

	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// Peers' calls may use the reserve but for one part in so many, which is left to end the calls that are here.
	lastReserveParts = 4
	// A peer that owes receipts may bring overdraftBytes more, since those come behind its calls. That is so little
	// because a compaction needs the rest. All such peers leave one part in debtorsReserveParts.
	overdraftBytes      = 1 << 20
	debtorsReserveParts = 16
	// storedCopies is how often a call's bytes may be on the disk at once: in a log, an inbox, a contract's state and a
	// compaction.
	storedCopies = 4
	// A block may always take trickleBytes, which is about what its own record needs.
	trickleBytes = 2 << 10
)

// Disk is where an engine keeps its blocks.
type Disk interface {
	// Space returns the bytes that are free, and how many of them should be left to the calls that are already saved.
	Space() (free, reserve int64)
}

// diskLow reports whether this node's next block should refuse new calls.
func (h *Host) diskLow() bool {
	if h.config.Disk == nil {
		return false
	}
	free, reserve := h.config.Disk.Space()
	low := free < reserve
	switch was := h.wasDiskLow.Swap(low); {
	case low && !was:
		h.config.Logger.Error("the disk is nearly full, so this node's blocks refuse new calls: free some space",
			"free_bytes", free, "reserve_bytes", reserve)
	case was && !low:
		h.config.Logger.Info("the disk has room again, and new calls are taken", "free_bytes", free)
	}
	return low
}

// withinDisk wraps the argument of one Fill, so that calls which the disk cannot hold wait at their source.
func (h *Host) withinDisk(take func(*txn.Tx) Fate) func(*txn.Tx) Fate {
	if h.config.Disk == nil {
		return take
	}
	free, reserve := h.config.Disk.Space()
	var taken int64
	fits := func(tx *txn.Tx, leftParts int64) bool {
		return taken+int64(len(tx.Raw)) <= max(trickleBytes, (free-reserve/leftParts)/storedCopies)
	}
	if free >= reserve/2 {
		h.intake.with(func(*mempool.Pool) { clear(h.intake.overdrafts) })
	}
	return func(tx *txn.Tx) Fate {
		overdraws := tx.Delivery != nil && !fits(tx, lastReserveParts) && tx.Delivery.HasCalls()
		if overdraws && (!fits(tx, debtorsReserveParts) || !h.mayOverdraw(tx)) {
			return NoRoom
		}
		fate := take(tx)
		if fate == Taken {
			taken += int64(len(tx.Raw))
		}
		if fate == Taken && overdraws {
			h.intake.with(func(*mempool.Pool) { h.intake.overdrafts.add(tx) })
		}
		return fate
	}
}

// An overdraft is what one peer's calls have taken of the last reserve, up to a segment.
type overdraft struct {
	bytes   int
	segment uint64
}

// with counts a delivery once, however many blocks are offered it.
func (o overdraft) with(tx *txn.Tx) overdraft {
	if last := tx.Delivery.Seal.Head.Segment; last > o.segment {
		return overdraft{o.bytes + len(tx.Raw), last}
	}
	return o
}

// overdrafts are by peer, and last until half of the reserve is free again.
type overdrafts map[string]overdraft

func (all *overdrafts) add(tx *txn.Tx) {
	peer := strings.Clone(tx.Delivery.Seal.Source)
	if *all == nil {
		*all = overdrafts{}
	}
	(*all)[peer] = (*all)[peer].with(tx)
}

func (h *Host) mayOverdraw(tx *txn.Tx) (may bool) {
	peer := tx.Delivery.Seal.Source
	h.intake.with(func(*mempool.Pool) {
		may = h.intake.overdrafts[peer].with(tx).bytes <= overdraftBytes &&
			h.config.Broker.View(h.intake.tip).Owed(peer).Calls > 0
	})
	return may
}

func (c collector) collectDisk(emit emitter) {
	if c.config.Disk == nil {
		return
	}
	free, reserve := c.config.Disk.Space()
	emit("disk_free_bytes", "Free space on the disk of the data directory.", float64(free), nil)
	emit("disk_reserve_bytes", "The free space below which this node's blocks refuse new calls.", float64(reserve), nil)
}
