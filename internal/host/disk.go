package host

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

func (c collector) collectDisk(emit emitter) {
	if c.config.Disk == nil {
		return
	}
	free, reserve := c.config.Disk.Space()
	emit("disk_free_bytes", "Free space on the disk of the data directory.", float64(free), nil)
	emit("disk_reserve_bytes", "The free space below which this node's blocks refuse new calls.", float64(reserve), nil)
}
