package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/skip"
	"tidewater.example/ferry/internal/wire/txn"
)

// offerAgain is the pause before nodes that did not answer are asked again.
const offerAgain = 200 * time.Millisecond

// Skip signs an order to skip a call, and gives it to each node (R23). It returns how many have it on their disks,
// once too few lack it to keep the ledger from making a block.
func (a *Admin) Skip(ctx context.Context, order skip.Order) (recorded int, err error) {
	signed := order.Sign(txn.Target{Network: a.network.Name, Ledger: a.Ledger.Name}, a.Key())
	request, nodes := &memberv1.SkipRequest{Order: skip.Encode(signed)}, a.Ledger.Nodes
	// Spares need not be running.
	validators := min(len(nodes), len(a.Ledger.Validators))
	has := map[int]bool{}
	for {
		answers, failures := directory.AskEach(ctx, nodes, a.Key(),
			func(ctx context.Context, link *directory.Link) (*memberv1.SkipResponse, error) {
				return link.Skip(ctx, request)
			})
		for i, answer := range answers {
			if answer != nil {
				has[i] = true
			}
		}
		if len(has) >= quorum.Threshold(validators) {
			return len(has), nil
		}
		if 3*refusals(failures) > validators || !wake.Sleep(ctx, offerAgain) {
			return len(has), fmt.Errorf("%d of the %d nodes of %s have the order: %w", len(has), len(nodes),
				a.Ledger.Name, failures)
		}
	}
}

// refusals counts those of some joined errors that asking again would not change.
func refusals(failures error) (count int) {
	var joined interface{ Unwrap() []error }
	if errors.As(failures, &joined) {
		for _, failure := range joined.Unwrap() {
			if ledger.Refusal(failure) {
				count++
			}
		}
	}
	return count
}
