package await

import (
	"context"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

const (
	// lingerFor is how long a service's early verdicts are followed after their last reader has gone.
	lingerFor = time.Minute
	// verdictsBehind is how many deliveries a stream may be behind. It misses the rest.
	verdictsBehind = 16
)

// Verdicts brings early verdicts to those who want them. It follows a service's only while some do, or lately did.
type Verdicts struct {
	// Follow passes on a service's until its context ends.
	Follow func(ctx context.Context, service string, handle func([]*ferryv1.CallStatus))

	mu        sync.Mutex
	byService map[string]*audience
}

// An audience has a service's readers: by the key that they wait for, or under "" if they want all.
type audience struct {
	readers map[string]map[chan []*ferryv1.CallStatus]bool
	idle    *time.Timer
}

// Watch returns the verdicts on a service's calls under a key, or on all of them if that is empty. The caller must call
// stop. life must outlast every caller.
func (v *Verdicts) Watch(life context.Context, service, key string) (_ <-chan []*ferryv1.CallStatus, stop func()) {
	reader := make(chan []*ferryv1.CallStatus, 1)
	if key == "" {
		reader = make(chan []*ferryv1.CallStatus, verdictsBehind)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	a := v.audienceOf(life, service)
	if a.readers[key] == nil {
		a.readers[key] = map[chan []*ferryv1.CallStatus]bool{}
	}
	a.readers[key][reader] = true
	return reader, func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		if delete(a.readers[key], reader); len(a.readers[key]) == 0 {
			delete(a.readers, key)
		}
		if len(a.readers) == 0 {
			a.idle.Reset(lingerFor)
		}
	}
}

func (v *Verdicts) audienceOf(life context.Context, service string) *audience {
	if a := v.byService[service]; a != nil {
		return a
	}
	ctx, cancel := context.WithCancel(life)
	a := &audience{readers: map[string]map[chan []*ferryv1.CallStatus]bool{}}
	a.idle = time.AfterFunc(lingerFor, func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		if len(a.readers) == 0 && v.byService[service] == a {
			delete(v.byService, service)
			cancel()
		}
	})
	if v.byService == nil {
		v.byService = map[string]*audience{}
	}
	v.byService[service] = a
	go v.Follow(ctx, service, func(verdicts []*ferryv1.CallStatus) {
		v.mu.Lock()
		defer v.mu.Unlock()
		a.tell("", verdicts)
		for _, verdict := range verdicts {
			if a.readers[verdict.Key] != nil {
				a.tell(verdict.Key, []*ferryv1.CallStatus{verdict})
			}
		}
	})
	return a
}

func (a *audience) tell(key string, verdicts []*ferryv1.CallStatus) {
	for reader := range a.readers[key] {
		select {
		case reader <- verdicts:
		default:
		}
	}
}
