package offer

import "tidewater.example/ferry/internal/wire/txn"

// One loss is usual after a restart, while the last life's votes are still landing. More mean that another
// copy is at work, and so does losing a baton that was held.
const waryLosses = 2

// shift is an offer stream's bid for its service's baton (W2).
type shift struct {
	txn.Shift
	// begun is false before the first read and while the stream stands by.
	begun bool
	// used means that it has made offers, voted that an answer to one has gone to the ledger, and held that it has been
	// seen to hold the baton.
	used, voted, held bool
	// unseen means that one of its offers was decided by a vote that did not pass this gateway.
	unseen bool
	// losses counts the shifts in a row whose offers were in vain.
	losses uint64
	// lastHeld is the name of the stream's last shift that held the baton.
	lastHeld uint32
	// lostAt is the height at which the stream saw that shift lose it.
	lostAt uint64
	// The baton has had this version since the height quietSince.
	version    uint32
	quietSince uint64
}

// bidding says that the shift's next vote would be the one to take the baton.
func (s *shift) bidding() bool { return !s.held && !s.voted }

// paced is false for a holder whose calls are decided by votes that this gateway has not seen.
func (s *shift) paced() bool { return !s.unseen || !s.held }

// wary says that another copy has been at work. The stream then offers only each pair's first call, once that has
// waited.
func (s *shift) wary() bool { return s.losses >= waryLosses }

func (s *shift) standingBy() bool { return !s.begun && s.wary() }

// follow takes the baton as it stood at a height. It returns false if that ends the offers made so far, or
// if none may be made yet.
// A wary stream leaves the blocks to the other copy until the baton has been quiet for a while.
func (s *shift) follow(baton txn.Baton, height uint64, name uint32, waited func(since, height uint64) bool) bool {
	if baton.Version != s.version {
		s.version, s.quietSince = baton.Version, height
	}
	if s.begun && baton.Admits(s.Shift) {
		if baton.Holder == s.Shift && !s.held {
			s.held, s.losses, s.lastHeld = true, 0, txn.NameOf(uint64(s.Shift))
		}
		return true
	}
	if s.used {
		losses := s.losses + 1
		if s.held {
			losses, s.lostAt = waryLosses, height
		}
		*s = shift{losses: losses, lastHeld: s.lastHeld, lostAt: s.lostAt, version: s.version, quietSince: s.quietSince}
		return false
	}
	s.begun = false
	if s.standingBy() && !waited(s.quietSince, height) {
		return false
	}
	s.Shift, s.begun = baton.Begin(name), true
	return true
}
