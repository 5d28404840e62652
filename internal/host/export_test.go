package host

// OpenParking spares a test the wait for the timetable's first turn.
func (h *Host) OpenParking() { h.parking.openAndDoze(false) }

// Release does now what the timetable would do next.
func (h *Host) Release() { h.closeParking() }
