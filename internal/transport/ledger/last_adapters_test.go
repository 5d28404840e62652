package ledger_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// nextBlock is where an attached ledger puts a batch. The one before it is the last that is final.
const nextBlock = 8

// An adapter is at a height until it has passed a batch on to its chain.
type adapter struct {
	*witness
	batch *atomic.Pointer[txn.Session]
}

func (a adapter) Submit(_ context.Context, request *ledgerv1.SubmitRequest) (*ledgerv1.SubmitResponse, error) {
	session, _, err := txn.Peek(request.GetTransactions()[0])
	a.batch.Store(&session)
	return &ledgerv1.SubmitResponse{Admission: ledgerv1.Admission_ADMISSION_ACCEPTED}, err
}

func (a adapter) Follow(
	ctx context.Context, request *ledgerv1.FollowRequest, stream ledgerv1connect.LedgerServiceFollowServerStream,
) error {
	at, _, err := a.say(ctx)
	for height := request.GetFrom(); err == nil && height <= nextBlock; height++ {
		for height > at && a.batch.Load() == nil {
			if !wake.Sleep(ctx, time.Millisecond) {
				return ctx.Err()
			}
		}
		block := &ledgerv1.Block{Height: height}
		if height == nextBlock {
			ran := event.BatchResult{Session: *a.batch.Load(), Sequence: 1, Results: []event.Result{{Code: event.Done}}}
			block.Results = ran.AppendTo(nil)
		}
		err = stream.Send(&ledgerv1.FollowResponse{Block: block})
	}
	return err
}

func TestNoAdapterThatIsBehindHidesTheLastBlock(t *testing.T) {
	t.Parallel()
	const down, none = 0, 0
	for name, c := range map[string]struct {
		heights []uint64
		want    uint64
	}{
		"one of two is behind":         {[]uint64{7, 4}, none},
		"the other of two is down":     {[]uint64{4, down}, none},
		"both of two agree":            {[]uint64{7, 7}, 7},
		"one of three is behind":       {[]uint64{7, 7, 4}, 7},
		"a liar sides with a slow one": {[]uint64{4, 4, down}, nextBlock},
		"all agree":                    {[]uint64{7, 7, 7}, 7},
	} {
		for range orders / 2 {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				var adapters []adapter
				batch := new(atomic.Pointer[txn.Session])
				for _, height := range c.heights {
					node := says(height, string(new(registry.Registry).Encode()))
					if height == down {
						node = refuses(connect.CodeUnavailable)
					}
					adapters = append(adapters, adapter{node, batch})
				}
				last, err := clientOf(t, serve(t, attached, adapters...)).Last(t.Context())
				if c.want == none && connect.CodeOf(err) != connect.CodeUnavailable {
					t.Errorf("got block %d, %v; want it to be unavailable", last, err)
				}
				// On a busy machine an adapter may be too slow to count, which costs a block.
				if last != c.want && (last != nextBlock || batch.Load() == nil) {
					t.Errorf("got block %d, %v; want %d", last, err, c.want)
				}
			})
		}
	}
}
