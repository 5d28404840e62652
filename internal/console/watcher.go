package console

import (
	"context"
	"sync"
	"time"

	"tidewater.example/ferry/internal/inspect"
	"tidewater.example/ferry/internal/netfile"
)

const (
	// refresh is the least time between two readings of the network.
	refresh = 2 * time.Second
	// rateReadings is how many readings a rate spans: several blocks of the slowest ledger.
	rateReadings = 5
	// forgetAfter is the pause after which old readings say nothing about progress since.
	forgetAfter = 30 * time.Second
	// maxRows bounds each list on the page.
	maxRows = 200
)

// overview is all that the page draws.
type overview struct {
	Network string           `json:"network"`
	Taken   time.Time        `json:"taken"`
	Ledgers []inspect.Ledger `json:"ledgers"`
	Routes  []cell           `json:"routes"`
	Relays  []string         `json:"relays"`
	// Findings and Held are the first maxRows; Problems counts all findings.
	Findings []inspect.Finding `json:"findings"`
	Problems int               `json:"problems"`
	Held     []inspect.PairEnd `json:"held"`
}

// cell is one route on the map.
type cell struct {
	From string `json:"from"`
	To   string `json:"to"`
	// Rate is calls a second, Lag final segments that no relay has delivered, and Open unsettled calls.
	Rate    float32      `json:"rate"`
	Lag     uint64       `json:"lag"`
	Open    uint64       `json:"open"`
	Carrier string       `json:"carrier,omitempty"`
	Problem inspect.Kind `json:"problem,omitempty"`
}

// watcher reads the network when a page asks, and gives each reading to all who wait.
type watcher struct {
	network   *netfile.Network
	inspector *inspect.Inspector
	wanted    chan struct{}

	mu   sync.Mutex
	next *reading
}

type reading struct {
	done chan struct{}
	*overview
}

func newWatcher(network *netfile.Network, inspector *inspect.Inspector) *watcher {
	return &watcher{network: network, inspector: inspector, wanted: make(chan struct{}, 1), next: &reading{done: make(chan struct{})}}
}

// overview waits for the next reading. It returns nil if ctx ends first.
func (w *watcher) overview(ctx context.Context) *overview {
	w.mu.Lock()
	next := w.next
	w.mu.Unlock()
	select {
	case w.wanted <- struct{}{}:
	default:
	}
	select {
	case <-next.done:
		return next.overview
	case <-ctx.Done():
		return nil
	}
}

func (w *watcher) run(ctx context.Context) {
	var doctor *inspect.Doctor
	var recent []*inspect.Snapshot
	for {
		select {
		case <-w.wanted:
		case <-ctx.Done():
			return
		}
		rested := time.After(refresh)
		if len(recent) == 0 || time.Since(recent[len(recent)-1].Taken) > forgetAfter {
			doctor, recent = inspect.NewDoctor(w.network), nil
		}
		now := w.inspector.Snapshot(ctx)
		recent = append(recent[max(0, len(recent)-rateReadings):], now)

		w.mu.Lock()
		finished := w.next
		w.next = &reading{done: make(chan struct{})}
		w.mu.Unlock()
		finished.overview = w.summarize(recent[0], now, doctor.Observe(now).Findings)
		close(finished.done)

		select {
		case <-rested:
		case <-ctx.Done():
			return
		}
	}
}

func (w *watcher) summarize(before, now *inspect.Snapshot, findings []inspect.Finding) *overview {
	o := &overview{
		Network: now.Network, Taken: now.Taken, Ledgers: now.Ledgers, Routes: []cell{}, Relays: []string{},
		Findings: append([]inspect.Finding{}, findings[:min(len(findings), maxRows)]...), Problems: len(findings),
		Held: now.Held[:min(len(now.Held), maxRows)],
	}
	for _, relay := range w.network.Relays {
		o.Relays = append(o.Relays, relay.Name)
	}
	problems := map[[2]string]inspect.Kind{}
	for _, finding := range findings {
		if route := [2]string{finding.From, finding.To}; problems[route] == "" {
			problems[route] = finding.Kind
		}
	}
	for _, route := range now.Routes {
		c := cell{From: route.From, To: route.To, Lag: route.Lag(), Problem: problems[[2]string{route.From, route.To}]}
		old := before.Route(route.From, route.To)
		if end := route.Destination; end != nil {
			c.Carrier, c.Open = end.Carrier, end.Undecided
			if old.Destination != nil {
				c.Rate = rate(old.Destination.Decided, end.Decided, before.Ledger(route.To), now.Ledger(route.To))
			}
		}
		if end := route.Source; end != nil {
			c.Open = end.Saved - end.Settled
			if old.Source != nil {
				c.Rate = rate(old.Source.Saved, end.Saved, before.Ledger(route.From), now.Ledger(route.From))
			}
		}
		o.Routes = append(o.Routes, c)
	}
	return o
}

// rate divides by the ledger's own block time, so that it does not jump with the phase of a reading.
func rate(from, to uint64, before, now *inspect.Ledger) float32 {
	elapsed := now.Time.Sub(before.Time).Seconds()
	if elapsed <= 0 || to < from {
		return 0
	}
	return float32(float64(to-from) / elapsed)
}
