package comet

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	"tidewater.example/ferry/api/ferry/sim/v1/simv1connect"
	"tidewater.example/ferry/internal/engine/fault"
	"tidewater.example/ferry/internal/host"
)

const maxSkew = 7 * 24 * time.Hour

// faults lets a test's admin make a node misbehave as a simulated ledger can. It is served only
// with Config.AllowFaults. A halt needs no help from inside: pause a third of the validators.
type faults struct {
	simv1connect.UnimplementedControlServiceHandler
	host     *host.Host
	clock    *clock
	injector *fault.Injector

	mu      sync.Mutex
	inForce fault.Faults
}

// set makes a change for the admin alone.
func (f *faults) set(ctx context.Context, share float64, change func()) error {
	if err := f.host.Authorize(ctx, host.Admin); err != nil {
		return err
	}
	if valid := share >= 0 && share <= 1; !valid {
		return connect.Errorf(connect.CodeInvalidArgument, "a share is from 0 to 1, not %v", share)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	f.injector.Set(f.inForce)
	return nil
}

func (f *faults) StaleReads(ctx context.Context, request *simv1.StaleReadsRequest) (*simv1.StaleReadsResponse, error) {
	return &simv1.StaleReadsResponse{}, f.set(ctx, request.GetShare(), func() {
		f.inForce.StaleShare, f.inForce.StaleBlocks = request.GetShare(), int(request.GetBlocks())
	})
}

func (f *faults) DropTransactions(
	ctx context.Context, request *simv1.DropTransactionsRequest,
) (*simv1.DropTransactionsResponse, error) {
	return &simv1.DropTransactionsResponse{},
		f.set(ctx, request.GetShare(), func() { f.inForce.DropShare = request.GetShare() })
}

func (f *faults) SkewClock(ctx context.Context, request *simv1.SkewClockRequest) (*simv1.SkewClockResponse, error) {
	offset := request.GetOffsetMs()
	if limit := maxSkew.Milliseconds(); offset < -limit || offset > limit {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "a clock can be off by at most %v, not %d ms",
			maxSkew, offset)
	}
	return &simv1.SkewClockResponse{},
		f.set(ctx, 0, func() { f.clock.setSkew(time.Duration(offset) * time.Millisecond) })
}

// Reorg finds nothing to replace: a block is decided or it does not exist.
func (f *faults) Reorg(ctx context.Context, request *simv1.ReorgRequest) (*simv1.ReorgResponse, error) {
	return &simv1.ReorgResponse{}, f.set(ctx, request.GetDrop(), func() {})
}
