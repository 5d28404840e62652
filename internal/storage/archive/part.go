package archive

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/codec"
)

const (
	// partBytes bounds a part of several blocks, all of which is fetched to read one.
	partBytes = 1 << 20
	// mostObjectBytes is the most that is read of an object, since any node can write it. Only a manifest, or a part
	// of one heavy block, is larger, up to what nodes can copy from each other.
	mostObjectBytes, mostHeavyBytes = 32 << 20, 513 << 20
	// mostKeysBytes holds a manifest's head, and its key for thousands of nodes.
	mostKeysBytes = 1 << 20
)

// heavyTurns has a channel for each object.store. It is held to read more than mostObjectBytes, so that planted objects
// cannot fill the memory, and a store that is slow with one holds up no other.
var heavyTurns sync.Map

// part is one object of consecutive blocks.
type part struct {
	object
	first, last uint64
}

// opened is a part's blocks, still encoded.
type opened struct {
	part
	blocks [][]byte
}

// partCache holds the small parts that were last read under one key, each in the slot that its heights pick.
type partCache [3]partSlot

type partSlot struct {
	last atomic.Pointer[opened]
	// fetching, if set, is closed when a fetch for the slot ends.
	fetching atomic.Pointer[chan struct{}]
}

// get waits for one fetch that is under way, which is usually of the same part.
func (s *partSlot) get(ctx context.Context, p part, fetch func() (*opened, error)) (*opened, error) {
	if p.first == p.last {
		return fetch()
	}
	has := func(read *opened) bool { return read != nil && read.part == p }
	if read := s.last.Load(); has(read) {
		return read, nil
	}
	if done := make(chan struct{}); s.fetching.CompareAndSwap(nil, &done) {
		defer close(done)
		defer s.fetching.Store(nil)
	} else if other := s.fetching.Load(); other != nil {
		select {
		case <-*other:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	if read := s.last.Load(); has(read) {
		return read, nil
	}
	read, err := fetch()
	if err == nil {
		s.last.Store(read)
	}
	return read, err
}

// block reads one of a part's blocks. The part is fetched only if the cache lacks it, and then shown to any accept.
func (c *partCache) block(
	ctx context.Context, from *Archive, p part, key []byte, height uint64, accept func(sealed []byte) bool,
) (*ledgerv1.Block, error) {
	read, err := c[p.first%uint64(len(c))].get(ctx, p, func() (*opened, error) {
		return from.openPart(ctx, p, key, accept)
	})
	if err != nil {
		return nil, objectError(p.name, err)
	}
	encoded, block := read.blocks[height-p.first], new(ledgerv1.Block)
	if len(encoded) == 0 {
		return nil, objectError(p.name, ErrHole)
	} else if proto.Unmarshal(encoded, block) != nil || block.GetHeight() != height {
		return nil, objectError(p.name, ErrDamaged)
	}
	return block, nil
}

// getHeavy is get, for a limit that may be over mostObjectBytes.
func getHeavy(ctx context.Context, from bucket, o object, mostBytes int64) ([]byte, error) {
	content, err := get(ctx, from, o, mostObjectBytes)
	if err != nil || len(content) < mostObjectBytes || mostBytes == mostObjectBytes {
		return content, err
	}
	return getInTurn(ctx, from, o, mostBytes)
}

// getManifest reads past mostObjectBytes only as far as the manifest's head says that it goes.
func getManifest(ctx context.Context, from bucket, o object) ([]byte, error) {
	content, err := get(ctx, from, o, mostObjectBytes)
	if err != nil || len(content) < mostObjectBytes {
		return content, err
	}
	r := codec.NewReader(content)
	readWriter(&r)
	if stated := r.UpTo(mostHeavyBytes) + mostKeysBytes; r.Err() == nil && stated > mostObjectBytes {
		return getInTurn(ctx, from, o, int64(stated))
	}
	return content, nil
}

func getInTurn(ctx context.Context, from bucket, o object, mostBytes int64) ([]byte, error) {
	turn, _ := heavyTurns.LoadOrStore(o.store, make(chan struct{}, 1))
	heavyTurn := turn.(chan struct{})
	select {
	case heavyTurn <- struct{}{}:
		defer func() { <-heavyTurn }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	return get(ctx, from, o, mostBytes)
}

func (a *Archive) openPart(ctx context.Context, p part, key []byte, accept func([]byte) bool) (*opened, error) {
	mostBytes := int64(mostObjectBytes)
	if p.first == p.last {
		mostBytes = mostHeavyBytes
	}
	sealed, err := getHeavy(ctx, a.bucket, p.object, mostBytes)
	if err != nil {
		return nil, err
	} else if accept != nil && !accept(sealed) {
		return nil, ErrDamaged
	}
	content, err := unseal(key, a.place(p.first), sealed)
	if err != nil {
		return nil, err
	}
	read, r := &opened{part: p}, codec.NewReader(content)
	for height := p.first; height <= p.last && r.Err() == nil; height++ {
		read.blocks = append(read.blocks, r.Bytes())
	}
	if r.Done() != nil {
		return nil, ErrDamaged
	}
	return read, nil
}
