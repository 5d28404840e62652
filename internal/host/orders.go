package host

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"github.com/google/renameio/v2"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/skip"
	"tidewater.example/ferry/internal/wire/txn"
)

const ordersFile = "skip-orders"

// orders are the admin's latest orders to skip calls (R23). This node puts them in the blocks that it proposes, and
// runs no undecided block past them. They bind nobody until a block that holds them is decided.
type orders struct {
	path   string
	target txn.Target
	chain  *chain

	// held is nil if there are none, and is replaced under adding.
	held   atomic.Pointer[[]skip.Order]
	adding sync.Mutex
}

func (o *orders) load() error {
	encoded, err := os.ReadFile(o.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	o.held.Store(new(skip.Decode(encoded)))
	return err
}

// inForce lists the orders that a block at this height would obey, of those that are wanted.
func (o *orders) inForce(height uint64, wanted func(skip.Order) bool) (found []skip.Order) {
	held, latest := o.held.Load(), o.chain.latest.Load()
	if held == nil || latest == nil {
		return nil
	}
	for _, order := range *held {
		if order.Reaches(height) && wanted(order) && order.SignedBy(o.target, latest.roles.registry.Admin) {
			found = append(found, order)
		}
	}
	return found
}

func (o *orders) against(run broker.Run) bool {
	return len(o.inForce(run.Height, func(order skip.Order) bool { return order.Call == run.Call() })) > 0
}

// add returns once the order is on the disk. It takes the place of one for the same call, or else of the oldest.
func (o *orders) add(order skip.Order) error {
	o.adding.Lock()
	defer o.adding.Unlock()
	kept := o.inForce(order.Height, func(old skip.Order) bool { return old.Call != order.Call })
	kept = append(kept[max(0, len(kept)+1-limit.BlockOrders):], order)
	dir := filepath.Dir(o.path)
	err := renameio.WriteFile(o.path, skip.Encode(kept...), 0o600, renameio.WithTempDir(dir))
	if err := errors.Join(err, identity.SyncDir(dir)); err != nil {
		return err
	}
	o.held.Store(&kept)
	return nil
}

// Orders gives the Env.Orders of the block at this height.
func (h *Host) Orders(height uint64) []byte {
	return skip.Encode(h.handlers.orders.inForce(height, func(skip.Order) bool { return true })...)
}

// takesOrders says why the node cannot skip a call, if so.
func (h *Host) takesOrders(latest *Publication) error {
	if h.config.Stuck.Dir == "" {
		return connect.Errorf(connect.CodeUnimplemented, "engine %s takes no order to skip a call", h.config.Engine)
	}
	if rules := latest.roles.registry.InForce().Rules; rules < skip.FirstRules {
		return connect.Errorf(connect.CodeFailedPrecondition, "an order to skip a call needs rules %d, and %s is "+
			"under rules %d", skip.FirstRules, h.config.Ledger, rules)
	}
	return nil
}

func (s memberService) Skip(ctx context.Context, request *memberv1.SkipRequest) (*memberv1.SkipResponse, error) {
	if err := s.Authorize(ctx, Admin); err != nil {
		return nil, err
	}
	latest, orders := s.chain.latest.Load(), &s.handlers.orders
	if latest == nil {
		return nil, s.unavailable()
	}
	if err := s.takesOrders(latest); err != nil {
		return nil, err
	}
	given := skip.Decode(request.GetOrder())
	if len(given) != 1 || len(request.GetOrder()) > maxOrderBytes ||
		!given[0].SignedBy(orders.target, latest.roles.registry.Admin) {
		return nil, connect.NewError(connect.CodeInvalidArgument, "that is not one order under the admin's signature")
	}
	order, signed := given[0], latest.block.GetHeight()
	if s.config.Stuck.Signed != nil {
		signed = s.config.Stuck.Signed()
	}
	held := orders.held.Load()
	switch {
	case held != nil && slices.Contains(*held, order):
	case order.Height <= signed:
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "block %d is already signed", order.Height)
	case !order.Reaches(signed + 1):
		return nil, connect.Errorf(connect.CodeOutOfRange, "block %d is far off: the last is %d", order.Height, signed)
	default:
		if err := orders.add(order); err != nil {
			return nil, connect.Errorf(connect.CodeInternal, "record the order: %v", err)
		}
		s.config.Logger.Warn("recorded the admin's order to skip a call", "handler", order.String(),
			"height", order.Height)
	}
	return &memberv1.SkipResponse{}, nil
}

// maxOrderBytes holds the longest names and key, and lets limit.BlockOrders fit any engine's proposal.
const maxOrderBytes = 1024

// stuckRun names the run that has not returned, if there is one, and the order that would skip it, if any would.
func (h *Host) stuckRun(latest *Publication) (name string, order []byte) {
	run, stuck := h.handlers.stuck()
	if !stuck {
		return "", nil
	}
	if h.takesOrders(latest) == nil {
		order = skip.Encode(run.Order())
	}
	return run.String(), order
}
