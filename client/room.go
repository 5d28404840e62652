package client

import (
	"container/list"
	"context"
	"strings"
	"sync"
)

const (
	// roomBytes bounds the unanswered calls of a client. One destination ledger may have half, and one pair
	// a quarter: about 170,000 calls of 100 bytes, or a second or two at a gateway's full rate.
	roomBytes = 256 << 20
	// reserveBytes is what a pair may hold however many others are stuck.
	reserveBytes = 32 << 10
)

// room bounds the calls that a client holds, in such a way that stuck pairs block only themselves (P5).
// A ledger may hold no more than is free, and a pair no more than its ledger may still take.
type room struct {
	mu      sync.Mutex
	held    int
	ledgers map[string]*int
	pairs   map[pairName]*share
}

// share is one pair's part of the room. It exists while the pair holds a call, and a pair that holds
// none never waits. So whoever waits is let in by an answer on its own pair.
type share struct {
	pair pairName
	held int
	// ledger is what all pairs to the same ledger hold.
	ledger *int
	// waiting holds a *waiter for each call that has no room yet, oldest first.
	waiting list.List
}

type waiter struct {
	size int
	// admitted is closed once the room is taken on the waiter's behalf.
	admitted chan struct{}
}

func newRoom() *room { return &room{ledgers: map[string]*int{}, pairs: map[pairName]*share{}} }

func (p pairName) ledger() string {
	ledger, _, _ := strings.Cut(p.to, "/")
	return ledger
}

// take waits for room on a pair. Unless it fails, the caller owes a giveBack.
func (r *room) take(ctx context.Context, pair pairName, size int) (*share, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.shareOf(pair)
	if s.waiting.Len() == 0 && r.fits(s, size) {
		r.charge(s, size)
		return s, nil
	}
	w := &waiter{size, make(chan struct{})}
	place := s.waiting.PushBack(w)
	r.mu.Unlock()
	select {
	case <-w.admitted:
	case <-ctx.Done():
	}
	r.mu.Lock()
	select {
	case <-w.admitted:
		return s, nil
	default:
		s.waiting.Remove(place)
		r.admit(s)
		return nil, ctx.Err()
	}
}

func (r *room) giveBack(s *share, size int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.charge(s, -size)
	r.admit(s)
	if s.held == 0 {
		delete(r.pairs, s.pair)
	}
	if *s.ledger == 0 {
		delete(r.ledgers, s.pair.ledger())
	}
}

func (r *room) shareOf(pair pairName) *share {
	s := r.pairs[pair]
	if s == nil {
		if r.ledgers[pair.ledger()] == nil {
			r.ledgers[pair.ledger()] = new(int)
		}
		s = &share{pair: pair, ledger: r.ledgers[pair.ledger()]}
		r.pairs[pair] = s
	}
	return s
}

func (r *room) fits(s *share, size int) bool {
	free := roomBytes - r.held - size
	// Each byte that the ledger takes is also one less that is free.
	leftToLedger := (free - *s.ledger - size) / 2
	return s.held < reserveBytes || s.held+size <= leftToLedger
}

func (r *room) charge(s *share, size int) {
	r.held += size
	*s.ledger += size
	s.held += size
}

// admit lets in the pair's waiting calls that fit.
func (r *room) admit(s *share) {
	for first := s.waiting.Front(); first != nil && r.fits(s, first.Value.(*waiter).size); first = s.waiting.Front() {
		w := s.waiting.Remove(first).(*waiter)
		r.charge(s, w.size)
		close(w.admitted)
	}
}
