package sim

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	"tidewater.example/ferry/internal/engine/fault"
	"tidewater.example/ferry/internal/host"
)

// maxSkew keeps a slip of the admin's hand from doing lasting harm: block time never runs
// backwards, so a clock set far ahead would stand still for that long afterwards.
const maxSkew = 7 * 24 * time.Hour

// control serves the faults to the ledger's admin.
type control struct {
	chain *chain

	mu     sync.Mutex
	faults fault.Faults
}

// permit refuses any caller but the admin, and shares that are not from 0 to 1.
func (c *control) permit(ctx context.Context, shares ...float64) error {
	if err := c.chain.host.Authorize(ctx, host.Admin); err != nil {
		return err
	}
	for _, share := range shares {
		if valid := share >= 0 && share <= 1; !valid {
			return connect.Errorf(connect.CodeInvalidArgument, "a share is from 0 to 1, not %v", share)
		}
	}
	return nil
}

func (c *control) Halt(ctx context.Context, request *simv1.HaltRequest) (*simv1.HaltResponse, error) {
	if err := c.permit(ctx); err != nil {
		return nil, err
	}
	c.chain.disturb(func() { c.chain.halted = request.GetHalted() })
	c.chain.Logger.Info("fault: halt", "halted", request.GetHalted())
	return &simv1.HaltResponse{}, nil
}

func (c *control) SkewClock(ctx context.Context, request *simv1.SkewClockRequest) (*simv1.SkewClockResponse, error) {
	if err := c.permit(ctx); err != nil {
		return nil, err
	}
	offset := request.GetOffsetMs()
	if limit := maxSkew.Milliseconds(); offset < -limit || offset > limit {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "a clock can be off by at most %v, not %d ms",
			maxSkew, offset)
	}
	skew := time.Duration(offset) * time.Millisecond
	c.chain.disturb(func() { c.chain.skew = skew })
	c.chain.Logger.Info("fault: clock skew", "offset", skew)
	return &simv1.SkewClockResponse{}, nil
}

func (c *control) Reorg(ctx context.Context, request *simv1.ReorgRequest) (*simv1.ReorgResponse, error) {
	if err := c.permit(ctx, request.GetDrop()); err != nil {
		return nil, err
	}
	blocks, dropped := c.chain.reorg(int(request.GetDepth()), request.GetDrop(),
		rand.New(rand.NewPCG(request.GetSeed(), 0)))
	c.chain.Logger.Info("fault: reorg", "blocks", blocks, "dropped", dropped)
	return &simv1.ReorgResponse{Blocks: uint32(blocks), DroppedTransactions: uint32(dropped)}, nil
}

func (c *control) StaleReads(ctx context.Context, request *simv1.StaleReadsRequest) (*simv1.StaleReadsResponse, error) {
	if err := c.permit(ctx, request.GetShare()); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.faults.StaleShare, c.faults.StaleBlocks = request.GetShare(), int(request.GetBlocks())
	c.chain.faults.Set(c.faults)
	c.chain.Logger.Info("fault: stale reads", "share", request.GetShare(), "blocks", request.GetBlocks())
	return &simv1.StaleReadsResponse{}, nil
}

func (c *control) DropTransactions(
	ctx context.Context, request *simv1.DropTransactionsRequest,
) (*simv1.DropTransactionsResponse, error) {
	if err := c.permit(ctx, request.GetShare()); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.faults.DropShare = request.GetShare()
	c.chain.setFaults(c.faults)
	c.chain.Logger.Info("fault: dropped transactions", "share", request.GetShare())
	return &simv1.DropTransactionsResponse{}, nil
}
