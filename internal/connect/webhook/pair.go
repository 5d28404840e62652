package webhook

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// A pair is behind once it has had requests to deliver for longer than lag. It then takes an offer only after so
	// many deliveries, which is more than a call can bring, and looks for those after each behindPause.
	lag, behindPause   = time.Second, 20 * time.Millisecond
	deliveriesPerOffer = 3
)

type pair struct {
	// posting has a value during a request, so the HTTP service has one at a time from each pair.
	posting chan struct{}
	// offered has the undecided indexes that this copy has offered, in order. It belongs to whoever is posting.
	offered []uint64
	// tries has what became of the last request of each kind, even if its call had ended. It belongs to the same.
	tries map[string]*connect.Setback
	// decided is the last index whose verdict has come.
	decided atomic.Uint64
	// owedSince is when the oldest request in the spool was made, or nil.
	owedSince atomic.Pointer[time.Time]
	delivered atomic.Uint64
	order     order
}

func (k *connector) pair(name string) *pair {
	p, found := k.pairs.Load(name)
	if !found {
		p, _ = k.pairs.LoadOrStore(name, &pair{posting: make(chan struct{}, 1), tries: map[string]*connect.Setback{}})
	}
	return p.(*pair)
}

// admit notes an offer, or else says why the service must not see it. A gateway passes over calls that are about to
// expire, and offers them after all if its passes are lost.
func (p *pair) admit(index uint64) (objection string) {
	decided := p.decided.Load()
	open, _ := slices.BinarySearch(p.offered, decided+1)
	p.offered = p.offered[open:]
	switch place, repeated := slices.BinarySearch(p.offered, index); {
	case index <= decided:
		return "the call is already decided"
	case place == len(p.offered):
		p.offered = append(p.offered, index)
	case !repeated:
		return "a later call is already reserved"
	}
	return ""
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
			deliver := func() error {
				err := k.endpoint.post(k.ctx, m, nil)
				p.order.failing.Store(err != nil)
				return err
			}
			if !k.insist(k.ctx, s, p, deliver) {
				break
			}
			p.delivered.Add(1)
		}
		if delivered > 0 {
			err = k.withRoom("delivering for "+name, func() error { return k.spool.drop(name, delivered) })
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
func (k *connector) vote(ctx context.Context, run *ferryv1.Run, s *connect.Setback) ([]client.Vote, error) {
	p, offer := k.pair(s.Pair), run.Offers[0]
	if offer.Deal != nil && !k.Deals {
		return []client.Vote{{Refuse: true, Result: []byte("the service takes no part in deals")}}, nil
	}
	if !k.awaitReplay(ctx) {
		return nil, ctx.Err()
	}
	for enough := p.delivered.Load() + deliveriesPerOffer; p.delivered.Load() < enough; {
		if since := p.owedSince.Load(); since == nil || time.Since(*since) <= lag {
			break
		}
		if s.Held.Store(true); !wake.Sleep(ctx, behindPause) {
			return nil, ctx.Err()
		}
	}
	if err := k.awaitOrder(ctx, p, run, s); err != nil {
		return nil, err
	}
	var vote client.Vote
	voted := k.insist(ctx, s, p, func() (err error) {
		if objection := p.admit(offer.Index); objection != "" {
			vote = client.Vote{Refuse: true, Result: []byte(objection)}
			return nil
		}
		m := k.offerMessage(run.Pair, offer)
		if vote, err = k.endpoint.ask(k.ctx, m, offer); err == nil {
			vote, err = k.endpoint.ensureRoom(k.ctx, m, vote)
		}
		return err
	})
	if !voted {
		return nil, ctx.Err()
	}
	p.order.settled = max(p.order.settled, offer.Index)
	return []client.Vote{vote}, nil
}
