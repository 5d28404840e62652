package handlers

import (
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"github.com/google/renameio/v2"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
	"tidewater.example/ferry/internal/wire/txn"
)

const ordersFile = "skip-orders"

// orders are the admin's latest orders to skip calls (R23). This node puts them in the blocks that it proposes, and
// runs no undecided block past them. They bind nobody until a block that holds them is decided.
//
// An order lapses once its handler may have returned in a decided block. Otherwise it could waive a later run of a
// handler that was only slow, long after the admin was told that nothing was skipped.
type orders struct {
	path   string
	target txn.Target
	latest func() (*registry.Registry, uint64)
	logger *slog.Logger

	// held is nil if there are none, and is replaced under changing.
	held atomic.Pointer[[]skip.Order]
	// executed is the last block that this node has run or accounted for.
	executed atomic.Uint64

	changing sync.Mutex
	lapsed   []skip.Order
}

// load takes the height of the last block that the node has signed, if its engine can take blocks from other nodes.
func (o *orders) load(signed func() uint64) error {
	o.executed.Store(math.MaxUint64)
	if signed != nil {
		o.executed.Store(signed())
	}
	encoded, err := os.ReadFile(o.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	o.held.Store(new(skip.Decode(encoded)))
	return err
}

// Ran notes a block that this node has run.
func (h *Watcher) Ran(height uint64) {
	h.forgetAfterAbsence(height)
	h.acquitRetried()
	h.orders.passOver(height - 1)
	h.orders.executed.CompareAndSwap(height-1, height)
}

// passOver notes that the node has the blocks up to a height. In any that it has not run, a handler may have returned.
func (o *orders) passOver(height uint64) {
	if before := o.executed.Load(); height > before {
		o.lapse(func(order skip.Order) bool { return order.Height <= height })
		o.executed.CompareAndSwap(before, height)
	}
}

// returned notes a run that has ended in a block which is decided.
func (o *orders) returned(run *broker.Run) {
	o.lapse(func(order skip.Order) bool { return order.Height <= run.Height && order.Call == run.Call() })
}

func (o *orders) lapse(over func(skip.Order) bool) {
	if held := o.held.Load(); held == nil || !slices.ContainsFunc(*held, over) {
		return
	}
	o.changing.Lock()
	defer o.changing.Unlock()
	var kept []skip.Order
	for _, order := range *o.held.Load() {
		if over(order) {
			o.lapsed = append(o.lapsed[max(0, len(o.lapsed)+1-limit.BlockOrders):], order)
			o.logger.Warn("the admin's order to skip a call has lapsed, since the ledger has got past its block",
				"handler", order.String(), "height", order.Height)
		} else {
			kept = append(kept, order)
		}
	}
	o.held.Store(&kept)
	if err := o.write(kept); err != nil {
		o.logger.Error("cannot erase an order that has lapsed: delete its file before this node starts again",
			"path", o.path, "error", err)
	}
}

// inForce lists the orders that a block at this height would obey, of those that are wanted.
func (o *orders) inForce(height uint64, wanted func(skip.Order) bool) (found []skip.Order) {
	current, published := o.latest()
	if o.held.Load() == nil || current == nil {
		return nil
	}
	o.passOver(published)
	held := *o.held.Load()
	for _, order := range held {
		if !order.Reaches(height) || !wanted(order) || order.VoidIn(current) {
			continue
		}
		if _, enough := order.Approvers(o.target, current, held); enough {
			found = append(found, order)
		}
	}
	return found
}

func (o *orders) against(call skip.Call, height uint64) bool {
	return len(o.inForce(height, func(order skip.Order) bool { return order.Call == call })) > 0
}

// add returns once the order is on the disk, or with a refusal. The order takes the place of its signer's for the same
// call. If there are too many, it takes that of its signer's oldest, so that no key can push out the others' orders.
// A call that is suspected still waits, although the ledger has gone on past its block.
func (o *orders) add(order skip.Order, signer registry.Key, signed uint64, suspected bool) error {
	_, published := o.latest()
	o.passOver(published)
	o.changing.Lock()
	defer o.changing.Unlock()
	var kept []skip.Order
	if held := o.held.Load(); held != nil {
		kept = slices.Clone(*held)
	}
	switch {
	case slices.Contains(kept, order) && order.Reaches(signed+1):
		return nil
	case order.Height <= signed && !suspected:
		return connect.Errorf(connect.CodeFailedPrecondition, "block %d is already signed", order.Height)
	case slices.Contains(o.lapsed, order) && !suspected:
		return connect.NewError(connect.CodeFailedPrecondition, "the handler has returned")
	case !order.Reaches(signed + 1):
		return connect.Errorf(connect.CodeOutOfRange, "block %d is far off: the last is %d", order.Height, signed)
	}
	kept = slices.DeleteFunc(kept, func(old skip.Order) bool {
		return old.Call == order.Call && old.SignedBy(o.target, signer) || !old.Reaches(signed+1)
	})
	if len(kept) == limit.BlockOrders {
		oldest := max(0, slices.IndexFunc(kept, func(old skip.Order) bool { return old.SignedBy(o.target, signer) }))
		kept = slices.Delete(kept, oldest, oldest+1)
	}
	kept = append(kept, order)
	if err := o.write(kept); err != nil {
		return connect.Errorf(connect.CodeInternal, "record the order: %v", err)
	}
	o.held.Store(&kept)
	o.logger.Warn("recorded the admin's order to skip a call", "handler", order.String(), "height", order.Height)
	return nil
}

func (o *orders) write(kept []skip.Order) error {
	dir := filepath.Dir(o.path)
	err := renameio.WriteFile(o.path, skip.Encode(kept...), 0o600, renameio.WithTempDir(dir))
	return errors.Join(err, identity.SyncDir(dir))
}

// Orders gives the Env.Orders of the block at this height.
func (h *Watcher) Orders(height uint64) []byte {
	return skip.Encode(h.orders.inForce(height, func(skip.Order) bool { return true })...)
}

// AddOrder records an admin's order, or refuses it. The node has signed the blocks up to the height signed.
func (h *Watcher) AddOrder(order skip.Order, signer registry.Key, signed uint64) error {
	h.mu.Lock()
	suspected := names(h.suspects, order.Call)
	h.mu.Unlock()
	return h.orders.add(order, signer, signed, suspected)
}
