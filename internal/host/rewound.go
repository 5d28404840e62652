package host

// CheckIndex is for a ledger whose blocks are not on this node's disk, and so can change under its index. It takes the
// last final height, and comes before the first Start.
func (h *Host) CheckIndex(last uint64) error { return h.history.CheckIndex(last) }
