package adapter

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/cosmos/x/ferry"
)

const (
	// A node is asked for its height this many times in a block's interval, within these bounds.
	pollsPerBlock     = 20
	minPoll, maxPoll  = 5 * time.Millisecond, 100 * time.Millisecond
	pollLimit         = 5 * time.Second
	staleBlocks       = 10
	staleMargin       = 5 * time.Second
	rememberedHeights = 256
)

// Await implements chain.Chain.
func (c *Chain) Await(ctx context.Context, seen chain.Progress) (chain.Progress, error) {
	for {
		now, err := c.poll(ctx)
		if err != nil && !errors.Is(err, errNoNewBlock) {
			c.forget()
		}
		if err != nil || now != seen {
			return now, err
		}
		select {
		case <-ctx.Done():
			return seen, context.Cause(ctx)
		case <-time.After(min(max(c.interval/pollsPerBlock, minPoll), maxPoll)):
		}
	}
}

// forget drops what is tied to the chain's heights and accounts, since it may come back from an export.
func (c *Chain) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.account, c.lifetimes, c.provable, c.lostAt = nil, newLifetimes(c.interval), 0, time.Now()
	clear(c.chainHeights)
	c.anchors.Purge()
	c.node.Redial()
}

func (c *Chain) poll(ctx context.Context) (chain.Progress, error) {
	ctx, cancel := context.WithTimeout(ctx, pollLimit)
	defer cancel()
	executed, err := c.node.Module.Status(ctx, &modulev1.StatusRequest{})
	if err != nil {
		return chain.Progress{}, err
	}
	if params := executed.Params; params.Network != c.network || params.Ledger != c.ledger {
		return chain.Progress{},
			fmt.Errorf("the node's chain is ledger %q of network %q", params.Ledger, params.Network)
	}
	committed, signedAt, err := c.committed(ctx)
	if err != nil {
		return chain.Progress{}, err
	}
	// A block's state is proven by the next header, which the node has before it runs that block.
	provable := min(executed.ChainHeight, committed-1)
	if provable < firstProvable {
		return chain.Progress{}, errors.New("the chain has only just started")
	}
	if !c.current(provable, committed, signedAt) {
		return chain.Progress{}, errNoNewBlock
	}
	final, known := c.heightAt(provable, executed)
	if !known {
		earlier, err := c.node.Module.Status(link.At(ctx, provable), &modulev1.StatusRequest{})
		if err != nil {
			return chain.Progress{}, err
		}
		final = earlier.Height
	}
	c.note(executed, final, provable)
	return chain.Progress{Executed: executed.Height, Final: final}, nil
}

var errNoNewBlock = errors.New("the node has had no new block since the adapter reached it, so it may be behind")

// current reports whether the node has every block from before the adapter started or last lost it. A node
// on an old disk does not always know that it is catching up.
// A header's time is when the block before it was signed.
func (c *Chain) current(provable, committed int64, signedAt time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.provable > 0 || provable == committed-1 && signedAt.After(c.lostAt)
}

// firstProvable is the lowest height whose state the SDK proves.
const firstProvable = 2

// committed returns the height and time of the node's last block, unless the node may be behind the others.
func (c *Chain) committed(ctx context.Context) (height int64, at time.Time, err error) {
	status, err := c.node.RPC.Status(ctx)
	if err != nil {
		return 0, at, err
	}
	sync := status.SyncInfo
	if sync.CatchingUp {
		return 0, at, fmt.Errorf("the node is catching up, at height %d", sync.LatestBlockHeight)
	}
	if age := time.Since(sync.LatestBlockTime); age > staleBlocks*c.interval+staleMargin {
		return 0, at, fmt.Errorf("the node's last block, %d, is %v old", sync.LatestBlockHeight, age.Round(time.Second))
	}
	return sync.LatestBlockHeight, sync.LatestBlockTime, nil
}

// heightAt returns the ledger's height after one of the chain's blocks, if that needs no query.
func (c *Chain) heightAt(chainHeight int64, executed *modulev1.StatusResponse) (height uint64, known bool) {
	if chainHeight == executed.ChainHeight {
		return executed.Height, true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for height, last := range c.chainHeights {
		if last == chainHeight {
			return height, true
		}
	}
	return 0, false
}

func (c *Chain) note(executed *modulev1.StatusResponse, final uint64, provable int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if provable != c.provable {
		select {
		case c.moved <- struct{}{}:
		default:
		}
	}
	c.status, c.provable = executed, provable
	c.chainHeights[final] = provable
	c.chainHeights[executed.Height] = executed.ChainHeight
	maps.DeleteFunc(c.chainHeights, func(height uint64, _ int64) bool { return height+rememberedHeights < final })
}

// State implements chain.Chain.
func (c *Chain) State(ctx context.Context, height uint64) (chain.State, error) {
	s := state{chain: c, height: height}
	s.chainHeight = s.lastChainHeight()
	if s.chainHeight > 0 {
		return s, nil
	}
	kept, err := c.node.Module.Record(ctx, &modulev1.RecordRequest{Height: height})
	s.chainHeight = kept.GetBlock().GetChainHeight()
	return s, err
}

// state is read at the last of the chain's heights that has it. An idle ledger's thus stays ahead of pruning.
type state struct {
	chain       *Chain
	height      uint64
	chainHeight int64
}

func (s state) lastChainHeight() int64 {
	s.chain.mu.Lock()
	defer s.chain.mu.Unlock()
	return max(s.chainHeight, s.chain.chainHeights[s.height])
}

func (s state) Get(ctx context.Context, key []byte) ([]byte, error) {
	// A contract's key may be longer than any request that the node takes.
	values, err := s.GetMany(ctx, [][]byte{ferry.ShortKey(key)})
	if err != nil {
		return nil, err
	}
	return values[0], nil
}

// GetMany implements chain.BulkState. A node of an earlier build gives only the first.
func (s state) GetMany(ctx context.Context, keys [][]byte) ([][]byte, error) {
	request := &modulev1.ValueRequest{Key: keys[0], MoreKeys: keys[1:]}
	response, err := s.chain.node.Module.Value(link.At(ctx, s.lastChainHeight()), request)
	switch {
	case err != nil:
		return nil, err
	case response.Height != s.height:
		return nil, fmt.Errorf("asked for the state after block %d, the node gave that after block %d", s.height,
			response.Height)
	}
	return append([][]byte{response.Value}, response.MoreValues...), nil
}
