package relay

import (
	"cmp"
	"context"
	"maps"
	"time"

	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/hold"
)

// A node that lies can change no route, but can stop the relays that use it: it keeps heads to itself, or claims
// deliveries that it drops. An audit compares what it has told the relay with all the ledger's nodes.
const (
	// suspectEvery is how often the relay looks for a reason, while any route is in trouble.
	suspectEvery = 250 * time.Millisecond
	// auditGrace lets a standby mend a route first, since an audit opens connections to all the nodes.
	auditGrace = 125 * time.Millisecond
	// auditRest spaces the audits of a link on which a route is stuck for some other cause.
	auditRest = time.Second
	// nodeSkew is how far apart sound nodes of a quiet machine may see one event.
	nodeSkew = 100 * time.Millisecond
	// slowLinkFor is how long one node's delay counts toward the finding that the link is slow.
	slowLinkFor = 5 * time.Minute
	// A relay changes nodes for a route that has failed so often in a row. Its rests double while that does not help.
	failuresToChange   = 3
	maxChangeDoublings = 7
)

// told is what the nodes in use have said of a route, whatever else the relay has learned.
type told struct {
	head, cursor uint64
	blocked      bool
	// accepted counts the notices in a row that said the relay's own delivery was.
	accepted int
	// assumed says that cursor is what a tacit delivery should have made it.
	assumed bool
	// unevenAt is since when the route has been blocked or its ends have differed, and offeredAt and watchedAt since
	// when a delivery and a watch have awaited the destination's answer. Each is zero otherwise.
	unevenAt, offeredAt, watchedAt time.Duration
	// bulkyUntil is bulkyFor after the route's last large delivery.
	bulkyUntil time.Duration
}

func (t *told) note(now time.Duration) {
	if t.head == t.cursor && !t.blocked {
		t.unevenAt = 0
	} else if t.unevenAt == 0 {
		t.unevenAt = now
	}
}

// An account is a track's state at one moment.
type account struct {
	told
	decide.Status
	from, to         *stream
	fetching, closed bool
	// settled says that the destination has echoed every request, and so should have answered them.
	settled   bool
	auditable bool
	levelBy   time.Duration
}

func (t *track) account() account {
	t.mu.Lock()
	defer t.mu.Unlock()
	return account{
		told: t.told, Status: t.core.Status(), from: t.from, to: t.to, fetching: t.fetching != nil, closed: t.closed,
		settled: t.to != nil && t.to.settled(), auditable: t.auditable(), levelBy: t.levelBy(),
	}
}

// suspectForEver audits both ends of each route that does not come level.
func (r *relay) suspectForEver(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.trouble:
		}
		for _, t := range r.allTracks() {
			t.suspect()
		}
		wake.Sleep(ctx, suspectEvery)
	}
}

// levelBy is when the route's ends should agree again, or zero if there is nothing to audit. It needs the lock.
func (t *track) levelBy() time.Duration {
	if !t.auditable() || t.told.unevenAt == 0 {
		return 0
	}
	return decide.Due(t.to.timetable(), t.told.unevenAt, max(t.source.skew(), t.destination.skew()), 1) + auditGrace
}

func (t *track) auditable() bool {
	return t.from != nil && t.to != nil && (t.source.client.Witnesses() > 1 || t.destination.client.Witnesses() > 1)
}

// watchForTrouble wakes suspectForEver if it has work here. It returns the core's deadline, or an earlier one to look
// again at. It needs the lock.
func (t *track) watchForTrouble(now, deadline time.Duration) time.Duration {
	levelBy, failing := t.levelBy(), t.core.Status().Failures >= failuresToChange
	if failing && t.auditable() || levelBy != 0 && now >= levelBy {
		wake.Raise(t.relay.trouble)
		levelBy = now + suspectEvery
	}
	if levelBy == 0 {
		return deadline
	}
	return min(levelBy, cmp.Or(deadline, levelBy))
}

func (t *track) suspect() {
	a, now := t.account(), t.relay.now()
	if !a.auditable {
		return
	}
	if a.levelBy != 0 && now >= a.levelBy {
		t.source.auditIfRested(now)
		t.destination.auditIfRested(now)
	}
	if a.Pending != t.failedAt {
		t.changes, t.failedAt = 0, a.Pending
	}
	// A false delivery and a false trust root look alike, so the ends take turns.
	if a.Failures >= failuresToChange && !a.fetching && now >= t.mayChangeAt {
		rest := suspectEvery<<min(t.changes, maxChangeDoublings) + restStrains*t.relay.strained(now)
		t.changes, t.mayChangeAt = t.changes+1, now+rest
		if end := [...]*link{t.destination, t.source}[t.changes%2]; end.client.Witnesses() > 1 {
			end.client.Move()
		}
	}
}

// skew is how long the node in use may differ from the others.
func (l *link) skew() time.Duration {
	now := l.relay.now()
	return nodeSkew + l.roundTrip() + l.relay.allowance(now) + decide.WaitStrains*l.relay.strained(now)
}

func (l *link) auditIfRested(now time.Duration) {
	if int64(now) >= l.mayAuditAt.Load() && l.mayInquire(now) && l.audit() {
		l.mayAuditAt.Store(int64(now + auditRest + restStrains*l.relay.strained(now)))
	}
}

// audit reports whether it has begun one. It does not block.
func (l *link) audit() bool {
	s := l.stream.Load()
	if s == nil || l.client.Witnesses() == 1 || !l.auditing.CompareAndSwap(false, true) {
		return false
	}
	l.relay.workers.Go(func() {
		defer l.auditing.Store(false)
		// Only a destination holds, so a false source is found without waiting for a release.
		found := l.findFault(s, hold.Timetable{}, 0)
		timetable, apart := s.timetable(), l.client.Node().Apart
		if found.words != "" && (apart > 0 || !found.ofSource && timetable.Interval > 0) {
			found = l.findFault(s, timetable, apart)
		}
		if found.words == "" || l.stream.Load() != s || s.midway() && l.blamesTheLink(s) {
			return
		}
		l.relay.config.Logger.Info("leaving a node that the others do not bear out", "ledger", l.name,
			"node", l.client.Node().Name, "fault", found.words)
		// Other adapters hear of a delivery only from a block, and a busy chain may keep it out of any number.
		if apart > 0 && found.unshared {
			l.client.Doubt()
		} else {
			l.client.Shun()
		}
		l.relay.inquiries.reward()
	})
	return true
}

// blamesTheLink is for a node whose news may only be waiting behind a large message. A liar could trickle one, so that
// is believed only once so many nodes have done it that one is sound. The belief lasts to the end of the message,
// however long that takes.
func (l *link) blamesTheLink(s *stream) bool {
	l.lateMidway[l.client.Node().Name] = l.relay.now()
	heardAt := time.Duration(s.heardAt.Load())
	maps.DeleteFunc(l.lateMidway, func(_ string, at time.Duration) bool { return heardAt-at > slowLinkFor })
	return len(l.lateMidway) >= l.client.Witnesses()
}

// A fault is what an audit has found in the node in use. It has no words if there is none.
type fault struct {
	words    string
	ofSource bool
	// unshared says that the node has a delivery which the others lack.
	unshared bool
}

// findFault surveys the nodes between two accounts of each route. What the node in use said before, others must
// have by then, and what others have then, it must have said after.
func (l *link) findFault(s *stream, timetable hold.Timetable, apart time.Duration) (found fault) {
	settle := func(skew time.Duration) bool {
		now := l.relay.now()
		return wake.Sleep(s.ctx, decide.Due(timetable, now, skew, 1)-now+apart)
	}
	before := map[*track]account{}
	for _, t := range l.relay.allTracks() {
		if t.source == l || t.destination == l {
			before[t] = t.account()
		}
	}
	if len(before) == 0 || !settle(l.skew()) {
		return fault{}
	}
	asked := time.Now()
	panel := panel{witnesses: l.client.Witnesses()}
	for _, response := range l.client.SurveyAll(s.ctx) {
		if survey, err := readBrief(response.GetBrief()); err == nil {
			panel.surveys = append(panel.surveys, survey)
		}
	}
	if len(panel.surveys) <= panel.witnesses || !settle(l.skew()+time.Since(asked)) {
		return fault{}
	}
	for t, first := range before {
		if last := t.account(); first.from == s && last.from == s && !last.closed {
			if words := panel.ofSource(t.destination.name, first, last); words != "" {
				return fault{words: words, ofSource: true}
			}
		} else if first.to == s && last.to == s && !last.closed {
			lags := t.mayLag(panel, last.told, l.relay.now())
			found = cmp.Or(found, panel.ofDestination(t.source.name, first, last, lags))
		}
	}
	return found
}

// A panel is the surveys of a ledger's nodes, of which so many include a sound one.
type panel struct {
	surveys   []survey
	witnesses int
}

func (p panel) bearsOut(peer string, holds func(routeEnds) bool) bool {
	count := 0
	for _, survey := range p.surveys {
		if holds(survey[peer]) {
			count++
		}
	}
	return count >= p.witnesses
}

func (p panel) ofSource(peer string, first, last account) string {
	switch {
	case !p.bearsOut(peer, func(e routeEnds) bool { return e.head >= first.head }):
		return "it told of a segment for " + peer + " that they lack"
	case p.bearsOut(peer, func(e routeEnds) bool { return e.head > last.head }):
		return "it has not told of a segment for " + peer
	}
	return ""
}

// ofDestination does not blame a node for being ahead of the others, or fuller, if they may only lag.
func (p panel) ofDestination(peer string, first, last account, lags bool) fault {
	switch {
	case !lags && !p.bearsOut(peer, func(e routeEnds) bool { return e.cursor >= min(first.cursor, last.cursor) }):
		return fault{words: "it claims a delivery from " + peer + " that they lack", unshared: true}
	case p.bearsOut(peer, func(e routeEnds) bool { return e.cursor > last.cursor }):
		return fault{words: "it has not told of a delivery from " + peer}
	case !lags && first.blocked && last.blocked && !p.bearsOut(peer, func(e routeEnds) bool { return !e.open }):
		return fault{words: "it takes nothing from " + peer + ", and they do"}
	case first.settled && first.offeredAt != 0 && last.offeredAt == first.offeredAt:
		return fault{words: "it ignores a delivery from " + peer}
	case first.settled && first.watchedAt != 0 && last.watchedAt == first.watchedAt:
		return fault{words: "it does not tell its cursor for " + peer}
	}
	return fault{}
}
