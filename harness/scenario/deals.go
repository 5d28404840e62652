package scenario

import (
	"math"
	"math/rand/v2"
	"time"

	"tidewater.example/ferry/internal/wire/limit"
)

// Deals is load beside the calls, between all ledgers.
type Deals struct {
	RPS      float64 `toml:"rps"`
	Legs     Range   `toml:"legs"`
	TimeoutS Range   `toml:"timeout_s"`
	// Refuse and Deferred are the shares of deals in which one leg does that.
	Refuse   float64 `toml:"refuse"`
	Deferred float64 `toml:"deferred"`
	// Pending long calls are made before the load, and outlast it.
	Pending int `toml:"pending"`
}

// Any reports whether the scenario has such load.
func (d *Deals) Any() bool { return d.RPS > 0 || d.Pending > 0 }

// Timeout draws one deal's.
func (d *Deals) Timeout(random *rand.Rand) time.Duration { return Seconds(d.TimeoutS.draw(random)) }

func (c *checker) deals() {
	d, peers := &c.Deals, -1
	for _, group := range c.Groups {
		peers += group.Count
	}
	within(c, "deals.rps", d.RPS, 0, mostCalls/c.LoadS)
	within(c, "deals.refuse", d.Refuse, 0, 1)
	within(c, "deals.deferred", d.Deferred, 0, 1)
	within(c, "deals.pending", d.Pending, 0, mostCalls)
	c.span("deals.timeout_s", d.TimeoutS, longestTimeoutS)
	if d.TimeoutS == nil {
		d.TimeoutS = Range{600, 600}
	}
	most := float64(min(peers, limit.DealLegs))
	if c.span("deals.legs", d.Legs, most); d.RPS > 0 && c.errors == nil &&
		(d.Legs == nil || d.Legs[0] < limit.LeastDealLegs || math.Mod(d.Legs[0], 1)+math.Mod(d.Legs[1], 1) > 0) {
		c.fail("deals.legs", "must be two whole numbers from %d to %s", limit.LeastDealLegs, plain(most))
	}
}
