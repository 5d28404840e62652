package history

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestRequestsShareReadsOfOldBlocksAndTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocks = 20
		var reads atomic.Int32
		outcomes := make([]byte, keptBytes/5)
		s := Share(func(_ context.Context, height uint64) (*ledgerv1.Block, error) {
			reads.Add(1)
			time.Sleep(time.Millisecond)
			return &ledgerv1.Block{Height: height, Outcomes: outcomes}, nil
		})
		var asking sync.WaitGroup
		for i := range uint64(30 * blocks) {
			asking.Go(func() {
				if block, err := s.Block(t.Context(), 1+i%blocks); block.GetHeight() != 1+i%blocks {
					t.Errorf("got block %d for %d: %v", block.GetHeight(), 1+i%blocks, err)
				}
			})
		}
		if synctest.Wait(); reads.Load() != nearReads {
			t.Errorf("%d blocks are read at once", reads.Load())
		}
		if asking.Wait(); reads.Load() != blocks || len(s.kept) != 4 {
			t.Errorf("%d blocks took %d reads, and %d are kept", blocks, reads.Load(), len(s.kept))
		}
		time.Sleep(2 * keptFor)
		if synctest.Wait(); s.bytes != 0 {
			t.Errorf("an idle node keeps %d bytes", s.bytes)
		}
	})
}

func TestASharedReadWaitsForNoHungArchiveAndOutlivesItsFirstAsker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const onNode = 100
		answers := make(chan struct{})
		s := Share(func(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
			if height < onNode && ctx.Value(withoutArchive{}) != nil {
				return nil, ErrArchived
			} else if height < onNode {
				select {
				case <-answers:
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			return &ledgerv1.Block{Height: height}, nil
		})
		var asking sync.WaitGroup
		first, leave := context.WithCancel(t.Context())
		for height := range uint64(2 * farReads) {
			asking.Go(func() { _, _ = s.Block(first, height) })
		}
		synctest.Wait()
		asking.Go(func() {
			if block, err := s.Block(t.Context(), 1); block.GetHeight() != 1 {
				t.Errorf("the second asker got %v", err)
			}
		})
		if _, err := s.Block(t.Context(), onNode); err != nil {
			t.Error(err)
		}
		if _, err := s.Block(WithoutArchive(t.Context()), 1); !errors.Is(err, ErrArchived) {
			t.Errorf("a read without the archive got %v", err)
		}
		synctest.Wait()
		leave()
		synctest.Wait()
		close(answers)
		asking.Wait()
	})
}

func TestABlockThatTakesLongerThanAnyRequestReachesALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := Share(func(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
			if ctx.Value(withoutArchive{}) != nil {
				return nil, ErrArchived
			}
			select {
			case <-time.After(100 * time.Second):
				return &ledgerv1.Block{Height: height}, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
		defer s.Close()
		ask := func(height uint64) error {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			_, err := s.Block(ctx, height)
			return err
		}
		for attempt := 1; ask(1) != nil; attempt++ {
			if time.Sleep(30 * time.Second); attempt == 3 {
				t.Fatal("three requests did not get the block")
			}
		}
		_ = ask(2) // Close must end this one.
	})
}
