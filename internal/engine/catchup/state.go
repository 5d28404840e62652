package catchup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
)

const chunkDomain = "ferry/chunk/v1"

// copyState replaces the state with a recent one of the peers'. They keep the blocks that follow, which it takes too.
func (s *session) copyState(ctx context.Context) error {
	found, err := s.survey(ctx)
	if err != nil {
		return err
	}
	height, started := found.agreed, time.Now()
	if height <= s.store.Height() {
		return fmt.Errorf("too few nodes have a block after %d", s.store.Height())
	}
	kept := s.openSpool()
	defer kept.close()
	if kept.height > s.store.Height() && !s.pinIsLost(ctx, kept.height) {
		height = kept.height
	}
	unpin, err := s.pin(ctx, height)
	defer unpin()
	if err != nil {
		return fmt.Errorf("pin block %d: %w", height, err)
	}
	s.config.Logger.Info("copying the state from the other nodes", "from", s.store.Height(), "to", height)
	size, err := s.importState(ctx, height, kept)
	if err != nil {
		return fmt.Errorf("copy the state of block %d: %w", height, err)
	}
	kept.remove()
	s.config.Logger.Info("copied the state", "height", height, "bytes", size, "took", time.Since(started))
	return s.whilePinned(ctx, height, func() error {
		// Time has passed, and the peers have moved on.
		later, err := s.survey(ctx)
		if err != nil {
			return err
		}
		return s.follow(ctx, later, 0)
	})
}

// whilePinned repeats a step of a copy, so that a link or a peer which fails for a while costs nothing that was copied.
// It gives up once the peers' pins are lost, or would have expired. See journal/caveats.md.
func (s *session) whilePinned(ctx context.Context, height uint64, step func() error) error {
	for expiry := (time.Time{}); ; {
		err := step()
		if expiry.IsZero() {
			expiry = time.Now().Add(pinLife)
		}
		if err == nil || s.store.Err() != nil || time.Now().After(expiry) || s.pinIsLost(ctx, height) {
			return err
		}
		select {
		case <-time.After(lastRetry):
			forgetHangs(s.links)
		case <-ctx.Done():
			return err
		}
	}
}

// pinIsLost reports whether enough peers answer for a new copy, and too few of them have the state of this one.
func (s *session) pinIsLost(ctx context.Context, height uint64) bool {
	answers, err := askAll(ctx, s.links, s.witnesses, func(ctx context.Context, peer *link) (bool, error) {
		_, err := peer.Pin(ctx, &catchupv1.PinRequest{Height: height})
		if connect.CodeOf(err) == connect.CodeNotFound {
			return false, nil
		}
		return true, err
	})
	maps.DeleteFunc(answers, func(_ *link, pinned bool) bool { return !pinned })
	return err == nil && len(answers) < s.witnesses
}

// pin has every peer that can keep the state of a height, until unpin.
func (s *session) pin(ctx context.Context, height uint64) (unpin func(), err error) {
	peers := append([]*link(nil), s.links...)
	pin := func(ctx context.Context, height uint64, enough int) error {
		_, err := askAll(ctx, peers, enough, func(ctx context.Context, peer *link) (*catchupv1.PinResponse, error) {
			return peer.Pin(ctx, &catchupv1.PinRequest{Height: height})
		})
		return err
	}
	err = pin(ctx, height, s.witnesses)
	pinned, stop := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for {
			select {
			case <-time.After(pinRenewal):
				forgetHangs(peers)
				_ = pin(pinned, height, s.witnesses) // a lost pin shows when it is read
			case <-pinned.Done():
				return
			}
		}
	})
	return func() {
		stop()
		renewing.Wait()
		_ = pin(ctx, 0, 1) // one that stays expires
	}, err
}

func (s *session) importState(ctx context.Context, height uint64, kept *spool) (size int, err error) {
	record, err := s.agreedBlock(ctx, height)
	if err != nil {
		return 0, err
	}
	if err := s.resume(ctx, kept, record); err != nil {
		return 0, err
	}
	if err := s.noteSeam(); err != nil {
		return 0, err
	}
	state, err := s.store.BeginImport(record)
	if err != nil {
		return 0, err
	}
	defer state.Abandon()
	state.Amend(&kept.amendments)
	add := func(chunk []byte) error {
		err := state.Add(chunk)
		if err != nil {
			kept.remove()
		}
		return cmp.Or(err, ctx.Err())
	}
	if err := kept.eachChunk(add); err != nil {
		return 0, err
	}
	if !kept.whole {
		commitment := event.CommitmentOf(record)
		size, err = s.copyChunks(ctx, height, kept.next, func(response *catchupv1.ReadStateResponse) error {
			chunk, next := response.GetChunk(), response.GetNext()
			kept.add(entry{height: height, commitment: commitment, isChunk: true, next: next, data: chunk})
			return add(chunk)
		})
	}
	if err != nil {
		return 0, err
	}
	return size, state.Install()
}

// copyChunks gives add each chunk from a key on that enough peers agree on, in order. While one is confirmed, the next
// is read and the last is added, since each of the three keeps another machine busy.
func (s *session) copyChunks(
	ctx context.Context, height uint64, from []byte, add func(*catchupv1.ReadStateResponse) error,
) (size int, err error) {
	adding, ctx := errgroup.WithContext(ctx)
	adding.SetLimit(1)
	reader := &chunkReader{ctx: ctx, height: height}
	defer reader.running.Wait()
	for more := true; more; more = len(from) > 0 {
		var response *catchupv1.ReadStateResponse
		err := s.whilePinned(ctx, height, func() (err error) {
			response, err = s.chunk(ctx, reader, from)
			return err
		})
		if err != nil {
			return 0, cmp.Or(adding.Wait(), err)
		}
		adding.Go(func() error { return add(response) })
		from, size = response.GetNext(), size+len(response.GetChunk())
	}
	return size, adding.Wait()
}

// chunkReader reads a chunk ahead, from where its source has said that it starts.
type chunkReader struct {
	ctx     context.Context
	height  uint64
	running sync.WaitGroup

	source *link
	from   []byte
	await  func() (*catchupv1.ReadStateResponse, error)
}

func (r *chunkReader) read(source *link, from []byte) (*catchupv1.ReadStateResponse, error) {
	if source != r.source || !bytes.Equal(from, r.from) {
		r.start(source, from)
	}
	response, err := r.await()
	r.source = nil
	if err == nil && len(response.GetNext()) > 0 {
		r.start(source, response.GetNext())
	}
	return response, err
}

func (r *chunkReader) start(source *link, from []byte) {
	r.source, r.from = source, from
	r.await = ahead(&r.running, func() (*catchupv1.ReadStateResponse, error) {
		return askInTurn(r.ctx, source, func(ctx context.Context, peer *link) (*catchupv1.ReadStateResponse, error) {
			return peer.ReadState(ctx, &catchupv1.ReadStateRequest{Height: r.height, From: from})
		})
	})
}

// chunk returns one that enough peers agree on.
func (s *session) chunk(ctx context.Context, reader *chunkReader, from []byte) (*catchupv1.ReadStateResponse, error) {
	return fromAny(ctx, s, func(ctx context.Context, source *link) (*catchupv1.ReadStateResponse, error) {
		response, err := reader.read(source, from)
		if err != nil {
			return nil, err
		}
		return response,
			s.confirm(ctx, source, claim{chunkDigest(response), func(ctx context.Context, peer *link) ([]byte, error) {
				response, err := peer.ReadState(ctx,
					&catchupv1.ReadStateRequest{Height: reader.height, From: from, DigestOnly: true})
				return response.GetDigest(), err
			}})
	})
}

func chunkDigest(response *catchupv1.ReadStateResponse) []byte {
	hash := sha256.New()
	hash.Write(codec.AppendBytes([]byte(chunkDomain), response.GetNext()))
	hash.Write(response.GetChunk())
	return hash.Sum(nil)
}
