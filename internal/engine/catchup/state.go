package catchup

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/internal/wire/codec"
)

const chunkDomain = "ferry/chunk/v1"

// copyState replaces the state with a recent one of the peers'. They keep the blocks that follow it until then returns.
func (s *session) copyState(ctx context.Context, then func() error) error {
	found, err := s.survey(ctx)
	if err != nil {
		return err
	}
	height, started := found.agreed, time.Now()
	if height <= s.store.Height() {
		return fmt.Errorf("too few nodes have a block after %d", s.store.Height())
	}
	unpin, err := s.pin(ctx, height)
	defer unpin()
	if err != nil {
		return fmt.Errorf("pin block %d: %w", height, err)
	}
	s.config.Logger.Info("copying the state from the other nodes", "from", s.store.Height(), "to", height)
	size, err := s.importState(ctx, height)
	if err != nil {
		return fmt.Errorf("copy the state of block %d: %w", height, err)
	}
	s.config.Logger.Info("copied the state", "height", height, "bytes", size, "took", time.Since(started))
	return then()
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
	err = pin(ctx, height, s.witnesses())
	pinned, stop := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for {
			select {
			case <-time.After(pinRenewal):
				_ = pin(pinned, height, s.witnesses()) // a lost pin shows when it is read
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

func (s *session) importState(ctx context.Context, height uint64) (size int, err error) {
	records, err := s.history(ctx, height, height)
	if err != nil {
		return 0, err
	}
	state, err := s.store.BeginImport(records[0])
	if err != nil {
		return 0, err
	}
	defer state.Abandon()
	for from, more := []byte(nil), true; more; more = len(from) > 0 {
		response, err := s.chunk(ctx, height, from)
		if err != nil {
			return 0, err
		}
		if err := state.Add(response.GetChunk()); err != nil {
			return 0, err
		}
		from, size = response.GetNext(), size+len(response.GetChunk())
	}
	return size, state.Install()
}

// chunk returns one that enough peers agree on.
func (s *session) chunk(ctx context.Context, height uint64, from []byte) (*catchupv1.ReadStateResponse, error) {
	return fromAny(ctx, s, func(ctx context.Context, source *link) (*catchupv1.ReadStateResponse, error) {
		response, err := source.ReadState(ctx, &catchupv1.ReadStateRequest{Height: height, From: from})
		if err != nil {
			return nil, err
		}
		return response,
			s.confirm(ctx, source, claim{chunkDigest(response), func(ctx context.Context, peer *link) ([]byte, error) {
				response, err := peer.ReadState(ctx,
					&catchupv1.ReadStateRequest{Height: height, From: from, DigestOnly: true})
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
