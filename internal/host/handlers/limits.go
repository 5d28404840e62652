package handlers

import (
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/registry"
)

const (
	// A service is slow if its runs take slowRun on average. Quicker work is the budget's business.
	slowRun = 50 * time.Microsecond
	// Long runs that are under briefRun overrun no block in which their service is quick on average.
	briefRun = 10 * slowRun
	// rememberedRuns is the weight that earlier blocks have in that average.
	rememberedRuns = 64
	// trialRuns is the limit on the queued work of a service that this node has never timed.
	trialRuns = 64
	// A limit on Send refuses calls, so it needs slow runs that take half of their share in one block. Less may be
	// a busy machine. One run may be a pause, so it gives this part of the proof at most.
	provingRuns = 8
	// Once so many unproved Sends have each had two long runs and no other, one such run proves each in that block.
	// A quick handler's first run may be long, but not the second runs of several.
	provingCrowd = 4
	// A block that is cut again for a slow Send gives crowdRuns to each Send that has never run, in case they are such
	// a crowd. There are too few cuts to find them one by one.
	crowdRuns = 3
	// A block overruns if a service's limit would let it take this many of the slow services' shares.
	overrunShares = 4
	// mostPooledServices have pooled limits that fit a proposal, beside its orders.
	mostPooledServices = 2048
	// mostUntimed limits on work that was never timed leave a proposal room for those on work that is known to be slow.
	mostUntimed = 16 << 10
)

// timing is the recent runs of one kind of work, up to the block at height.
type timing struct {
	work   broker.Work
	height uint64
	recent runs
	waits  waits
	// latest has those of that block, and long those of them that took slowRun or more.
	latest, long runs
	// proof is the time that the long ones count for toward a limit on Send.
	proof time.Duration
	// proving counts the last runs in a row of that block which gave all of it that one can.
	proving uint64
	// doubted keeps the work from counting as slow, and unproved is what it was when that block began.
	doubted, unproved bool
}

type runs struct {
	count uint64
	took  time.Duration
}

func (r runs) and(took time.Duration) runs { return runs{r.count + 1, r.took + took} }

func (r runs) each() time.Duration { return r.took / time.Duration(max(1, r.count)) }

func (t *timing) slow() bool { return !t.doubted && t.recent.each() >= slowRun }

// shareOf is the time in each block for all slow work of one kind.
func (h *Watcher) shareOf(work broker.Work) time.Duration {
	if work.Send {
		return h.share / 2
	}
	return h.share
}

// inShare is how many runs of slow work fill that time.
func (h *Watcher) inShare(t *timing) uint64 {
	return t.recent.count * uint64(h.shareOf(t.work)) / uint64(t.recent.took)
}

func (t *timing) runsIn(height uint64) uint64 {
	if t.height != height {
		return 0
	}
	return t.latest.count
}

// timingOfRun returns the timing of the run in hand, moved on to its block.
func (h *Watcher) timingOfRun() *timing {
	work := h.run.Work()
	t := h.timed
	if t == nil || t.work != work {
		t = h.timings[work]
	}
	if t == nil {
		t = &timing{work: work, doubted: work.Send}
		h.timings[work] = t
	}
	h.timed = t
	if t.height != h.run.Height {
		t.doubted = work.Send && !t.slow()
		t.unproved, t.proving = t.doubted, 0
		// A Send with only a few calls in each block proves itself over several, if nearly all its runs are long.
		if allLong := 2*t.long.count > t.latest.count && t.latest.each() >= h.provingPart(work); !allLong {
			t.proof = 0
		}
		t.height, t.latest, t.long = h.run.Height, (runs{}), (runs{})
		if t.recent.count > rememberedRuns {
			t.recent = runs{rememberedRuns, t.recent.took * rememberedRuns / time.Duration(t.recent.count)}
		}
	}
	return t
}

// provingPart is the most that one run gives of the proof for a limit on Send.
func (h *Watcher) provingPart(work broker.Work) time.Duration {
	return h.shareOf(work) / 2 / provingRuns
}

func (h *Watcher) charge(took time.Duration) {
	t := h.timingOfRun()
	t.recent, t.latest = t.recent.and(took), t.latest.and(took)
	// A service that has turned slow must not hide behind its past, least of all on a node that saw no overrun.
	if t.latest.took > h.shareOf(t.work)/2 && t.latest.each() > overrunShares*t.recent.each() {
		t.recent = t.latest
	}
	if took >= slowRun {
		part := h.provingPart(t.work)
		t.long, t.proof = t.long.and(took), t.proof+min(took, part)
		t.doubted = t.doubted && t.proof < provingRuns*part
	}
	if t.proving++; took < h.provingPart(t.work) {
		t.proving = 0
	}
	if h.height != h.run.Height {
		h.height, h.slowQueued, h.slowSends = h.run.Height, 0, 0
		h.overdrawn = false
	}
	if t.doubted && h.hasOnlyLongRuns(t) {
		h.proveCrowd()
	}
	if t.slow() {
		h.overdrawn = h.overdrawn || t.work.Send && h.slowSends >= h.shareOf(t.work)
		*h.slowTime(t.work) += took
	}
}

// hasOnlyLongRuns reports whether each run of a Send in the latest block has given all the proof that one can. The
// first need not have, since a handler's first wait passes for a pause.
func (h *Watcher) hasOnlyLongRuns(t *timing) bool {
	return t.work.Send && t.height == h.height && t.proving > 0 && t.proving+1 >= t.latest.count
}

// proveCrowd lets Sends that begin together share their proof, which would otherwise take provingRuns of each.
func (h *Watcher) proveCrowd() {
	var long []*timing
	crowd := 0
	for _, t := range h.timings {
		if t.unproved && h.hasOnlyLongRuns(t) {
			if long = append(long, t); t.proving > 1 {
				crowd++
			}
		}
	}
	for _, t := range long {
		t.doubted = t.doubted && crowd < provingCrowd
	}
}

func (h *Watcher) slowTime(work broker.Work) *time.Duration {
	if work.Send {
		return &h.slowSends
	}
	return &h.slowQueued
}

// Allow gives the Env.Allow of the block at this height, for an engine whose one node makes each block once.
func (h *Watcher) Allow(height uint64) func(broker.Work) broker.Allowance {
	current, _ := h.latest()
	h.acquitOrdered(height)
	return func(work broker.Work) broker.Allowance {
		allowance := h.allow(height, work)
		if allowance != broker.Unlimited && current != nil && neverSlow(current.Service(work.Service)) {
			return broker.Unlimited
		}
		return allowance
	}
}

// neverSlow reports whether a service runs no contract but Ferry's own, whatever time its runs were given.
func neverSlow(service *registry.Service) bool {
	return service != nil && (service.Contract == registry.Echo || service.Contract == registry.Worker)
}

func (h *Watcher) allow(height uint64, work broker.Work) broker.Allowance {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch t := h.timings[work]; {
	case h.rests(work):
		return broker.Spent
	case t == nil || !t.slow() || h.share == 0:
		return broker.Unlimited
	case work.Send && t.runsIn(height) >= h.turnsIn(height).runs(t, h.inShare(t)):
		return broker.Spent
	case h.height == height && *h.slowTime(work) >= h.shareOf(work) &&
		(h.overdrawn || !work.Send || !h.turnsIn(height).rested(t)):
		return broker.Spent
	}
	return broker.Limited
}

// Limits gives the Env.Limits for a proposer to write into the next block, from the blocks that this node has run.
func (h *Watcher) Limits() []broker.Limit {
	current, published := h.latest()
	if current == nil {
		return nil
	}
	h.acquitOrdered(published + 1)
	return h.limits(current, published)
}

func (h *Watcher) limits(r *registry.Registry, height uint64) []broker.Limit {
	h.mu.Lock()
	defer h.mu.Unlock()
	turns, busy := h.findTurns(max(height, h.height)+1), uint64(0)
	for work, t := range h.timings {
		if !work.Send && t.slow() && t.height+1 >= height {
			busy++
		}
	}
	services := r.Services
	limit := broker.Pooled
	if len(services) > mostPooledServices {
		limit = func(runs uint64, _ broker.Pool, _ uint64) broker.Limit {
			return broker.Limit{Runs: uint32(max(1, runs))}
		}
	}
	most, untimed := make([]broker.Limit, 2*len(services)), 0
	for i := range most {
		service := services[i%len(services)]
		work := broker.Work{Service: service.Name, Send: i >= len(services)}
		switch t := h.timings[work]; {
		case h.rests(work):
			most[i] = broker.Limit{Cost: 1}
		case neverSlow(&service) || h.share == 0 || t == nil && untimed == mostUntimed:
		case t == nil && !work.Send:
			most[i], untimed = limit(trialRuns, broker.Untimed, trialRuns), untimed+1
		case t == nil && h.sendsOverran > height:
			most[i], untimed = limit(crowdRuns, broker.Untimed, uint64(crowdRuns*len(services))), untimed+1
		case t != nil && t.slow():
			inShare := h.inShare(t)
			runs, pool := max(1, inShare/max(1, busy)), broker.SlowQueued
			if work.Send {
				if runs, pool = turns.runs(t, inShare), broker.SlowSends; turns.rested(t) {
					pool = broker.RestedSends
				}
			}
			most[i] = limit(runs, pool, inShare)
		}
	}
	return most
}

// Overrun is for a block that is running under these limits and could still be replaced. Once its slow runs have
// taken the tolerated time, and half of the time that it has lasted, it names the services that the limits do not
// hold. Limits then goes by their slow runs alone.
func (h *Watcher) Overrun(height uint64, limits []broker.Limit, tolerated, lasted time.Duration) (services []string) {
	current, _ := h.latest()
	if current == nil {
		return nil
	}
	return h.overrun(current, height, limits, tolerated, lasted)
}

func (h *Watcher) overrun(
	r *registry.Registry, height uint64, limits []broker.Limit, tolerated, lasted time.Duration,
) (names []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var inHand *timing
	if h.looks > 0 {
		inHand = h.timingOfRun()
	}
	longOf := func(t *timing) runs {
		if t == nil || t.height != height {
			return runs{}
		} else if t == inHand {
			return t.long.and(h.seen())
		}
		return t.long
	}
	var took time.Duration
	for _, t := range h.timings {
		took += longOf(t).took
	}
	// A starved machine pauses everything alike, and another cut would only repeat the work.
	mostlyElsewhere := took < lasted/2
	if took == 0 || took < tolerated || mostlyElsewhere {
		return nil
	}
	services := r.Services
	all := make([]broker.Limit, 2*len(services))
	copy(all, limits)
	for i, limit := range all {
		most := uint64(limit.Runs)
		work := broker.Work{Service: services[i%len(services)].Name, Send: i >= len(services)}
		t := h.timings[work]
		long := longOf(t)
		// One run is the least that a limit allows, and a small part of the time is not to blame.
		if most == 1 || long.took < took/time.Duration(2*len(h.timings)) {
			continue
		}
		// A block decodes some of its calls itself, among many that helpers have. It then is only large.
		if t != inHand && t.latest.each() < slowRun && long.each() < briefRun {
			continue
		}
		// A Send needs its proof here too, or a run that is still going while the rest of the process is not paused.
		if t.doubted && (t != inHand || !h.seenLong()) {
			continue
		}
		each := max(t.recent.each(), long.took/time.Duration(t.recent.count+1))
		if most == 0 || most > uint64(overrunShares*h.share/max(1, each)) {
			t.recent, t.doubted, names = long, false, append(names, work.Service)
			if work.Send {
				h.sendsOverran = height
			}
		}
	}
	return names
}
