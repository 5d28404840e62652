package offer

import (
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
)

const (
	maxConcurrency = 4096
	// Runs are sent ahead of those in progress, so that a worker does not wait for its link. There is one more of them
	// for each that is answered within promptAnswer of being sent, and one fewer for each that is not.
	promptAnswer = 500 * time.Millisecond
	maxAhead     = 1024
	// maxDeskBytes bounds the payloads of the unanswered runs.
	maxDeskBytes = 64 << 20
	// Unless the worker names a length, a pair's runs grow to take usualRunTime, or to have usualRunOffers.
	usualRunTime   = time.Second
	usualRunOffers = 64
	// One that is answered in parts may grow further while it takes under quickRunTime. If its calls then turn slow,
	// none stalls, but other pairs may wait for it.
	quickRunTime   = 50 * time.Millisecond
	quickRunOffers = 512
	// A run that stalled comes again in at least leastProbes parts, and in as many as take about probingTime.
	leastProbes = 16
	probingTime = 5 * time.Second
	// A message of so many bytes that takes so long was held up by its link.
	largeMessage = 32 << 10
	slowMessage  = 100 * time.Millisecond
)

// A desk is the unanswered runs of a worker that has stated its concurrency. The worker begins runs in order, so the
// first so many are in its hands, and the rest wait. See journal/paced-workers.md.
type desk struct {
	concurrency int
	maxRun      uint64
	inParts     bool
	awaitsVoid  bool

	// runs are in the order of sending, and so are those of each caller.
	runs         []*handed
	byCaller     map[caller][]*handed
	ahead, bytes int
	ration       ration
	// unfinished has the runs of earlier streams that the worker is still at. All began before this one was opened.
	unfinished map[caller]*ferryv1.UnfinishedRun
	opened     time.Time
	// behind counts the runs that wait for a void one of their pair.
	behind int
	// carrying is the time that the gateway has stood still, or its link has spent on large messages. The last of those
	// ended at carriedTo.
	carrying  time.Duration
	carriedTo time.Time
	// owedSince is when the worker last voted, or was given a run while it had none. heardAt is the same with its signs
	// of life counted.
	owedSince, heardAt time.Time
	pulse              pulse
}

// handed is a run that has been sent.
type handed struct {
	pair  *offered
	round uint64
	// open has the indices that are not answered.
	open          []uint64
	offers, bytes int
	// begun is zero while the run waits. carrying is the desk's at that time.
	sent, begun time.Time
	carrying    time.Duration
	// heldBefore is how long an unfinished run had had the first call, when this one was sent.
	heldBefore time.Duration
	// tried is the last round and index whose try the ledger was told of, and told the last that it was asked to stall.
	tried, told [2]uint64
	toldAt      time.Time
	// outvoted is the last call that was decided by a vote which the desk has not seen.
	outvoted uint64
	mark     mark
	early    *early
	// timed says that the first call's limit was running when it was sent, and recalled that the run's round was ended
	// for taking too long.
	timed, recalled bool
	// lingers says that the run is void and the worker is taken to be at it, and behind that it waits for such a run.
	lingers, behind bool
	voided          time.Time
}

// runs is what a desk knows of one pair.
type runs struct {
	// current is the run that the pair's next must wait for.
	current *handed
	// length is that of its next run, if the worker names none.
	length uint64
	// The calls up to suspects were in a run that took too long. One of them may hang again, and would hold up its
	// whole run. So they come in runs of probe offers, which is one if time allows and never over longestProbe.
	suspects, probe, longestProbe uint64
	// urgent says that the pair's next run needs no free place, since it tells the worker of a recall.
	urgent bool
}

// free is how many more runs may be sent. A pair takes one place, since its next run may wait for a void one without
// taking a hand.
func (d *desk) free() int {
	if d.bytes >= maxDeskBytes {
		return 0
	}
	return max(0, d.concurrency+1+d.ahead-len(d.byCaller))
}

// length is the most offers in the pair's next run.
func (d *desk) length(o *offered) uint64 {
	switch {
	case o.received-o.unread() < o.suspects:
		return max(o.probe, 1)
	case d.maxRun > 0:
		return d.maxRun
	}
	return max(o.length, 1)
}

// held is how long the worker has had a run in hand. The link's time is not the worker's.
func (d *desk) held(h *handed, now time.Time) time.Duration {
	return max(0, now.Sub(h.begun)-(d.carrying-h.carrying))
}

// carried notes a message to or from the worker.
func (d *desk) carried(bytes int, began, now time.Time) {
	if bytes >= largeMessage && now.Sub(began) >= slowMessage && now.After(d.carriedTo) {
		d.carrying, d.carriedTo = d.carrying+min(now.Sub(began), now.Sub(d.carriedTo)), now
	}
}

func (d *desk) hand(h *handed, now time.Time) {
	h.sent, h.offers, h.pair.current = now, len(h.open), h
	d.runs, d.bytes = append(d.runs, h), d.bytes+h.bytes
	if d.byCaller == nil {
		d.byCaller = map[caller][]*handed{}
	}
	d.byCaller[h.pair.from] = append(d.byCaller[h.pair.from], h)
	d.ration.hand(h)
	if len(d.runs) == 1 {
		d.owedSince, d.heardAt = now, now
	}
	d.line(h.pair.from, now)
}

func (d *desk) remove(h *handed, now time.Time) {
	if h.pair.current == h {
		h.pair.current = nil
	}
	d.ration.release(h, h.offers)
	at := slices.Index(d.runs, h)
	d.runs, d.bytes = slices.Delete(d.runs, at, at+1), d.bytes-h.bytes
	rest := slices.DeleteFunc(d.byCaller[h.pair.from], func(other *handed) bool { return other == h })
	if d.byCaller[h.pair.from] = rest; len(rest) == 0 {
		delete(d.byCaller, h.pair.from)
	}
	if d.setBehind(h, false); h.lingers && !h.begun.IsZero() && h.tried != [2]uint64{} || h.recalled {
		d.owedSince = now // The wait for that run has been judged.
	}
	d.line(h.pair.from, now)
}

// find returns the run that a ballot is on, or nil, and the index up to which that is answered.
func (d *desk) find(ballot *ferryv1.Ballot) (found *handed, index uint64) {
	last := lastIndex(ballot)
	for _, h := range d.byCaller[callerOf(ballot.Pair)] {
		switch end := h.open[len(h.open)-1]; {
		case h.round != ballot.Round:
		case ballot.Dropped:
			found, index = h, end // An earlier run of the round may hang.
		case h.open[0] <= last && last <= end:
			return h, last
		}
	}
	return found, index
}

// answer takes the votes on a run up to an index.
func (d *desk) answer(h *handed, index uint64, now time.Time) {
	d.owedSince, d.heardAt = now, now
	answered, _ := slices.BinarySearch(h.open, index+1)
	d.ration.answer(h, answered, d.runs, now)
	if h.open = h.open[answered:]; len(h.open) > 0 {
		h.begun, h.carrying = now, d.carrying
		return
	}
	took := max(now.Sub(h.sent), 1)
	if took > promptAnswer {
		d.ahead = max(d.ahead-1, 0)
	} else if 2*len(d.runs) > d.concurrency+d.ahead {
		d.ahead = min(d.ahead+1, maxAhead)
	}
	fitting := min(uint64(time.Duration(h.offers)*usualRunTime/took), usualRunOffers)
	if d.inParts {
		fitting = max(fitting, min(uint64(time.Duration(h.offers)*quickRunTime/took), quickRunOffers))
	}
	h.pair.length = min(fitting, max(2*uint64(h.offers), h.pair.length))
	h.pair.probe = min(uint64(time.Duration(excess(h.pair.suspects, index))*took/probingTime), h.pair.longestProbe)
	d.remove(h, now)
}

// decided takes a verdict on a pair.
func (d *desk) decided(o *offered, index uint64, reason contract.Reason, now time.Time) {
	switch h := o.current; {
	case h == nil || index < h.open[0]:
	case reason <= contract.Refused:
		h.outvoted = index
	case h.begun.IsZero():
	case reason == contract.Stalled:
		// A worker that has answered part of the run has shown where it hung.
		if len(h.open) == h.offers {
			h.suspect()
		}
		if d.void(h, now); !h.lingers {
			d.remove(h, now)
		}
	default:
		d.void(h, now)
	}
}

// suspect has the run's unanswered calls come again in short runs.
func (h *handed) suspect() {
	h.pair.suspects, h.pair.probe, h.pair.longestProbe = h.open[len(h.open)-1], 1, uint64(len(h.open)/leastProbes)
}
