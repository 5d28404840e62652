package console

import (
	"context"
	"sync"
	"time"

	"tidewater.example/ferry/internal/ops/inspect"
)

const (
	// refresh is the least time between two readings of the network.
	refresh = 2 * time.Second
	// rateReadings is how many readings a rate spans: several blocks of the slowest ledger.
	rateReadings = 5
	// forgetAfter is the pause after which old readings say nothing about progress since.
	forgetAfter = 30 * time.Second
)

// watcher reads the network when a page asks, and gives each reading to all who wait.
type watcher struct {
	source *Source
	wanted chan struct{}

	mu   sync.Mutex
	next *reading
}

type reading struct {
	done chan struct{}
	*overview
}

func newWatcher(source *Source) *watcher {
	return &watcher{source: source, wanted: make(chan struct{}, 1), next: &reading{done: make(chan struct{})}}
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
		unfollowed := w.source.update()
		inspector := w.source.inspector
		if len(recent) == 0 || time.Since(recent[len(recent)-1].Taken) > forgetAfter {
			doctor, recent = inspect.NewDoctor(inspector.Network()), nil
		}
		doctor.Follow(inspector.Network())
		now := inspector.Snapshot(ctx)
		recent = append(recent[max(0, len(recent)-rateReadings):], now)

		w.mu.Lock()
		finished := w.next
		w.next = &reading{done: make(chan struct{})}
		w.mu.Unlock()
		finished.overview = summarize(recent[0], now, doctor.Observe(now))
		if unfollowed != nil {
			finished.Unfollowed = unfollowed.Error()
		}
		close(finished.done)

		select {
		case <-rested:
		case <-ctx.Done():
			return
		}
	}
}
