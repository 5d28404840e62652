package relay

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// Answers that are less late than leastStrain are the business of decide.Lateness.
	leastStrain = 250 * time.Millisecond
	maxStrain   = 10 * time.Second
	// A late answer is half forgotten in strainHalfLife, and wholly when the link gives a prompt one.
	strainHalfLife = 30 * time.Second
	strainEvery    = 200 * time.Millisecond
	// A silent stream gets this many strains more, and a relay rests this many between audits.
	silenceStrains, restStrains = 8, 16
)

// strain is how late most ledgers are answering this relay. When machines are starved everything is late, and
// every retry, takeover and new connection takes their CPU from the work that is waited for. So the relay's
// waits for late links grow by the strain. It is that of a quarter of the links, so no few ledgers can raise it.
// See journal/relays-on-nodes.md.
type strain struct{ value, measuredAt atomic.Int64 }

// delay is how much longer than its round trip a link's last answer took.
type delay struct{ by, at atomic.Int64 }

func (d *delay) set(now, by time.Duration) {
	d.by.Store(int64(min(by, maxStrain)))
	d.at.Store(int64(now))
}

func (d *delay) faded(now time.Duration) time.Duration {
	return time.Duration(float64(d.by.Load()) * math.Exp2(-float64(int64(now)-d.at.Load())/float64(strainHalfLife)))
}

func (r *relay) strained(now time.Duration) time.Duration {
	if at := r.strain.measuredAt.Load(); now-time.Duration(at) >= strainEvery &&
		r.strain.measuredAt.CompareAndSwap(at, int64(now)) {
		var delays []time.Duration
		links := r.allLinks()
		for _, l := range links {
			if l.delay.by.Load() >= int64(leastStrain) {
				delays = append(delays, l.delay.faded(now))
			}
		}
		r.strain.value.Store(int64(strainOf(delays, len(links))))
	}
	return time.Duration(r.strain.value.Load())
}

// strainOn is the part of the strain that a route's own links bear out, so that slow ledgers delay no other route.
func (r *relay) strainOn(now time.Duration, e ends) time.Duration {
	strain := r.strained(now)
	if strain == 0 {
		return 0
	}
	return min(strain, e.delay(now))
}

func (e ends) delay(now time.Duration) time.Duration {
	return max(e.source.delay.faded(now), e.destination.delay.faded(now))
}

// strainOf takes the delays of those links that have been late.
func strainOf(delays []time.Duration, links int) time.Duration {
	needed := max(2, links/4+1)
	if len(delays) < needed {
		return 0
	}
	slices.Sort(delays)
	if shared := delays[len(delays)-needed]; shared >= leastStrain {
		return shared
	}
	return 0
}
