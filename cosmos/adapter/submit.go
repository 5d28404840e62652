package adapter

import (
	"context"
	"errors"
	"fmt"
	"maps"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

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
	now, err := c.latest()
	if err != nil {
		return err
	}
	maps.DeleteFunc(c.accepted, func(_ *broker.Tx, at int64) bool { return now.Header.Height >= at+mempoolBlocks })
	for _, tx := range txs {
		if _, waiting := c.accepted[tx]; waiting {
			continue
		}
		err := c.send(ctx, account, placeOf(tx), ferry.Gas(now.params, tx),
			&modulev1.MsgSubmit{Sender: account.Address, Transaction: tx.Raw})
		switch {
		case err == nil || errors.Is(err, ferry.ErrDuplicate):
			c.accepted[tx] = now.Header.Height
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
	err = c.send(ctx, account, fmt.Sprint("key ", replaces), ferry.BytesGas(len(msg.Key)), msg)
	if errors.Is(err, ferry.ErrDuplicate) {
		return nil
	}
	return err
}

// send gives the node a transaction that expires soon. Its place is the same each time that it is offered.
func (c *Chain) send(ctx context.Context, account *link.Account, place string, gas uint64, msg sdk.Msg) error {
	now, err := c.latest()
	if err != nil {
		return err
	}
	c.mu.Lock()
	lifetimes := c.lifetimes
	c.mu.Unlock()
	life := lifetimes.begin(place, now.Header.Height)
	_, err = account.SendUntil(ctx, life.last, gas, msg)
	// It comes too late if the adapter is far behind its node.
	if err == nil || errors.Is(err, sdkerrors.ErrTxTimeoutHeight) {
		lifetimes.note(place, life)
	}
	return err
}

// Funds implements chain.Payer.
func (c *Chain) Funds(ctx context.Context) (transactions float64, held string, err error) {
	account, err := c.payer(ctx)
	if err != nil {
		return 0, "", err
	}
	now, err := c.latest()
	if err != nil {
		return 0, "", err
	}
	gas := ferry.BytesGas(MaxTransactionBytes) + now.params.TransactionStepGas
	return account.Affords(ctx, gas, MaxTransactionBytes)
}

// payer returns the adapter's account, which pays what the last header proves.
func (c *Chain) payer(ctx context.Context) (*link.Account, error) {
	account, err := c.openAccount(ctx)
	if err != nil {
		return nil, err
	}
	now, err := c.latest()
	if err != nil {
		return nil, err
	}
	return account, account.Prove(ctx, now.Header)
}

func (c *Chain) openAccount(ctx context.Context) (*link.Account, error) {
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
