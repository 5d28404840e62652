package host

// SetReason says why the node does not serve, for the errors that its callers get. It is "" while it does.
func (h *Host) SetReason(reason string) { h.streams.reason.Store(&reason) }
