package gateway

import (
	"strings"
	"time"

	"tidewater.example/ferry/internal/wire/event"
)

const (
	// A pair may have as many offers unanswered as its worker answered in the last one or two
	// answerPeriods, and firstOffers more, if the stream's window has room. So however deep a backlog is,
	// other pairs wait behind a few seconds of it, and a quick worker doubles its pace with each answer.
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

func callerAt(place event.Place) caller { return caller{place.Peer, place.Pair.From, place.Pair.Lane} }

// clone lets go of the block that the names are in.
func (c caller) clone() caller {
	return caller{strings.Clone(c.ledger), strings.Clone(c.service), c.lane}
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
	recent        tally
	// counted is the unanswered offers that the stream's window knows of.
	counted uint64
	// firstSince is the block from which the first undecided call has been that.
	firstSince uint64
	// redoneBy is the block by which a new holder has answered that call, if this stream's answer was in vain.
	redoneBy uint64
}

// restart forgets the offers made so far.
func (o *offered) restart() {
	o.restarted, o.answered, o.sent, o.read = false, o.decided, o.decided, o.decided
}

func (o *offered) unanswered() uint64 { return o.sent - o.answered }

// answer notes that the worker has dealt with the offers up to an index, and returns how many those are.
func (o *offered) answer(index uint64, now time.Time) uint64 {
	count := max(min(index, o.sent), o.answered) - o.answered
	o.recent.age(now, answerPeriod)
	o.recent.count, o.answered = o.recent.count+count, o.answered+count
	return count
}

// decide notes that the calls up to an index need no answer any more, as of a block.
func (o *offered) decide(index, height uint64) {
	if index > o.decided {
		o.decided, o.firstSince, o.redoneBy = index, height, 0
	}
	o.answered, o.sent, o.read = max(o.answered, index), max(o.sent, index), max(o.read, index)
}

// room is how many more calls may be offered. An unpaced stream is bound only by maxUndecided.
func (o *offered) room(maxUndecided uint64, paced bool) uint64 {
	room := maxUndecided - min(maxUndecided, o.sent-o.decided)
	if paced {
		most := firstOffers + o.recent.count
		room = min(room, most-min(most, o.unanswered()))
	}
	return min(room, maxRunOffers)
}
