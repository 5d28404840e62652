package adapter

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/internal/wire/kv"
)

const (
	// maxCachedBytes bounds what one state remembers. It forgets everything on reaching that.
	maxCachedBytes = 16 << 20
	// cacheEntryBytes is about what an entry costs beside its key and value.
	cacheEntryBytes = 64
	// maxPrefetchedKeyBytes fits a key with three names, and keeps a client's false ones from swelling a request.
	maxPrefetchedKeyBytes = 256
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

// Get implements kv.Reader.
func (s *state) Get(key []byte) []byte {
	if value, known := s.recall(key); known {
		return value
	}
	return s.fetch([][]byte{key}, func(ctx context.Context) ([][]byte, error) {
		value, err := s.remote.Get(ctx, key)
		return [][]byte{value}, err
	})[0]
}

// Prefetch implements kv.Prefetcher, with one request at most.
func (s *state) Prefetch(keys iter.Seq[[]byte]) {
	bulk, able := s.remote.(chain.BulkState)
	if !able {
		return
	}
	var lacking [][]byte
	for key := range keys {
		if _, known := s.recall(key); !known && len(key) <= maxPrefetchedKeyBytes {
			lacking = append(lacking, slices.Clone(key))
		}
	}
	if len(lacking) > 0 {
		s.fetch(lacking, func(ctx context.Context) ([][]byte, error) { return bulk.GetMany(ctx, lacking) })
	}
}

func (s *state) recall(key []byte) (value []byte, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	value, known = s.cached[string(key)]
	return value, known
}

// fetch remembers the values of the first keys. A failure ends the follower, and the request that met it gets
// Unavailable.
func (s *state) fetch(keys [][]byte, ask func(context.Context) ([][]byte, error)) [][]byte {
	ctx, cancel := context.WithTimeout(s.ctx, requestLimit)
	defer cancel()
	values, err := ask(ctx)
	if err != nil {
		s.fail(kv.Failure{Err: err})
		panic(kv.Failure{Err: err})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cached == nil || s.cachedBytes > maxCachedBytes {
		s.cached, s.cachedBytes = map[string][]byte{}, 0
	}
	for i := range min(len(keys), len(values)) {
		if len(values[i]) == 0 {
			values[i] = nil // The broker stores no empty value, and takes only nil for an absent one.
		}
		s.cached[string(keys[i])] = values[i]
		s.cachedBytes += len(keys[i]) + len(values[i]) + cacheEntryBytes
	}
	return values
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
