package host

import "tidewater.example/ferry/internal/wire/txn"

const (
	// Peers' calls may use the reserve but for one part in so many, which is left to end the calls that are here.
	lastReserveParts = 4
	// storedCopies is how often a call's bytes may be on the disk at once: in a log, an inbox, a contract's state and a
	// compaction.
	storedCopies = 4
	// A block may always take trickleBytes. That is about what its own record needs, and a delivery that waited would
	// have a block made in every interval.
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

// withinDisk wraps the argument of one Fill, so that calls which the disk cannot hold wait at their source. The
// receipts behind them wait too, so this comes long after diskLow.
func (h *Host) withinDisk(take func(*txn.Tx) Fate) func(*txn.Tx) Fate {
	if h.config.Disk == nil {
		return take
	}
	free, reserve := h.config.Disk.Space()
	room := max(trickleBytes, (free-reserve/lastReserveParts)/storedCopies)
	return func(tx *txn.Tx) Fate {
		if int64(len(tx.Raw)) > room && tx.Delivery != nil && tx.Delivery.HasCalls() {
			return NoRoom
		}
		fate := take(tx)
		if fate == Taken {
			room -= int64(len(tx.Raw))
		}
		return fate
	}
}

func (c collector) collectDisk(emit emitter) {
	if c.config.Disk == nil {
		return
	}
	free, reserve := c.config.Disk.Space()
	emit("disk_free_bytes", "Free space on the disk of the data directory.", float64(free), nil)
	emit("disk_reserve_bytes", "The free space below which this node's blocks refuse new calls.", float64(reserve), nil)
}
