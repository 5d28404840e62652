package adapter

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

const (
	// A node is asked for its height this many times in a block's interval, within these bounds.
	pollsPerBlock    = 20
	minPoll, maxPoll = 5 * time.Millisecond, 100 * time.Millisecond
	pollLimit        = 5 * time.Second
)

var errNoNewBlock = errors.New("the node has had no new block since the adapter reached it, so it may be behind")

// Await implements chain.Chain. A block counts as executed only once the next header proves what it did.
func (c *Chain) Await(ctx context.Context, seen chain.Progress) (chain.Progress, error) {
	for {
		last, err := c.poll(ctx)
		if err != nil {
			if !errors.Is(err, errNoNewBlock) {
				c.forget()
			}
			return chain.Progress{}, err
		}
		if now := (chain.Progress{Executed: last.height(), Final: last.height()}); now != seen {
			return now, nil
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
	c.account, c.lifetimes, c.last, c.lostAt = nil, newLifetimes(c.interval), nil, time.Now()
	c.node.Redial()
}

func (c *Chain) poll(ctx context.Context) (*tip, error) {
	ctx, cancel := context.WithTimeout(ctx, pollLimit)
	defer cancel()
	// A node that has stopped or restarted may show that only by failing queries, while its RPC still answers.
	status, err := c.node.Module.Status(ctx, &modulev1.StatusRequest{})
	if err != nil {
		return nil, err
	}
	c.status.Store(status)
	chainHeight, err := c.node.Height(ctx)
	if err != nil {
		return nil, err
	}
	if last, err := c.latest(); err == nil && chainHeight == last.Header.Height {
		return last, c.checkAge(last.Header)
	} else if err == nil && chainHeight < last.Header.Height {
		return nil, fmt.Errorf("the node went back from height %d to %d", last.Header.Height, chainHeight)
	}
	next, err := c.verify(ctx, chainHeight)
	if err != nil {
		return nil, err
	}
	return next, c.advance(next)
}

// verify checks a header from the adapter's root, and keeps the root that it leads to. The root is read each time,
// since the operator may have replaced it.
func (c *Chain) verify(ctx context.Context, chainHeight int64) (*tip, error) {
	trusted, err := c.memory.load()
	if err != nil {
		return nil, err
	}
	if err := checkExpiry(trusted.root); err != nil {
		return nil, c.askForTrust(err)
	}
	kept := trusted.head
	if last, err := c.latest(); err == nil {
		trusted.head, trusted.header = last.Head, last.Header
	}
	next, err := c.tipAt(ctx, trusted, chainHeight)
	switch {
	case errors.Is(err, errUntrusted):
		return nil, c.askForTrust(err)
	case errors.Is(err, errLacksProven):
		return nil, fmt.Errorf("%w. The node is behind, or its chain went back. To give up the later blocks for good, "+
			"give what `ferry cosmos root %s --chain-id %s` prints to `ferry cosmos trust %[2]s` on this machine",
			err, c.ledger, trusted.root.ChainID)
	case err != nil:
		return nil, err
	case next.Header.ChainID != trusted.root.ChainID:
		// Nothing tells a restart from a rehearsal that began from the last block, with the validators' own keys.
		return nil, c.askForTrust(errors.New(newID(next, trusted)))
	}
	if !next.root.TrustRoot().Equal(trusted.root.TrustRoot()) {
		err = c.memory.saveRoot(next.root)
	}
	if next.Head != kept {
		err = errors.Join(err, c.memory.saveHead(next.Head))
	}
	if err != nil && time.Since(c.warnedAt) > time.Minute {
		c.warnedAt = time.Now()
		c.logger.Warn("cannot keep what the chain has proven, and will stop answering when the kept root expires",
			"expires", expiryOf(trusted.root), "error", err)
	}
	return next, nil
}

func (c *Chain) askForTrust(cause error) error {
	return fmt.Errorf("%w. If chain.rpc and chain.grpc lead to the right chain, give what `ferry cosmos root %s` "+
		"prints to `ferry cosmos trust %[2]s` on this machine", cause, c.ledger)
}

// advance takes a tip, unless the node may lack a block from before the adapter started or last lost it. A node on an
// old disk does not always know that it is catching up. A header's time is when the block before it was signed.
func (c *Chain) advance(next *tip) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last == nil && !next.Header.Time.After(c.lostAt) {
		return errNoNewBlock
	}
	// A node that is only behind has no header as new as this one. An idle ledger gives no other sign.
	if next.height() < c.reported {
		return fmt.Errorf("block %d is gone: %w", c.reported, chain.ErrRewound)
	}
	c.reported = next.height()
	if c.last == nil || c.last.Head != next.Head {
		c.state = &state{chain: c}
	}
	c.last = next
	c.state.header.Store(next.Header)
	select {
	case c.moved <- struct{}{}:
	default:
	}
	return nil
}

func (c *Chain) latest() (*tip, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last == nil {
		return nil, errNoNewBlock
	}
	return c.last, nil
}

// recent is latest for a read. A node that answers reads slowly keeps the adapter from Await, and must not keep it
// answering from an old header.
func (c *Chain) recent() (*tip, error) {
	last, err := c.latest()
	if err != nil {
		return nil, err
	}
	return last, c.checkAge(last.Header)
}
