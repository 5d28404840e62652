package fault

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	"tidewater.example/ferry/api/ferry/sim/v1/simv1connect"
	"tidewater.example/ferry/internal/host"
)

// maxSkew keeps a slip of the admin's hand from doing lasting harm: block time never runs
// backwards, so a clock set far ahead would stand still for that long afterwards.
const maxSkew = 7 * 24 * time.Hour

// Control serves a ledger's admin the faults that every engine has. A replicated ledger is halted from outside, by
// pausing a third of its validators.
type Control struct {
	simv1connect.UnimplementedControlServiceHandler
	Host   *host.Host
	Logger *slog.Logger
	// Set puts faults in force, and Skew makes the node's clock wrong by so much.
	Set  func(Faults)
	Skew func(time.Duration)

	mu      sync.Mutex
	inForce Faults
}

// Permit refuses any caller but the admin, and a share that is not from 0 to 1.
func (c *Control) Permit(ctx context.Context, share float64) error {
	if err := c.Host.Authorize(ctx, host.Admin); err != nil {
		return err
	}
	if valid := share >= 0 && share <= 1; !valid {
		return connect.Errorf(connect.CodeInvalidArgument, "a share is from 0 to 1, not %v", share)
	}
	return nil
}

func (c *Control) change(ctx context.Context, share float64, edit func()) error {
	if err := c.Permit(ctx, share); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	edit()
	c.Set(c.inForce)
	c.Logger.Info("fault: reads and transactions", "stale_share", c.inForce.StaleShare,
		"stale_blocks", c.inForce.StaleBlocks, "dropped_share", c.inForce.DropShare)
	return nil
}

// StaleReads sets StaleShare and StaleBlocks.
func (c *Control) StaleReads(ctx context.Context, request *simv1.StaleReadsRequest) (*simv1.StaleReadsResponse, error) {
	return &simv1.StaleReadsResponse{}, c.change(ctx, request.GetShare(), func() {
		c.inForce.StaleShare, c.inForce.StaleBlocks = request.GetShare(), int(request.GetBlocks())
	})
}

// DropTransactions sets DropShare.
func (c *Control) DropTransactions(
	ctx context.Context, request *simv1.DropTransactionsRequest,
) (*simv1.DropTransactionsResponse, error) {
	return &simv1.DropTransactionsResponse{},
		c.change(ctx, request.GetShare(), func() { c.inForce.DropShare = request.GetShare() })
}

// SkewClock calls Skew.
func (c *Control) SkewClock(ctx context.Context, request *simv1.SkewClockRequest) (*simv1.SkewClockResponse, error) {
	if err := c.Permit(ctx, 0); err != nil {
		return nil, err
	}
	offset := request.GetOffsetMs()
	if limit := maxSkew.Milliseconds(); offset < -limit || offset > limit {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "a clock can be off by at most %v, not %d ms",
			maxSkew, offset)
	}
	skew := time.Duration(offset) * time.Millisecond
	c.Skew(skew)
	c.Logger.Info("fault: clock skew", "offset", skew)
	return &simv1.SkewClockResponse{}, nil
}

// Reorg finds nothing to replace, as on a ledger whose blocks are final or do not exist.
func (c *Control) Reorg(ctx context.Context, request *simv1.ReorgRequest) (*simv1.ReorgResponse, error) {
	return &simv1.ReorgResponse{}, c.Permit(ctx, request.GetDrop())
}
