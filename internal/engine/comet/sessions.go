package comet

import (
	"context"
	"sync"

	"github.com/cometbft/cometbft/p2p"
)

// sessions runs one goroutine for each connected peer of a reactor.
type sessions[T any] struct {
	ctx     context.Context
	mu      sync.Mutex
	closed  bool
	byPeer  map[p2p.Peer]T
	running sync.WaitGroup
}

// start calls run until the peer or the node stops.
func (s *sessions[T]) start(peer p2p.Peer, state T, run func(context.Context)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return
	}
	if s.byPeer == nil {
		s.byPeer = map[p2p.Peer]T{}
	}
	s.byPeer[peer] = state
	ctx, cancel := context.WithCancel(s.ctx)
	s.running.Go(func() { run(ctx) })
	s.running.Go(func() {
		defer cancel()
		select {
		case <-peer.Quit():
		case <-ctx.Done():
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.byPeer, peer)
	})
}

func (s *sessions[T]) each(visit func(T)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, state := range s.byPeer {
		visit(state)
	}
}

// wait returns when every session has ended. The context must be done.
func (s *sessions[T]) wait() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.running.Wait()
}

// signal is a level that one goroutine waits on.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
