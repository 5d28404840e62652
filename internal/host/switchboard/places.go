package switchboard

// All of this file needs the board's lock.

const (
	// RelayErrands bounds what one relay fetches at once, and what it supplies.
	RelayErrands = 8
	// ownerErrands bounds the fetches of one member's relays, and sideErrands those of all relays, or of all gateways.
	ownerErrands, sideErrands = 2 * RelayErrands, 64
	// lenderProbes bounds the gateways' probes of one lender.
	lenderProbes = 2 * RelayErrands
)

func (b *Board) count(counts func(*errand) bool) (n int) {
	for _, e := range b.errands {
		if counts(e) {
			n++
		}
	}
	return n
}

func (b *Board) hasRoomFor(asked *errand) bool {
	if asked.aside {
		return b.count(func(e *errand) bool { return e.aside && e.lender == asked.lender }) < lenderProbes
	}
	who := asked.fetcher
	if b.count(func(e *errand) bool { return !e.aside && e.fetcher.Gateway == who.Gateway }) >= sideErrands {
		return false
	}
	return who.Gateway || b.count(func(e *errand) bool { return e.fetcher.Key == who.Key }) < RelayErrands &&
		b.count(func(e *errand) bool { return !e.fetcher.Gateway && e.fetcher.Owner == who.Owner }) < ownerErrands
}

// free returns those that could be given an errand.
func (b *Board) free(e *errand) (stands []*stand) {
	for _, s := range b.stands {
		if s.Gateway != e.fetcher.Gateway && (s.Gateway || e.aside ||
			b.count(func(other *errand) bool { return !other.aside && other.supplier.Key == s.Key }) < RelayErrands) {
			stands = append(stands, s)
		}
	}
	return stands
}
