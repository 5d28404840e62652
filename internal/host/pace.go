package host

import (
	"cmp"
	"time"

	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/wire/registry"
)

// nextPace is what the admin has set for the next block, or zero.
func (p *Publication) nextPace() registry.Pace {
	if p == nil {
		return registry.Pace{}
	}
	return p.roles.registry.PaceAt(p.block.GetHeight() + 1)
}

func (h *Host) interval() time.Duration {
	return cmp.Or(h.chain.latest.Load().nextPace().Interval(), h.config.Interval)
}

func (h *Host) limitsAfter(p *Publication) mempool.Config {
	limits, pace := h.limits, p.nextPace()
	limits.BlockSteps = cmp.Or(pace.BlockSteps, limits.BlockSteps)
	limits.BlockBytes = cmp.Or(pace.BlockBytes, limits.BlockBytes)
	return limits
}

// FollowPace fits the mempool and the handlers' shares to the block after the last published one. An engine that sets
// broker.Env.FollowsPace calls it before each block.
func (h *Host) FollowPace() {
	h.handlers.SetInterval(h.interval())

	limits := h.limitsAfter(h.chain.latest.Load())
	h.intake.with(func(pool *mempool.Pool) { h.intake.pool = pool.Resized(limits) })
}
