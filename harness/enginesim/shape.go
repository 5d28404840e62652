package main

import "time"

// shape is what a seed draws before its run. Each seed has only some kinds of fault, so that it has many of those.
type shape struct {
	validators  int
	interval    time.Duration
	emptyBlocks bool
	// latency is one way. handlerTime is that of each call's Send.
	latency, syncTime, handlerTime time.Duration

	// An app sends up to burst calls at once, with padding bytes in a few.
	burst, padding, blockSteps int

	storm, faultEvery time.Duration
	faults            []fault
	// stalls is the chance that a link between validators stops for a while before a proposal or a vote.
	stalls float64
	lies   lies
}

// largeSet is the fewest validators that have a collector here, if they are near each other. The product needs more,
// which would make a seed many times slower.
const largeSet = 7

func drawShape() shape {
	s := shape{
		validators:  oneOf(4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 1, 2, 3, 5, largeSet, largeSet, largeSet),
		interval:    oneOf[time.Duration](100, 250, 250, 500, 500) * time.Millisecond,
		emptyBlocks: chance(0.6),
		latency:     spread(100*time.Microsecond, 40*time.Millisecond),
		syncTime:    spread(100*time.Microsecond, 10*time.Millisecond),
		handlerTime: oneOf(0, time.Millisecond, 5*time.Millisecond, 20*time.Millisecond),
		burst:       oneOf(1, 1, 4),
		padding:     oneOf(0, 1000, 1000, 20_000, 20_000, 20_000, 20_000, 150_000),
		blockSteps:  oneOf(16, 20_000, 20_000),
		stalls:      oneOf(0, 0, 0.03, 0.1, 0.3),
	}
	if slow := s.handlerTime > 5*time.Millisecond; slow {
		s.padding = 0 // Its calls are refused, and sent many times.
	}
	if s.validators >= largeSet && chance(0.8) {
		s.latency = min(s.latency, time.Millisecond)
	}
	s.storm = between(4*time.Second, 8*time.Second) + 20*s.interval
	s.faultEvery = spread(200*time.Millisecond, 2*time.Second)
	s.faults = shuffled(faults)[:min(oneOf(1, 2, 3, 5, 99), len(faults))]
	if s.tolerated() > 0 && chance(0.4) {
		s.lies = oneOf(twoFaced, forging, muddling)
	}
	return s
}

// tolerated is how many validators may be faulty.
func (s shape) tolerated() int { return (s.validators - 1) / 3 }
