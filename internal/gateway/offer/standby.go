package offer

import (
	"context"
	"strings"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// A standby waits while votes show that another copy is at work, and on nothing else (W2). An offer with no answer
// shows nothing. See journal/standby.md.

const (
	// longestRedo bounds the wait for another copy to redo a call, well within the time that a bid may be held.
	longestRedo = longestHold / 2
	longestHold = 30 * time.Second
	// bidPoll is how often a bid that is held back looks again.
	bidPoll = 50 * time.Millisecond
)

// sign is a holder's latest signs of life, which all named one pair.
type sign struct {
	shift uint32
	from  caller
	// first and last are their heights.
	first, last uint64
}

func (o *offering) noteSign(service string, from caller, round, height uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	latest := o.signs[service]
	if latest.from != from || latest.shift != txn.NameOf(round) {
		latest = sign{shift: txn.NameOf(round), from: from.clone(), first: height}
	}
	if latest.last = max(latest.last, height); o.signs == nil {
		o.signs = map[string]sign{}
	}
	o.signs[strings.Clone(service)] = latest
}

// NoteSigns must see each block before the feed does. It finds the signs of life that came through any gateway.
// Streams report a section that does not decode.
func (srv *Server) NoteSigns(block *ledgerv1.Block) {
	for offer, err := range event.Offers(block.Offers) {
		if err == nil && offer.IsSign() {
			srv.offering.noteSign(offer.Pair.To, callerAt(offer.Place), offer.Round, block.Height)
		}
	}
}

func (o *offering) lastSign(service string) sign {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.signs[service]
}

// patience is the most block intervals that pass before a copy that is alive has answered a call or given a sign.
func patience(l submit.Limits) uint64 {
	return 2 + uint64(l.Finality/l.Interval+(2*txn.SignEvery+l.Interval-1)/l.Interval)
}

// waited reports whether that many lie between two blocks.
func (s *stream) waited(since, height uint64) bool {
	return s.feed.Intervals(since, height) >= patience(s.limits)
}

// rival returns the sign of another copy that is at work at this height, if there is one.
func (s *stream) rival(height uint64) (sign, bool) {
	latest := s.offering.lastSign(s.service)
	return latest, s.shift.bidding() && latest.last > 0 && latest.shift != txn.NameOf(uint64(s.shift.Shift)) &&
		latest.shift != s.replaces && !s.waited(latest.last, height)
}

// mayBid tells on which pairs a vote may take the baton at this height.
//
// A holder that gives signs may hang, so the standby may still race it for the call in hand, from behind.
func (s *stream) mayBid(height uint64) func(*offered) bool {
	if !s.shift.bidding() {
		return func(*offered) bool { return true }
	}
	if s.awaitedRedo(height) != nil {
		return func(*offered) bool { return false }
	}
	rival, atWork := s.rival(height)
	return func(o *offered) bool {
		return !atWork || o.from == rival.from && s.waited(max(rival.first, o.firstSince), height)
	}
}

// awaitedRedo returns a pair whose first call the new holder may still be at, or nil.
func (s *stream) awaitedRedo(height uint64) *offered {
	for _, o := range s.pairs {
		if o.redoTakes > 0 && s.feed.Intervals(o.redoSince, height) < o.redoTakes {
			return o
		}
	}
	return nil
}

// heard takes a ballot of the shift that holds the baton, or held it last.
//
// If such a vote is void, the new holder has the same work to do. That takes no longer than the call has waited.
func (s *stream) heard(o *offered, ballot *ferryv1.Ballot) {
	height := s.feed.Height()
	if len(ballot.Votes) == 0 {
		if s.shift.held && ballot.Round == s.shift.Round(o.round) && o.isOnOffer() {
			s.offering.noteSign(s.service, o.from, ballot.Round, height)
		}
	} else if ballot.Votes[len(ballot.Votes)-1].Index > o.decided {
		longest := uint64(min(2*s.window.period, longestRedo) / s.limits.Interval)
		waited := s.feed.Intervals(o.firstSince, height)
		o.redoSince, o.redoTakes = height, min(waited, longest)
		if lostAt := s.shift.lostAt; !s.shift.held && lostAt > o.firstSince {
			// The new holder may have begun only when it took over, and has a whole limit from then.
			needs := min(waited+patience(s.limits), uint64(s.stallLimit/s.limits.Interval))
			o.redoTakes = max(o.redoTakes, excess(needs, s.feed.Intervals(lostAt, height)))
		}
	}
}

// holdBack delays a bid that the stream would no longer ask for. It will be void if the holder goes on.
func (s *stream) holdBack(ctx context.Context, ballot *ferryv1.Ballot) {
	for ctx.Err() == nil && len(ballot.Votes) > 0 && !s.letPass(ballot) {
		wake.Sleep(ctx, bidPoll)
	}
}

func (s *stream) letPass(ballot *ferryv1.Ballot) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := s.pairs[callerOf(ballot.Pair)]
	if o == nil || ballot.Round != s.shift.Round(o.round) {
		return true
	}
	s.shift.voted = s.mayBid(s.feed.Height())(o)
	return s.shift.voted
}
