package offer

import (
	"time"

	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

// A shared copy whose hands are all taken up by slow calls keeps only their lots, until a hand is free. Its other pairs
// go on at other copies meanwhile, and the slow calls are not begun again (W5). See journal/renewals.md.

// keeping is a stream's last Keep.
type keeping struct {
	lots uint64
	// posting says that it has yet to run. The next must not overtake it.
	posting bool
}

// slowLots has a bit for the lot of each run in hand, or none if the copy can soon begin another.
func (s *stream) slowLots(now time.Time) (lots uint64) {
	d := s.desk
	if len(d.runs) < d.hands() || !s.crew.bench.since.IsZero() {
		return 0
	}
	for _, h := range d.inHand() {
		if d.held(h, now) <= max(leastHang, gapFactor*d.usual) {
			return 0
		}
		if s.serves(h.pair) {
			lots |= 1 << h.pair.lot
		}
	}
	return lots
}

// waitsOutside reports whether the copy has a call to answer in any other lot than these.
func (s *stream) waitsOutside(lots uint64) bool {
	for _, o := range s.pairs {
		if s.serves(o) && lots>>o.lot&1 == 0 && o.answered < o.received {
			return true
		}
	}
	return false
}

func (s *stream) keepSlowLots(now time.Time) {
	k, lots := &s.crew.keeping, s.slowLots(now)
	if lots == k.lots || k.posting || k.lots == 0 && (!s.crew.hasOthers() || !s.mended() || !s.waitsOutside(lots)) {
		return
	}
	keep := s.crewOp(txn.Keep, s.crew.name)
	keep.Index, *k = lots, keeping{lots, true}
	s.postThen([]txn.Op{keep}, func(uint64) {
		s.mu.Lock()
		defer s.mu.Unlock()
		k.posting = false
		wake.Raise(s.handing)
	})
}
