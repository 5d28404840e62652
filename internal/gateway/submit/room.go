package submit

import (
	"math"
	"time"

	"tidewater.example/ferry/internal/wire/route"
)

// A remoteFlow is the calls to a peer, or to one of its services, from when the gateway lets them go until their
// receipt. The ledger's blocks give its readings, and count the saved calls of all gateways and handlers.
//
// It has room for a call if those ahead of it would end in time at the flow's pace. Otherwise the call waits unsaved,
// which costs none of its timeout. So a wrong guess at the pace only delays a call. See journal/waiting-unsaved.md.
type remoteFlow struct {
	flow
	// unsaved is the part of the open calls that no block has counted yet. inLine more wait for room.
	unsaved, inLine int
	// heard is when a block last told of it, and named when the peer did.
	heard, named time.Time
	// begun is when it last took a call, and full when it last had no room for one.
	begun, full time.Time
	// stated is when a queue of some length was last stated.
	stated time.Time
	// grant is what the peer last said that it has room for, and callBytes the size of the flow's recent calls.
	grant     route.Grant
	callBytes float64
	// trip is how long a call takes that meets no queue, and sufficed when calls last kept to the budget that it gives.
	trip     time.Duration
	sufficed time.Time
	// behind says that a call has been late, and that the flow has yet to catch up with those in line.
	behind bool
	// grew is for the last period. outrun says that two running did, which no pause explains, and that the queue has
	// not shrunk back since.
	grew, outrun bool
	// shortest is the shortest timeout in use, which was last seen then.
	shortest time.Duration
	seen     time.Time
	passes   passes
}

// inTime is the part of a timeout that a call may be expected to use.
func inTime(timeout time.Duration) time.Duration { return timeout * 2 / 3 }

// A request is what a flow asks about a call.
type request struct {
	timeout, waited time.Duration
	// atHome is by how much its own ledger delays it, which is outside its timeout.
	atHome time.Duration
}

// hasRoom is the rule. A nil flow has room.
func (f *remoteFlow) hasRoom(call request, now time.Time) bool {
	if f == nil {
		return true
	}
	late := f.ages.age(now) > max(answerPatience/2, f.trip*3/2)+call.atHome
	// No block tells whether so few calls are late, or held.
	if late && f.open < leastTold {
		f.ages.restart(f.open, now)
		late = false
	}
	f.behind = late || f.isQueued(now) || f.behind && (f.inLine > 0 || f.limit(now) > 0)
	// Without grants, only a call's outcome can show that a peer which seems silent is holding the others.
	// And a peer that has stated a queue may say no more until it is called, though all that are left there hang.
	doubted := f.grant.Calls == 0 || f.stated.Equal(f.heard) && !f.heard.IsZero()
	asks := doubted && now.Sub(f.heard) > leastBlock && now.Sub(f.begun) > leastBlock
	if asks || f.open < f.room(call, now) {
		return true
	}
	f.full = now
	return false
}

// room is the calls that end in time. While none is late the flow is believed to pass what the peer grants, and
// otherwise only what it has shown.
func (f *remoteFlow) room(call request, now time.Time) int {
	timeout := call.timeout
	// Saved calls cannot be refused, so a long timeout would let a growing queue hide its overload for minutes.
	if f.outrun && f.isQueued(now) || f.limit(now) > 0 {
		timeout = min(timeout, max(answerPatience, 3*f.trip))
	}
	if timeout >= longTimeout && (!f.behind || f.isSilent(now)) {
		return math.MaxInt
	}
	// A route keeps its order, so for a while a call that has time gives way to those that have less.
	if f.behind && call.waited < answerPatience && now.Sub(f.seen) < timeoutMemory {
		timeout = min(timeout, max(f.shortest, answerPatience))
	}
	budget := f.budget(timeout, now) + call.atHome
	if f.behind {
		return max(leastLimit, f.passing(budget-max(0, now.Sub(f.moved)-f.span)))
	}
	return max(fewCalls, callsIn(budget, max(f.pace, f.granted())))
}

// budget is how long a call may be expected to take. Pairs take turns in a stated queue, so some of its calls wait
// several times as long as most. Once calls are refused, a longer queue would save none of them.
func (f *remoteFlow) budget(timeout time.Duration, now time.Time) time.Duration {
	budget := max(inTime(timeout), f.trip*3/2)
	switch {
	case timeout >= longTimeout || !f.isQueued(now):
		return budget
	case f.limit(now) > 0:
		return min(budget, f.trip+min(timeout/8, toleratedWait))
	default:
		return min(budget, f.trip+timeout/4)
	}
}

func (f *remoteFlow) isQueued(now time.Time) bool { return now.Sub(f.stated) < statedMemory+f.span }

// granted is in calls a second. A peer that answers and grants nothing is under rules 6.
func (f *remoteFlow) granted() float64 {
	if f.grant.Calls == 0 && !f.moved.IsZero() {
		return math.MaxInt32
	}
	return min(float64(f.grant.Calls), float64(f.grant.Bytes)/max(f.callBytes, 1))
}

// noteTimeout takes that of a call that any gateway or handler has made. A nil flow notes nothing.
func (f *remoteFlow) noteTimeout(timeout time.Duration, now time.Time) {
	if f != nil && (timeout <= f.shortest || now.Sub(f.seen) > timeoutMemory/2) {
		f.shortest, f.seen = timeout, now
	}
}

// take takes a reading, once open is up to date.
func (f *remoteFlow) take(r reading, now time.Time, limits Limits) {
	// A peer may count a few calls as waiting that are only at work, so those must also be late.
	if f.heard = now; r.waiting > max(fewCalls, f.passing(leastBlock)) ||
		r.waiting > f.passing(shortWait) && f.ages.age(now) > f.trip+shortWait {
		f.stated = now
	}
	if !f.read(r, now) {
		return
	}
	// A limit soon brings a queue's calls within their budget. If it cannot, it is the way that has grown longer.
	if f.inLine == 0 || f.isQueued(now) || f.took <= f.budget(f.shortest, now)+shortWait {
		f.sufficed = now
	}
	if f.trip == 0 || f.took < f.trip || now.Sub(f.sufficed) > 2*f.took+f.span {
		f.trip = max(f.took, sourceSteps*limits.saving())
	}
	l := load{calls: f.open + f.inLine, beyond: f.beyond(), proof: peerBurst}
	if now.Sub(f.full) <= f.span {
		l.waiting = f.inLine
	}
	// A worker that keeps up still has calls waiting, and many if its blocks are slow. So those must also be growing.
	deep := f.last.waiting > f.passing(max(limits.tolerated(), f.trip/2)) && f.gain(l) > 0
	if l.queued = f.inLine > 0 || f.behind; l.beyond > 0 {
		l.queued, l.patience = f.inLine > 0 || deep, f.trip*3/2
	}
	grew := f.judge(&f.meter, l, now, limits) && (deep || f.inLine > 0)
	f.grew, f.outrun = grew, grew && f.grew || f.outrun && f.grown > 0
}

// beyond counts the saved calls that are part of its queue. Short timeouts keep those few, and a peak needs the slack.
func (f *remoteFlow) beyond() int {
	if f.shortest <= answerPatience {
		return 0
	}
	return f.last.waiting
}
