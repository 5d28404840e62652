package adapter

import (
	"context"
	"fmt"
	"sync"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/internal/wire/kv"
)

const (
	// maxCachedBytes bounds what one state remembers. It forgets everything on reaching that.
	maxCachedBytes = 16 << 20
	// cacheEntryBytes is about what an entry costs beside its key and value.
	cacheEntryBytes = 64
)

// state is a chain's state as the host reads it. It asks the chain for each key once.
type state struct {
	ctx    context.Context
	fail   context.CancelCauseFunc
	remote chain.State

	mu          sync.Mutex
	cached      map[string][]byte
	cachedBytes int
}

// Get implements kv.Reader. A failure ends the follower, and the request that met it gets Unavailable.
func (s *state) Get(key []byte) []byte {
	s.mu.Lock()
	value, known := s.cached[string(key)]
	s.mu.Unlock()
	if known {
		return value
	}
	ctx, cancel := context.WithTimeout(s.ctx, requestLimit)
	defer cancel()
	value, err := s.remote.Get(ctx, key)
	if err != nil {
		s.fail(kv.Failure{Err: err})
		panic(kv.Failure{Err: err})
	}
	if len(value) == 0 {
		value = nil // The broker stores no empty value, and takes only nil for an absent one.
	}
	s.remember(key, value)
	return value
}

func (s *state) remember(key, value []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cached == nil || s.cachedBytes > maxCachedBytes {
		s.cached, s.cachedBytes = map[string][]byte{}, 0
	}
	s.cached[string(key)] = value
	s.cachedBytes += len(key) + len(value) + cacheEntryBytes
}

// Release implements host.State. A chain's state holds nothing that must be given back.
func (*state) Release() {}

// blocks is a chain's history as the host reads it.
type blocks struct {
	ctx   context.Context
	chain chain.Chain
}

// Block implements history.Local.
func (b blocks) Block(height uint64) (*chain.Block, error) {
	ctx, cancel := context.WithTimeout(b.ctx, requestLimit)
	defer cancel()
	block, err := b.chain.Block(ctx, height)
	switch {
	case err != nil:
		return nil, fmt.Errorf("read block %d from the chain: %w", height, err)
	case block.GetHeight() != height || len(block.GetAttestation()) == 0:
		return nil, fmt.Errorf("asked for block %d, the chain gave block %d or no attestation", height,
			block.GetHeight())
	}
	return block, nil
}

// Cover implements history.Local. The chain decides for itself what it keeps.
func (blocks) Cover(uint64) (uint64, error) { return 0, nil }

// Forget implements history.Local.
func (blocks) Forget(uint64) error { return nil }
