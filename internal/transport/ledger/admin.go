package ledger

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// resubmitEvery repairs a batch that a mempool or a reorg lost. One that still waits is a cheap duplicate.
const resubmitEvery = 500 * time.Millisecond

// RefusedError is a ledger's finalized refusal of an admin's change, which changed nothing.
type RefusedError struct {
	Ledger string
	Code   event.Code
	Detail string
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("ledger %s refused the change: %s", e.Ledger, e.Detail)
}

// Sign signs one change with the client's key and returns the finalized height at which it took effect, or that it
// waits for approval, or a *RefusedError. If ctx ends first, the change may still take effect, at most once.
func (c *Client) Sign(ctx context.Context, change registry.Change) (uint64, *UnapprovedError, error) {
	height, results, err := c.Transact(ctx, txn.Op{Kind: txn.Admin, Body: change.Encode()})
	if err != nil {
		return 0, nil, err
	}
	switch result := results[0]; {
	case result.Code == event.Proposed:
		return 0, &UnapprovedError{c.config.Name, result.Index, result.Detail}, nil
	case result.Code.Refusal():
		return 0, nil, &RefusedError{c.config.Name, result.Code, result.Detail}
	}
	return height, nil, nil
}

var errFound = errors.New("the batch is final")

// Transact runs one batch, in a session of its own, and returns its finalized height and a result for
// each operation. It fails at once if the ledger cannot be reached, but once it has submitted the batch
// it waits out any failure. If ctx ends first, the batch may still run, at most once.
func (c *Client) Transact(ctx context.Context, ops ...txn.Op) (height uint64, results []event.Result, err error) {
	// The batch is in no block up to this height, because nobody has seen it yet.
	info, err := c.Info(ctx, &ledgerv1.InfoRequest{})
	if err != nil {
		return 0, nil, err
	}
	session := txn.NewSession(identity.Public(c.config.Key), txn.SessionDate(time.Now(), info.GetTimeUnixMs()))
	batch := txn.Batch{Session: session, Sequence: 1, Ops: ops}
	raw, err := batch.SignWith(ctx, txn.Target{Network: c.config.Network, Ledger: c.config.Name}, c.config.Key)
	if err != nil {
		return 0, nil, err
	}

	group, ctx := errgroup.WithContext(ctx)
	// Submitting waits for the last block to show that the stream is open, because the batch may end the
	// right to open one. A ledger with no block yet has nothing to show.
	submit := sync.OnceFunc(func() { group.Go(func() error { return c.keepSubmitting(ctx, raw) }) })
	if info.GetHeight() == 0 {
		submit()
	}
	group.Go(func() error {
		request := &ledgerv1.FollowRequest{
			From: max(1, info.GetHeight()), Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_RESULTS},
		}
		return c.Follow(ctx, request, func(response *ledgerv1.FollowResponse) error {
			submit()
			for ran, err := range event.Results(response.GetBlock().GetResults()) {
				if err != nil {
					return c.wrap(err)
				}
				if ran.Session == batch.Session && len(ran.Results) == len(ops) {
					height, results = response.GetBlock().GetHeight(), ran.Results
					return errFound
				}
			}
			return nil
		})
	})
	if err := group.Wait(); results == nil {
		return 0, nil, err
	}
	return height, results, nil
}

// keepSubmitting takes only its first answer as a refusal. A later one may be the batch's own doing, as
// when it replaces the admin, and then its result is on the way.
func (c *Client) keepSubmitting(ctx context.Context, raw []byte) error {
	for first := true; ; first = false {
		response, err := c.Submit(ctx, &ledgerv1.SubmitRequest{Transactions: [][]byte{raw}})
		if first && Refusal(err) {
			return err
		}
		if first && response.GetAdmission() == ledgerv1.Admission_ADMISSION_INVALID {
			return c.wrap(errors.New(response.GetDetail()))
		}
		if !wake.Sleep(ctx, resubmitEvery) {
			return nil
		}
		// A liar may take the batch and drop it.
		if c.Witnesses() > 1 {
			c.Move()
		}
	}
}
