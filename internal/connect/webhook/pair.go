package webhook

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
)

// A pair takes no offer while it has had requests to deliver for longer than lag, and looks again after behindPause.
const lag, behindPause = time.Second, 20 * time.Millisecond

type pair struct {
	// posting is held during a request, so the HTTP service has one at a time from each pair.
	posting sync.Mutex
	// decided is the last index whose verdict has come.
	decided atomic.Uint64
	// owedSince is when the oldest request in the spool was made, or nil.
	owedSince atomic.Pointer[time.Time]
}

func (k *connector) pair(name string) *pair {
	p, _ := k.pairs.LoadOrStore(name, new(pair))
	return p.(*pair)
}

// drain delivers a pair's verdicts or outcomes in order, however long that takes.
func (k *connector) drain(name string) {
	p, s := k.pair(name), &connect.Setback{Pair: name, Kind: "delivering", Retries: k.retries}
	defer p.owedSince.Store(nil)
	for k.ctx.Err() == nil {
		page, err := k.spool.read(name)
		delivered := 0
		for ; delivered < len(page); delivered++ {
			m := page[delivered]
			p.owedSince.Store(&m.made)
			if !k.insist(k.ctx, s, p, func() error { _, err := k.endpoint.post(k.ctx, m); return err }) {
				break
			}
		}
		if delivered > 0 {
			err = k.spool.drop(name, delivered)
		}
		if err != nil {
			k.end(err)
		}
		if len(page) == 0 {
			return
		}
	}
}

// vote answers one offer at a time, so that no vote waits for a later call that hangs.
func (k *connector) vote(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
	name, offer := connect.Incoming(run.Pair), run.Offers[0]
	p, s := k.pair(name), &connect.Setback{Pair: name, Kind: "voting", Retries: k.retries}
	for since := p.owedSince.Load(); since != nil && time.Since(*since) > lag; since = p.owedSince.Load() {
		if !connect.Sleep(ctx, behindPause) {
			return nil, ctx.Err()
		}
	}
	vote := client.Vote{Refuse: true, Result: []byte("the call is already decided")}
	voted := k.insist(ctx, s, p, func() error {
		if offer.Index <= p.decided.Load() {
			return nil
		}
		// The request goes on if the run becomes void. The call's verdict might otherwise overtake it.
		answer, err := k.endpoint.post(k.ctx, offerMessage(run.Pair, offer))
		if err == nil {
			vote, err = parseVote(offer, answer)
		}
		return err
	})
	if !voted {
		return nil, ctx.Err()
	}
	return []client.Vote{vote}, nil
}

// insist repeats a request until it succeeds or ctx ends, and reports which.
func (k *connector) insist(ctx context.Context, s *connect.Setback, p *pair, request func() error) bool {
	for ctx.Err() == nil {
		err := s.Try(ctx, func() error {
			p.posting.Lock()
			defer p.posting.Unlock()
			return request()
		})
		if err == nil {
			k.troubles.clear(s)
			return true
		}
		if ctx.Err() == nil {
			s.Note(k.Logger, err)
			k.troubles.note(s)
			s.Wait(ctx)
			connect.Sleep(ctx, time.Until(retryAt(err)))
		}
	}
	return false
}
