package offer

import (
	"context"
	"slices"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

// offering finds the open offer streams of a service, for its votes to pace them.
type offering struct {
	mu      sync.Mutex
	streams map[string][]*stream
	signs   map[string]sign
	gaps    map[string]gap
	usual   map[string]time.Duration
}

func (o *offering) add(s *stream) (remove func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.streams == nil {
		o.streams = map[string][]*stream{}
	}
	o.streams[s.service] = append(o.streams[s.service], s)
	return func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		// The list is copied, since a vote may be reading it.
		o.streams[s.service] = slices.DeleteFunc(slices.Clone(o.streams[s.service]),
			func(open *stream) bool { return open == s })
	}
}

func (o *offering) of(service string) []*stream {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.streams[service]
}

func (o *offering) watches(service string, name uint32) bool {
	return slices.ContainsFunc(o.of(service), func(s *stream) bool { return s.watched.Load() == name })
}

func lastIndex(ballot *ferryv1.Ballot) (last uint64) {
	for _, vote := range ballot.Votes {
		last = max(last, vote.Index)
	}
	return last
}

// receive sees a ballot as it arrives. It reports whether that answers this stream, and is void. A sign of life is void
// if its pair has no call on offer, since a standby may bid only on the pair that a sign names.
func (s *stream) receive(ballot *ferryv1.Ballot) (o *offered, own, void bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from, name, last := callerOf(ballot.Pair), txn.NameOf(ballot.Round), lastIndex(ballot)
	if o = s.pairs[from]; o != nil && name == s.shift.lastHeld {
		s.heard(o, ballot)
	}
	var h *handed
	if s.desk != nil {
		if s.desk.finishes(ballot) {
			return o, true, true
		}
		h, _ = s.desk.find(ballot)
	}
	if name != s.shift.Name() || !s.shift.begun {
		// A stream gives up a shift only once the ledger has.
		return o, h != nil, h != nil && last > 0
	}
	if s.desk != nil {
		s.desk.hear(time.Now())
	}
	if len(ballot.Votes) == 0 {
		return o, true, !o.isOnOffer()
	}
	return o, true, o != nil && last > 0 && (!s.serves(o) || ballot.Round < s.roundOf(o) || last <= o.decided)
}

// answered makes room for more offers, once one of the stream's own ballots is on its way to the ledger.
func (s *stream) answered(ballot *ferryv1.Ballot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from, last, now := callerOf(ballot.Pair), lastIndex(ballot), time.Now()
	if s.desk != nil && s.desk.finishes(ballot) {
		s.desk.finish(from, now)
	} else if s.desk != nil {
		h, index := s.desk.find(ballot)
		if s.crew != nil && last > 0 && !ballot.Dropped {
			s.noteVote(h, now)
			delete(s.crew.awaited, s.crew.name)
		}
		if h != nil && ballot.Dropped {
			s.desk.ration.fails(h, now)
			s.desk.remove(h, now)
		} else if h != nil {
			s.desk.noteBegun(h, now)
			s.desk.answer(h, index, now)
		}
	}
	if o := s.pairs[from]; o != nil {
		if o.voting = o.voting || last > 0; ballot.Round == s.shiftOf(o).Round(o.round) {
			s.window.answer(o.answer(last, now), now)
		}
		s.review(o)
	}
	s.postPasses()
	wake.Raise(s.wake)
}

// post submits operations of the stream's own, and does not wait for them.
func (s *stream) post(ops ...txn.Op) { s.postThen(ops, func(uint64) {}) }

// postThen also tells ran of the block that has run the last of them.
func (s *stream) postThen(ops []txn.Op, ran func(height uint64)) {
	if len(ops) == 0 {
		return
	}
	go func() {
		for {
			res, failure := s.cast(context.WithoutCancel(s.request), ops, func() {})
			if failure == nil {
				ran(res.Height)
				return
			}
			if failure.GetCause() != ferryv1.Cause_CAUSE_GATEWAY_FULL || !wake.Sleep(s.request, s.limits.Interval) {
				s.lost(failure)
				return
			}
		}
	}()
}

// lost ends the stream if operations have failed that its worker will not repeat. The next stream offers all again.
func (s *stream) lost(failure *ferryv1.Failure) {
	if failure != nil {
		s.fail(cause.Error(cause.Unavailable("votes could not be submitted: " + failure.Message)))
	}
}
