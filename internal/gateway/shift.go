package gateway

import (
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/txn"
)

// shift is an offer stream's bid for its service's baton (W2).
type shift struct {
	txn.Shift
	// begun is false before the first read and while the stream stands by.
	begun bool
	// used means that it has made offers, and held that it has been seen to hold the baton.
	used, held bool
	// unseen means that one of its offers was decided by a vote that did not pass this gateway.
	unseen bool
	// losses counts the shifts in a row whose offers were in vain.
	losses uint64
	// The baton has had this version since the height quietSince.
	version    uint32
	quietSince uint64
}

// paced is false for a holder whose calls are decided by votes that this gateway has not seen.
func (s *shift) paced() bool { return !s.unseen || !s.held }

func (s *shift) standingBy() bool { return !s.begun && s.losses > 1 }

// follow takes the baton as it stood at a height. It returns false if that ends the offers made so far, or
// if none may be made yet.
//
// One loss is usual after a restart, while the last life's votes are still landing. More mean that another
// copy is at work. The stream then leaves it the blocks until the baton has been quiet for a while.
func (s *shift) follow(baton txn.Baton, height uint64, name uint32, maxQuietBlocks uint64) bool {
	if baton.Version != s.version {
		s.version, s.quietSince = baton.Version, height
	}
	if s.begun && baton.Admits(s.Shift) {
		if baton.Holder == s.Shift {
			s.held, s.losses = true, 0
		}
		return true
	}
	if s.used {
		*s = shift{losses: s.losses + 1, version: s.version, quietSince: s.quietSince}
		return false
	}
	if s.standingBy() && height < s.quietSince+min(s.losses-1, maxQuietBlocks) {
		return false
	}
	s.Shift, s.begun = baton.Begin(name), true
	return true
}

// voteBlocks is about how many blocks pass between a call's arrival and the block with its vote.
func voteBlocks(l submit.Limits) uint64 {
	return 2 + uint64(l.Finality/l.Interval)
}
