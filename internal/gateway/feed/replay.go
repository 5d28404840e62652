package feed

import (
	"context"
	"errors"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/ledger"
)

const (
	// A stretch ends at stretchBytes, or stretchTime after its first block, since its readers wait for the whole.
	stretchBytes = 4 << 20
	stretchTime  = time.Second
	// firstStretch is how many blocks are asked for while their size is unknown.
	firstStretch = 64
	// blockOverheadBytes is what keeping a block costs, beside its events.
	blockOverheadBytes = 512
)

// FollowFunc is ledger.Client's Follow.
type FollowFunc func(context.Context, *ledgerv1.FollowRequest, func(*ledgerv1.FollowResponse) error) error

// A HoldFunc charges a request for a thing that it keeps in memory, until release.
type HoldFunc func(ctx context.Context, thing any, bytes int) (release func(), err error)

// Replay lets streams share the blocks that the feed lacks. After a restart or a failover they all need the same ones,
// and a copy for each would fill the link to the ledger. No reader waits for another's app.
type Replay struct {
	ledger FollowFunc
	most   int

	mu sync.Mutex
	// at has a fetched stretch under each of its blocks, and one that is being fetched under its first alone. So a
	// block that does not come holds up only those who need it.
	at map[blockPart]*stretch
	// kept has the fetched stretches, oldest first.
	kept  []*stretch
	bytes int
	idle  *time.Timer
	// streams counts those that are open.
	streams int
}

type blockPart struct {
	section ledgerv1.Section
	height  uint64
}

// A stretch is one section of consecutive blocks. It does not change once done is closed.
type stretch struct {
	first  blockPart
	done   chan struct{}
	blocks []*ledgerv1.Block
	bytes  int
	// roomy says that twice as many such blocks would have fitted.
	roomy bool
	// err is why there is no block.
	err error
}

// NewReplay returns one that fetches blocks with follow. It keeps so many bytes of them, until no stream is open or it
// has fetched nothing for returnWait.
func NewReplay(follow FollowFunc, keptBytes int) *Replay {
	return &Replay{ledger: follow, most: keptBytes, at: map[blockPart]*stretch{}}
}

// Join counts a stream, which must call leave when it ends.
func (r *Replay) Join() (leave func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.streams++
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.streams--; r.streams == 0 {
			r.shrink(0)
		}
	}
}

// A Reader is one stream's use of a replay.
type Reader struct {
	replay *Replay
	hold   HoldFunc
	// count is how many blocks to ask for. It lasts from read to read, since a stretch that is cut short wastes
	// megabytes of the link.
	count uint64
}

// NewReader returns a reader for one stream.
func (r *Replay) NewReader(hold HoldFunc) *Reader {
	return &Reader{replay: r, hold: hold, count: firstStretch}
}

// Follow is a FollowFunc between two heights. Requests with the same first section share their blocks, so they must ask
// for the same others. The blocks must not be changed.
func (r *Reader) Follow(
	ctx context.Context, req *ledgerv1.FollowRequest, handle func(*ledgerv1.FollowResponse) error,
) error {
	for height := req.From; height <= req.To; {
		s, err := r.replay.stretchWith(ctx, req.Sections, height, min(height+r.count-1, req.To))
		if err != nil {
			return err
		}
		release, err := r.hold(ctx, s, s.bytes)
		if err != nil {
			return err
		}
		for end := min(s.first.height+uint64(len(s.blocks)), req.To+1); height < end && err == nil; height++ {
			err = handle(&ledgerv1.FollowResponse{Block: s.blocks[height-s.first.height]})
		}
		if release(); err != nil {
			return err
		}
		if blocks := uint64(len(s.blocks)); s.roomy {
			r.count = max(r.count, 2*blocks) // It may be short only because no more was wanted.
		} else {
			r.count = blocks
		}
	}
	return nil
}

// stretchWith returns a stretch that has the wanted block. If it must fetch one, it asks for those up to a height.
func (r *Replay) stretchWith(ctx context.Context, sections []ledgerv1.Section, height, to uint64) (*stretch, error) {
	wanted := blockPart{sections[0], height}
	for ctx.Err() == nil {
		r.mu.Lock()
		s, begun := r.at[wanted]
		if !begun {
			s = &stretch{first: wanted, done: make(chan struct{})}
			r.at[wanted] = s
		}
		r.mu.Unlock()
		if !begun {
			r.fetch(ctx, s, sections, to)
			r.keep(s)
			return s, s.err
		}
		select {
		case <-s.done:
			// Any other error means only that the stream which fetched it has ended, or found no room.
			if s.err == nil || ledger.Refusal(s.err) {
				return s, s.err
			}
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

var errStretchFull = errors.New("the stretch is full")

func (r *Replay) fetch(ctx context.Context, s *stretch, sections []ledgerv1.Section, to uint64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var began time.Time
	req := &ledgerv1.FollowRequest{From: s.first.height, To: to, Sections: sections}
	err := r.ledger(ctx, req, func(res *ledgerv1.FollowResponse) error {
		if len(s.blocks) == 0 {
			began = time.Now()
			time.AfterFunc(stretchTime, cancel)
		}
		s.blocks, s.bytes = append(s.blocks, res.Block), s.bytes+blockBytes(res.Block)+blockOverheadBytes
		if s.bytes >= stretchBytes {
			return errStretchFull
		}
		return nil
	})
	s.roomy = s.bytes < stretchBytes/2 && time.Since(began) < stretchTime/2
	if len(s.blocks) == 0 {
		s.err = err // A failure at a later block is met again by the next stretch.
	}
}

// keep ends the fetch of a stretch.
func (r *Replay) keep(s *stretch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	close(s.done)
	if len(s.blocks) == 0 {
		r.unlist(s.first, s)
		return
	}
	for _, block := range s.blocks {
		r.at[blockPart{s.first.section, block.Height}] = s
	}
	r.kept, r.bytes = append(r.kept, s), r.bytes+s.bytes
	r.shrink(r.most)
	if r.idle != nil {
		r.idle.Stop()
	}
	r.idle = time.AfterFunc(returnWait, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.shrink(0)
	})
}

func (r *Replay) shrink(bytes int) {
	for r.bytes > bytes {
		s := r.kept[0]
		r.kept[0], r.kept, r.bytes = nil, r.kept[1:], r.bytes-s.bytes
		for _, block := range s.blocks {
			r.unlist(blockPart{s.first.section, block.Height}, s)
		}
	}
}

// unlist leaves a block that another stretch has brought since.
func (r *Replay) unlist(part blockPart, s *stretch) {
	if r.at[part] == s {
		delete(r.at, part)
	}
}
