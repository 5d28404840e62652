package host

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	"tidewater.example/ferry/broker"
)

const (
	// leastUnanswered is less than any reader's patience, and mostUnanswered is how many pairs are listed for a peer.
	leastUnanswered = 3 * time.Second
	mostUnanswered  = 5
	// searchShare keeps the search for such pairs, which reads them all, to so small a part of one core.
	searchShare = 50
)

type tallyService struct{ *Host }

// lastSearch is what the last search for unanswered pairs found, which stands until the next is due.
type lastSearch struct {
	mu    sync.Mutex
	due   time.Time
	found []*tallyv1.Unanswered

	// The search for long calls bounds its own reads, so it has no rest.
	longMu sync.Mutex
	long   broker.LongWatch
}

// ageMs is how long ago the block was cut. A ledger that rests makes none, so what waits grows old by the node's clock.
func (p *Publication) ageMs() int64 {
	return max(0, time.Now().UnixMilli()-p.block.GetCutUnixUs()/1000)
}

func (s tallyService) Recent(ctx context.Context, _ *tallyv1.RecentRequest) (*tallyv1.RecentResponse, error) {
	if err := s.Authorize(ctx, Member|Reader); err != nil {
		return nil, err
	}
	return read(service(s), func(r reading) (*tallyv1.RecentResponse, error) {
		recent := s.tally.Recent(time.Now())
		recent.Unanswered, recent.LongRoutes = s.unanswered(r.Publication), s.longRoutes(r)
		return recent, nil
	})
}

func (h *Host) unanswered(p *Publication) []*tallyv1.Unanswered {
	last := &h.lastSearch
	last.mu.Lock()
	defer last.mu.Unlock()
	began := time.Now()
	if began.Before(last.due) {
		return last.found
	}
	nowMs := p.block.GetTimeUnixMs() + p.ageMs()
	var found []*tallyv1.Unanswered
	for after, more := uint64(0), true; more; more = after != 0 {
		var page []*tallyv1.Unanswered
		page, after = h.reading(p).Unanswered(after, nowMs, leastUnanswered.Milliseconds())
		found = append(found, page...)
	}
	slices.SortStableFunc(found, func(a, b *tallyv1.Unanswered) int { return cmp.Compare(b.WaitedMs, a.WaitedMs) })
	listed := map[string]int{}
	last.found = slices.Clone(slices.DeleteFunc(found, func(pair *tallyv1.Unanswered) bool {
		listed[pair.Peer]++
		return listed[pair.Peer] > mostUnanswered
	}))
	last.due = began.Add(searchShare * time.Since(began))
	return last.found
}

func (h *Host) longRoutes(r reading) []*tallyv1.LongRoute {
	h.lastSearch.longMu.Lock()
	defer h.lastSearch.longMu.Unlock()
	return h.lastSearch.long.Look(r.View, r.ClockMs(r.block.GetTimeUnixMs())+r.ageMs())
}

func (h *Host) count(p *Publication) { h.tally.Add(p.block, time.Now(), p.roles.services) }

func (c collector) collectCalls(out chan<- prometheus.Metric) {
	for _, metric := range c.tally.Metrics(c.config.Ledger) {
		out <- metric
	}
}
