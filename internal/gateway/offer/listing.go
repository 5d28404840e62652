package offer

import (
	"context"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// heldPairs is the most waiting pairs that a stream lists at a time.
	heldPairs = 10_000
	// surveyBlocks spaces the surveys, for each of which a node reads every pair that is held.
	surveyBlocks = 16
)

// list finds the pairs that were waiting before the stream began.
func (s *stream) list(ctx context.Context) error {
	s.mu.Lock()
	due := s.relist
	s.relist = false
	s.mu.Unlock()
	if !due {
		return nil
	}
	limit, began := min(uint64(s.listStride), heldPairs), time.Now()
	res, failure := s.gateway.Held(ctx, s.height, &ledgerv1.HeldRequest{Service: s.service, Limit: uint32(limit)})
	if failure != nil {
		return cause.Error(failure)
	}
	// The rest come into view with a longer list, or as the worker clears these.
	cut := uint64(len(res.Pairs)) == limit
	longer := s.listStride.learn(uint64(len(res.Pairs)), time.Since(began)) && cut && limit < heldPairs
	s.takeListed(res)
	if cut && !longer && s.height >= s.surveyFrom {
		s.survey(ctx, limit)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unlisted = cut; longer {
		s.relist = true
		wake.Raise(s.wake)
	}
	return s.countRecords()
}

// survey lists the pairs of all services, since only that list takes the routes in turn. One peer may fill a service's
// own with pairs that no worker can clear. A survey that fails is made again like any other.
func (s *stream) survey(ctx context.Context, limit uint64) {
	if res, failure := s.gateway.Held(ctx, s.height, &ledgerv1.HeldRequest{Limit: uint32(limit)}); failure == nil {
		s.takeListed(res)
	}
	s.surveyFrom = max(s.height, s.feed.Height()) + surveyBlocks
}

func (s *stream) takeListed(res *ledgerv1.HeldResponse) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.height = res.Height
	for _, status := range res.Pairs {
		if status.Source || txn.AddressOf(status.Pair.GetTo()).Service != s.service {
			continue
		}
		o := s.pairs[callerOf(status.Pair)]
		if o == nil {
			// It is read even if another copy serves it, since the stream may be past the block that ended its calls.
			o = s.pair(callerOf(status.Pair), status.Inbound, status.Received, res.Height)
			o.queued, o.decidedAt = true, max(o.decidedAt, res.Height)
			s.rota.push(o)
		}
		if status.HandedOver {
			s.rota.advance(o)
		}
	}
	if s.crew != nil {
		s.callRoll(res.Height, time.Now())
	}
}
