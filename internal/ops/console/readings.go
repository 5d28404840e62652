package console

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"sync"
	"time"
)

const (
	// refresh is the least time between the starts of two readings of one thing.
	refresh = 2 * time.Second
	// staleAfter is the age at which a reading is dropped, if no page has asked for the next.
	staleAfter = 5 * time.Second
)

// readings answers each request at once, and reads the ledgers in the background. A browser's tabs share six
// connections to a server, so requests that waited for a silent ledger would starve the rest.
// See journal/operators-view.md.
type readings struct {
	life    context.Context
	limit   int
	running sync.WaitGroup

	mu     sync.Mutex
	byName map[string]*reading
}

type reading struct {
	began, ended time.Time
	underWay     bool
	// encoded is nil until the first has ended.
	encoded []byte
}

func newReadings(life context.Context, limit int) *readings {
	return &readings{life: life, limit: limit, byName: map[string]*reading{}}
}

// answer gives the latest reading of a name, or no content if there is none yet.
func (r *readings) answer(w http.ResponseWriter, name string, read func() any) {
	switch encoded, hasRoom := r.latest(name, read); {
	case !hasRoom:
		http.Error(w, "Other searches are running. Try again in a moment.", http.StatusTooManyRequests)
	case encoded == nil:
		w.WriteHeader(http.StatusNoContent)
	default:
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(encoded) // it fails only if the page has gone
	}
}

// latest also begins the next reading, if that is due.
func (r *readings) latest(name string, read func() any) (encoded []byte, hasRoom bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.byName, func(_ string, old *reading) bool {
		return !old.underWay && time.Since(old.ended) > staleAfter
	})
	if r.byName[name] == nil {
		if len(r.byName) == r.limit {
			return nil, false
		}
		r.byName[name] = new(reading)
	}
	last := r.byName[name]
	if !last.underWay && time.Since(last.began) >= refresh && r.life.Err() == nil {
		last.underWay, last.began = true, time.Now()
		r.running.Go(func() {
			encoded, _ := json.Marshal(read()) // plain values always encode
			r.mu.Lock()
			defer r.mu.Unlock()
			last.underWay, last.ended, last.encoded = false, time.Now(), encoded
		})
	}
	return last.encoded, true
}

// wait returns once no reading is under way. Life must have ended, so that none begins after the lock is taken.
func (r *readings) wait() {
	r.mu.Lock()
	clear(r.byName)
	r.mu.Unlock()
	r.running.Wait()
}
