package host

import (
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/handlers"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/host/query"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
)

// Stuck is what a node's process offers against a handler that hangs or ends it.
type Stuck = handlers.Stuck

// Attempt is the execution of a block that is not decided.
type Attempt = handlers.Attempt

// ErrOrdered is handlers.ErrOrdered.
var ErrOrdered = handlers.ErrOrdered

func (h *Host) watchHandlers() (err error) {
	config := &h.config
	h.queries = query.New(config.Broker, config.Stuck.Dir, config.Stuck.Crash, config.Logger)
	h.handlers, err = handlers.New(handlers.Config{
		Interval: config.Interval, Process: config.Stuck, Target: h.limits.Target, Logger: config.Logger,
		Latest: func() (*registry.Registry, uint64) {
			latest := h.chain.latest.Load()
			if latest == nil {
				return nil, 0
			}
			return latest.roles.registry, latest.block.GetHeight()
		},
	})
	config.Broker.Watch(h.handlers)
	config.Broker.Enlist(h.handlers)
	return err
}

// Allow is [handlers.Watcher.Allow].
func (h *Host) Allow(height uint64) func(broker.Work) broker.Allowance {
	return h.handlers.Allow(height)
}

// Limits is [handlers.Watcher.Limits].
func (h *Host) Limits() []broker.Limit { return h.handlers.Limits() }

// Rests is [handlers.Watcher.Rests].
func (h *Host) Rests() []broker.Rest { return h.handlers.Rests() }

// Blame is [handlers.Watcher.Blame].
func (h *Host) Blame(run broker.Suspect) { h.handlers.Blame(run) }

// Overrun is [handlers.Watcher.Overrun].
func (h *Host) Overrun(height uint64, limits []broker.Limit, tolerated, lasted time.Duration) (services []string) {
	return h.handlers.Overrun(height, limits, tolerated, lasted)
}

// Attempting is [handlers.Watcher.Attempting].
func (h *Host) Attempting(attempt *Attempt) { h.handlers.Attempting(attempt) }

// Orders is [handlers.Watcher.Orders].
func (h *Host) Orders(height uint64) []byte { return h.handlers.Orders(height) }

// LearnOrders is [handlers.Watcher.LearnOrders].
func (h *Host) LearnOrders(carried []byte, height uint64) { h.handlers.LearnOrders(carried, height) }

// endRests forgets the suspects that a block has skipped, and those whose handlers can no longer run. The state
// also tells of blocks that the node has copied, for which there is no record.
func (h *Host) endRests(record *ledgerv1.Block) {
	h.handlers.Acquit(func(suspect broker.Suspect) (spared bool) {
		for notice, err := range event.Notices(record.GetNotices()) {
			if err == nil && notice.Kind == event.Waived && notice.Text == suspect.String() {
				return true
			}
		}
		if latest := h.chain.latest.Load(); latest != nil {
			h.intake.with(func(*mempool.Pool) {
				tip := h.config.Broker.View(h.intake.tip)
				spared = tip.Spares(suspect, latest.clockMs) || tip.SkippedSince(suspect.Call, suspect.Height)
			})
		}
		return spared
	})
}
