package adapter

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/chain"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/x/ferry"
)

// The SDK proves one leaf in each request. So GetMany has many under way, and takes no more keys once it has spent
// enough bytes or time.
const (
	readsAtOnce = 32
	enoughBytes = 4 << 20
	enoughTime  = 3 * time.Second
)

// State implements chain.Chain.
func (c *Chain) State(ctx context.Context, height uint64) (chain.State, error) {
	c.mu.Lock()
	last, newest := c.last, c.state
	c.mu.Unlock()
	switch {
	case last == nil:
		return nil, errNoNewBlock
	case height == last.height():
		return newest, nil
	}
	// The header of the block that ended a state is the last to prove it.
	next, err := c.record(ctx, last, height+1)
	if err != nil {
		return nil, err
	}
	header, err := c.ancestor(ctx, last.Header, next.ChainHeight)
	if err != nil {
		return nil, err
	}
	value, err := c.leaf(ctx, header, []byte(attestation.HeadKey))
	if err != nil {
		return nil, err
	}
	// A record from before an export has a height of the former chain.
	if head, err := attestation.DecodeHead(value); err != nil || head.Blocks != height+1 {
		return nil, fmt.Errorf("header %d is of another state", header.Height)
	}
	earlier := &state{chain: c}
	earlier.header.Store(header)
	return earlier, nil
}

// state is read under the last header that proves it. An idle ledger's thus stays ahead of pruning.
type state struct {
	chain  *Chain
	header atomic.Pointer[types.Header]
}

func (s *state) Get(ctx context.Context, key []byte) (value []byte, err error) {
	if _, err := s.chain.recent(); err != nil {
		return nil, err
	}
	err = s.chain.read(ctx, s.header.Load(), func(stored ferry.Stored) error {
		value = stored.Get(key)
		return nil
	})
	// A part of a page would keep all of it in memory.
	return slices.Clone(value), err
}

// GetMany implements chain.BulkState.
func (s *state) GetMany(ctx context.Context, keys [][]byte) ([][]byte, error) {
	values, began := make([][]byte, len(keys)), time.Now()
	var taken, size atomic.Int64
	var readers errgroup.Group
	for range min(readsAtOnce, len(keys)) {
		readers.Go(func() (err error) {
			for i := taken.Add(1) - 1; i < int64(len(keys)); i = taken.Add(1) - 1 {
				values[i], err = s.Get(ctx, keys[i])
				if err != nil || size.Add(int64(len(values[i]))) >= enoughBytes || time.Since(began) >= enoughTime {
					break
				}
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	return values[:min(int(taken.Load()), len(keys))], nil
}
