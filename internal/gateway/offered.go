package gateway

import "time"

const (
	// A pair may have as many offers unanswered as its worker answered in the last one or two
	// answerPeriods, and firstOffers more. So however deep a backlog is, other pairs wait behind a few
	// seconds of it, and a quick worker doubles its pace with each answer.
	firstOffers  = 32
	answerPeriod = 2 * time.Second
	// maxRunOffers and maxRunPairs bound one read of a service's inboxes.
	maxRunOffers = 4096
	maxRunPairs  = 1024
)

// caller is the far end of a worker's pair.
type caller struct {
	ledger, service string
	lane            uint8
}

// offered is how far a stream has come with one pair's calls.
type offered struct {
	from caller
	// round and height are those of the last read. Until restarted is set, no offer of that round is sent.
	round, height uint64
	restarted     bool
	// These are indices: the last call that is decided, answered, offered, read and known to have arrived.
	decided, answered, sent, read, received uint64
	// stale means that the round may be over, and queued that the pair waits for its turn to be read.
	stale, queued bool
	// recent counts the answers since recentSince, and half of those of each period before.
	recent      uint64
	recentSince time.Time
}

// restart forgets the offers made so far.
func (o *offered) restart() {
	o.restarted, o.answered, o.sent, o.read = false, o.decided, o.decided, o.decided
}

// answer notes that the worker has dealt with the offers up to an index.
func (o *offered) answer(index uint64, now time.Time) {
	o.age(now)
	index = min(index, o.sent)
	if index > o.answered {
		o.recent, o.answered = o.recent+index-o.answered, index
	}
}

// decide notes that the calls up to an index need no answer any more.
func (o *offered) decide(index uint64) {
	o.decided = max(o.decided, index)
	o.answered, o.sent, o.read = max(o.answered, index), max(o.sent, index), max(o.read, index)
}

func (o *offered) age(now time.Time) {
	if periods := now.Sub(o.recentSince) / answerPeriod; periods > 0 {
		o.recent, o.recentSince = o.recent>>uint(periods), now
	}
}

// room is how many more calls may be offered. An unpaced stream is bound only by maxUndecided.
func (o *offered) room(maxUndecided uint64, paced bool) uint64 {
	room := maxUndecided - min(maxUndecided, o.sent-o.decided)
	if paced {
		unanswered := firstOffers + o.recent
		room = min(room, unanswered-min(unanswered, o.sent-o.answered))
	}
	return min(room, maxRunOffers)
}
