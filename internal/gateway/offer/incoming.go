package offer

import (
	"cmp"
	"context"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

// A stream keeps at most so many incoming calls of a pair, and so many bytes in all. The rest wait for their block.
const (
	maxIncomingCalls = 4 * txn.EarlyCalls
	maxIncomingBytes = 16 << 20
	incomingOverhead = 256
)

// incoming has the calls that the ledger's nodes have verified, and that are in no block yet.
type incoming struct {
	pairs map[caller]*incomingCalls
	bytes int
}

type incomingCalls struct {
	// calls are in index order, and the last of them came at heardAt.
	calls   []*ferryv1.WaitingCall
	heardAt time.Time
}

func (in *incoming) add(from caller, call *ferryv1.WaitingCall, now time.Time) {
	if in.pairs == nil {
		in.pairs = map[caller]*incomingCalls{}
	}
	pair := cmp.Or(in.pairs[from], new(incomingCalls))
	at, known := slices.BinarySearchFunc(pair.calls, call.Index,
		func(c *ferryv1.WaitingCall, index uint64) int { return cmp.Compare(c.Index, index) })
	if known || len(pair.calls) == maxIncomingCalls || in.bytes >= maxIncomingBytes {
		return
	}
	pair.calls, pair.heardAt = slices.Insert(pair.calls, at, call), now
	in.pairs[from], in.bytes = pair, in.bytes+len(call.Payload)+incomingOverhead
}

// after forgets a pair's calls up to an index, and returns the rest.
func (in *incoming) after(from caller, index uint64) []*ferryv1.WaitingCall {
	pair := in.pairs[from]
	if pair == nil {
		return nil
	}
	for ; len(pair.calls) > 0 && pair.calls[0].Index <= index; pair.calls = pair.calls[1:] {
		in.bytes -= len(pair.calls[0].Payload) + incomingOverhead
	}
	if len(pair.calls) == 0 {
		delete(in.pairs, from)
	}
	return pair.calls
}

// expire forgets the pairs of which nothing has been heard since a time.
func (in *incoming) expire(since time.Time) {
	for from, pair := range in.pairs {
		if pair.heardAt.Before(since) {
			in.after(from, pair.calls[len(pair.calls)-1].Index)
		}
	}
}

// listen takes in the service's incoming calls until ctx ends.
func (s *stream) listen(ctx context.Context) error {
	s.gateway.Incoming(ctx, s.service, s.noteIncoming)
	return ctx.Err()
}

func (s *stream) noteIncoming(calls []*ledgerv1.IncomingCall) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shift.bidding() {
		return // An early ballot is no bid.
	}
	now := time.Now()
	for _, call := range calls {
		from := callerOf(call.Pair)
		late := s.idle[from] != nil && call.Call.Index <= s.idle[from].decided
		if late || !s.servesCaller(from, from.lot()) {
			continue
		}
		s.incoming.add(from, call.Call, now)
		if s.pairs[from] != nil {
			s.review(s.pairs[from])
			continue
		}
		// Only a read tells where the pair stands.
		o := s.pair(from, 0, 0, 0)
		o.queued, o.unknown = true, true
		s.rota.push(o)
	}
	wake.Raise(s.wake)
}
