package switchboard

// All of this file needs the board's lock.

const (
	// RelayErrands is the places for what one relay fetches at once, and for what it supplies.
	RelayErrands = 8
	// ownerErrands is those for one member's relays' fetches, and sideErrands for all relays', or all gateways'.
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

// fits reports whether an errand fits among so many places, which some errands share. One peer's leave a quarter, and
// there are half as many again for peers that have none.
func (b *Board) fits(asked *errand, places int, shares func(*errand) bool) bool {
	var taken, own int
	for _, e := range b.errands {
		if !e.aside && shares(e) {
			if taken++; e.peer == asked.peer {
				own++
			}
		}
	}
	if own == 0 {
		return taken < places+places/2
	}
	return taken < places && own < places-places/4
}

func (b *Board) hasRoomFor(asked *errand) bool {
	if asked.aside {
		return b.count(func(e *errand) bool { return e.aside && e.peer == asked.peer }) < lenderProbes
	}
	who := asked.fetcher
	if !b.fits(asked, sideErrands, func(e *errand) bool { return e.fetcher.Gateway == who.Gateway }) {
		return false
	}
	return who.Gateway || b.fits(asked, RelayErrands, func(e *errand) bool { return e.fetcher.Key == who.Key }) &&
		b.fits(asked, ownerErrands, func(e *errand) bool { return !e.fetcher.Gateway && e.fetcher.Owner == who.Owner })
}

// free returns those that could be given an errand.
func (b *Board) free(asked *errand) (stands []*stand) {
	for _, s := range b.stands {
		if s.Gateway != asked.fetcher.Gateway && (s.Gateway || asked.aside ||
			b.fits(asked, RelayErrands, func(e *errand) bool { return e.supplier.Key == s.Key })) {
			stands = append(stands, s)
		}
	}
	return stands
}
