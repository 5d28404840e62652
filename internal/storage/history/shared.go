package history

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

const (
	// A read takes twice its block's size, which is known only afterwards. So many may be at the node's disk at once,
	// and so many at the archive.
	nearReads, farReads = 4, 8
	// Blocks of largeBytes or more are kept for keptFor after the last use of any, up to keptBytes.
	largeBytes, keptBytes = 1 << 20, 128 << 20
	keptFor               = 2 * time.Second
	// A read of the archive outlasts its request, since the archive limits its silence. Its block is then kept for
	// unclaimedFor, so that one which takes longer than any request still reaches a later one.
	unclaimedFor = time.Minute
)

// Shared reads old blocks for clients, in memory that does not grow with their requests. Requests for one block share
// a read, and reads take turns. A caller must not change a block, nor keep it while it waits for a client.
type Shared struct {
	read      func(context.Context, uint64) (*ledgerv1.Block, error)
	near, far chan struct{}
	// life ends the downloads.
	life      context.Context
	end       context.CancelFunc
	downloads sync.WaitGroup

	mu      sync.Mutex
	reading map[place]*sharedRead
	// kept has the most recently used last.
	kept  []*sharedRead
	bytes int
	idle  *time.Timer
	// until is when idle fires.
	until time.Time
}

// A place is a block, and the turns in which it is read.
type place struct {
	height uint64
	turns  chan struct{}
}

type sharedRead struct {
	done  chan struct{}
	block *ledgerv1.Block
	bytes int
	err   error
	// abandoned says that the request which began it has ended.
	abandoned bool
}

// Share returns the Shared of a History's Block.
func Share(read func(context.Context, uint64) (*ledgerv1.Block, error)) *Shared {
	s := &Shared{
		read: read, near: make(chan struct{}, nearReads), far: make(chan struct{}, farReads),
		reading: map[place]*sharedRead{},
	}
	s.life, s.end = context.WithCancel(context.Background())
	s.idle = time.AfterFunc(keptFor, s.Forget)
	return s
}

// Block is the History's. An archive that hangs holds up no read of the node's own blocks.
func (s *Shared) Block(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	block, err := s.readAt(WithoutArchive(ctx), place{height, s.near})
	if errors.Is(err, ErrArchived) && ctx.Value(withoutArchive{}) == nil {
		return s.readAt(ctx, place{height, s.far})
	}
	return block, err
}

func (s *Shared) readAt(ctx context.Context, at place) (*ledgerv1.Block, error) {
	for ctx.Err() == nil {
		r, begun := s.join(at)
		if !begun {
			s.perform(ctx, at, r)
		}
		select {
		case <-r.done:
			if !r.abandoned {
				return r.block, r.err
			}
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

func (s *Shared) join(at place) (r *sharedRead, begun bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.kept, func(r *sharedRead) bool { return r.block.GetHeight() == at.height }); i >= 0 {
		r = s.kept[i]
		s.kept = append(slices.Delete(s.kept, i, i+1), r)
		s.keepFor(keptFor)
		return r, true
	}
	if r, begun = s.reading[at]; !begun {
		r = &sharedRead{done: make(chan struct{}), abandoned: true}
		s.reading[at] = r
	}
	return r, begun
}

func (s *Shared) perform(ctx context.Context, at place, r *sharedRead) {
	select {
	case at.turns <- struct{}{}:
	case <-ctx.Done():
		s.finish(at, r, false)
		return
	}
	read := func(during context.Context) {
		r.block, r.err = s.read(during, at.height)
		r.bytes, r.abandoned = proto.Size(r.block), r.err != nil && during.Err() != nil && s.life.Err() == nil
		<-at.turns
		s.finish(at, r, during != ctx && ctx.Err() != nil)
	}
	if at.turns == s.far {
		s.downloads.Go(func() { read(s.life) })
	} else {
		read(ctx)
	}
}

func (s *Shared) finish(at place, r *sharedRead, unclaimed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(r.done)
	if delete(s.reading, at); r.err != nil || r.block == nil || r.bytes < largeBytes && !unclaimed {
		return
	}
	r.bytes = max(r.bytes, largeBytes)
	s.kept, s.bytes = append(s.kept, r), s.bytes+r.bytes
	for s.bytes > keptBytes && len(s.kept) > 1 {
		s.bytes -= s.kept[0].bytes
		s.kept = slices.Delete(s.kept, 0, 1)
	}
	if s.keepFor(keptFor); unclaimed {
		s.keepFor(unclaimedFor)
	}
}

func (s *Shared) keepFor(least time.Duration) {
	if until := time.Now().Add(least); until.After(s.until) {
		s.until = until
		s.idle.Reset(least)
	}
}

// Close ends the reads that have outlasted their requests. No request may be in progress.
func (s *Shared) Close() {
	s.end()
	s.downloads.Wait()
	s.Forget()
}

// Forget lets go of the blocks that are kept.
func (s *Shared) Forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept, s.bytes = nil, 0
}
