package host

// OpenParking spares a test the wait for the timetable's first turn.
func (h *Host) OpenParking() { h.parking.openAndDoze(false) }

// Release does now what the timetable would do next.
func (h *Host) Release() { h.closeParking() }

// PublishWith publishes a block, and calls midway once that can be read and before it is pushed.
func (h *Host) PublishWith(p *Publication, midway func()) {
	reads := h.config.Reads
	h.config.Reads = pausedReads{reads, midway}
	h.Publish(p)
	h.config.Reads = reads
}

type pausedReads struct {
	Reads
	midway func()
}

func (r pausedReads) Published(p *Publication) {
	r.Reads.Published(p)
	r.midway()
}

// RestParking does what some intervals with few deliveries would.
func (h *Host) RestParking() { h.parking.sparse.Store(true) }
