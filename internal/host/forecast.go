package host

import (
	"context"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host/mempool"
)

// A forecast says when a route's segments are planned to be final. A delivery that comes a millisecond after
// a cut loses a whole block, so a destination that was told of it holds the cut for that millisecond.
//
// Forecasts travel as durations, and no clocks are compared. Each therefore looks later than it is by its
// time on the way.
type forecast struct {
	peer    string
	segment uint64
	final   time.Time
}

// Forecaster is all that a host offers only to an engine that knows when its blocks will be final, and can
// put off a cut. No real ledger does, and nothing else depends on it.
type Forecaster struct{ host *Host }

// Forecaster returns the host's.
func (h *Host) Forecaster() Forecaster { return Forecaster{h} }

// Tell tells each route's carriers when a prepared block is planned to be final.
func (f Forecaster) Tell(p *Publication, final time.Time) { f.host.feed.forecast(p.pushes, final) }

func (f *feed) forecast(pushes []push, final time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var told []*outbox
	for i, p := range pushes {
		peer := p.bare.GetPeer()
		if i+1 < len(pushes) && pushes[i+1].bare.GetPeer() == peer {
			continue
		}
		for _, w := range f.watchers[peer] {
			if w.deliveries {
				w.outbox.addForecast(forecast{peer, p.bare.GetSegment(), final})
				told = append(told, w.outbox)
			}
		}
	}
	for _, box := range told {
		box.wake()
	}
}

func tellForecasts(forecasts []forecast) (told []*ledgerv1.Forecast) {
	for _, f := range forecasts {
		told = append(told,
			&ledgerv1.Forecast{Peer: f.peer, Segment: f.segment, FinalInUs: time.Until(f.final).Microseconds()})
	}
	return told
}

// expect notes the forecasts that a relay passed on.
func (c *carry) expect(forecasts []*ledgerv1.Forecast) error {
	if err := checkCount("forecasts", len(forecasts), maxRequestTransactions); err != nil || len(forecasts) == 0 {
		return err
	}
	now := time.Now()
	c.intake.with(func(pool *mempool.Pool) {
		for _, f := range forecasts {
			if route, registered := pool.Route(f.GetPeer()); registered {
				c.intake.expected[route.Peer] = forecast{
					route.Peer, f.GetSegment(), now.Add(time.Duration(f.GetFinalInUs()) * time.Microsecond),
				}
			}
		}
	})
	return nil
}

// Await holds a block that is planned for cut until the mempool has the deliveries that were forecast
// to be final by then, and never past cut + limit. It reports whether it waited. It receives from Arrived.
func (f Forecaster) Await(ctx context.Context, cut time.Time, limit time.Duration) (waited bool) {
	h := f.host
	// The later bound allows for a forecast's own time on the way.
	from, to := cut.Add(-limit), cut.Add(limit/4)
	ctx, cancel := context.WithDeadline(ctx, cut.Add(limit))
	defer cancel()
	for ; ctx.Err() == nil && h.intake.lacks(from, to); waited = true {
		select {
		case <-ctx.Done():
		case <-h.intake.arrived:
		}
	}
	return waited
}

// lacks reports whether the mempool could still take a delivery that was to be final between two times.
func (in *intake) lacks(from, to time.Time) (lacking bool) {
	in.with(func(pool *mempool.Pool) {
		for peer, f := range in.expected {
			route, registered := pool.Route(peer)
			if !registered || route.Pending.Segment >= f.segment || f.final.Before(from) {
				delete(in.expected, peer)
			} else if !f.final.After(to) && !route.Frozen && !route.Full {
				lacking = true
			}
		}
	})
	return lacking
}
