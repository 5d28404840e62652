package adapter

import (
	"context"
	"errors"
	"maps"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/cosmos/x/ferry"
)

// mempoolBlocks is how long a transaction that the node took is not offered to it again.
const mempoolBlocks = 2

// Submit implements chain.Chain. Each of Ferry's transactions goes in one of the chain's, so that a
// duplicate is refused alone, and for no fee. An error makes the adapter try again soon.
func (c *Chain) Submit(ctx context.Context, txs []*broker.Tx) (failed error) {
	account, err := c.payer(ctx)
	if err != nil {
		return err
	}
	status, _ := c.latest()
	maps.DeleteFunc(c.accepted, func(_ *broker.Tx, at int64) bool { return status.ChainHeight >= at+mempoolBlocks })
	for _, tx := range txs {
		if _, waiting := c.accepted[tx]; waiting {
			continue
		}
		_, err := account.Send(ctx, ferry.Gas(status.Params, tx),
			&modulev1.MsgSubmit{Sender: account.Address, Transaction: tx.Raw})
		switch {
		case err == nil || errors.Is(err, ferry.ErrDuplicate):
			c.accepted[tx] = status.ChainHeight
		case errors.Is(err, ferry.ErrFull) || ctx.Err() != nil:
			return err
		case failed == nil:
			failed = err // It holds up its own route or session, and the others go on.
		}
	}
	return failed
}

// Propose implements chain.Chain.
func (c *Chain) Propose(ctx context.Context, proposal broker.Proposal, replaces uint64) error {
	account, err := c.payer(ctx)
	if err != nil {
		return err
	}
	msg := &modulev1.MsgProposeKey{
		Sender: account.Address, Key: proposal.Key[:], Seed: proposal.Seed[:], Replaces: replaces,
	}
	if _, err := account.Send(ctx, ferry.BytesGas(len(msg.Key)), msg); !errors.Is(err, ferry.ErrDuplicate) {
		return err
	}
	return nil
}

// Funds implements chain.Payer.
func (c *Chain) Funds(ctx context.Context) (transactions float64, held string, err error) {
	account, err := c.payer(ctx)
	if err != nil {
		return 0, "", err
	}
	status, _ := c.latest()
	gas := ferry.BytesGas(MaxTransactionBytes) + status.Params.TransactionStepGas
	return account.Affords(ctx, gas, MaxTransactionBytes)
}

func (c *Chain) payer(ctx context.Context) (*link.Account, error) {
	c.mu.Lock()
	account := c.account
	c.mu.Unlock()
	if account != nil {
		return account, nil
	}
	account, err := c.node.Account(ctx, c.key, c.gasPrice)
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.account = account
	}
	return account, err
}
