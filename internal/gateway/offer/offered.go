package offer

import (
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// caller is the far end of a worker's pair.
type caller struct {
	ledger, service string
	lane            uint8
}

func callerAt(place event.Place) caller { return caller{place.Peer, place.Pair.From, place.Pair.Lane} }

func callerOf(pair *ferryv1.Pair) caller {
	ledger, service, _ := strings.Cut(pair.GetFrom(), "/")
	return caller{ledger, service, uint8(pair.GetLane())}
}

// clone lets go of the block that the names are in.
func (c caller) clone() caller {
	return caller{strings.Clone(c.ledger), strings.Clone(c.service), c.lane}
}

func (c caller) address() contract.Address {
	return contract.Address{Ledger: c.ledger, Service: c.service}
}

func (c caller) lot() int { return txn.LotOf(c.ledger, c.service, c.lane) }

// op begins an operation on the caller's pair with a service.
func (c caller) op(kind txn.Kind, service string, round uint64) txn.Op {
	return txn.Op{Kind: kind, Service: service, Peer: c.address(), Lane: c.lane, Round: round}
}

// offered is how far a stream has come with one pair's calls.
type offered struct {
	from caller
	lot  int
	// round and height are those of the last read. Until restarted is set, no offer of that round is sent.
	round, height uint64
	restarted     bool
	// announced is the round that blocks last gave, and decidedAt the last block that may have a verdict on the pair.
	announced, decidedAt uint64
	// These are indices: the last call that is decided, answered, offered, read and known to have arrived.
	decided, answered, sent, read, received uint64
	// stale means that the round may be over, and queued that the pair waits for its turn to be read.
	stale, queued bool
	// unknown says that no read or block has told where the pair stands since it last had a call.
	unknown bool
	// early is the pair's early run, until its calls are known to have arrived or its round to be over.
	early *early
	// tested is what that was when the read in progress began. Such a read is of calls that have been offered.
	tested *early
	// room is how many calls the read in progress may offer.
	room   uint64
	recent tally
	// counted is what the stream's sums have of the pair.
	counted struct{ unanswered, undecided uint64 }
	// firstSince is the block from which the first undecided call has been that.
	firstSince uint64
	// If this stream's answer to that call was in vain, a new holder needs redoTakes intervals from block redoSince.
	redoSince, redoTakes uint64
	// inherited is the last call that another copy has had in hand.
	inherited uint64
	runs
	timing
	expiries
}

// restart forgets the offers made so far.
func (o *offered) restart() {
	o.restarted, o.answered, o.sent, o.read = false, o.decided, o.decided, o.decided
	o.expiries.restart()
}

func (o *offered) unanswered() uint64 { return o.sent - o.answered }

func (o *offered) undecided() uint64 { return o.sent - o.decided }

// isOnOffer reports whether the worker has been offered a call that is undecided. It is false for nil.
func (o *offered) isOnOffer() bool { return o != nil && o.undecided() > 0 }

// unread is the most calls that a read could find.
func (o *offered) unread() uint64 {
	if o.stale {
		return excess(o.received, o.decided)
	}
	return excess(o.received, o.read)
}

// answer notes that the worker has dealt with the offers up to an index, and returns how many those are.
func (o *offered) answer(index uint64, now time.Time) uint64 {
	count := excess(min(index, o.sent), o.answered)
	o.recent.age(now, answerPeriod)
	o.recent.count, o.answered = o.recent.count+count, o.answered+count
	return count
}

// decide notes that the calls up to an index need no answer any more, as of a block.
func (o *offered) decide(index, height uint64) {
	if index > o.decided {
		o.decided, o.decidedAt, o.firstSince, o.redoTakes = index, max(o.decidedAt, height), height, 0
	}
	o.answered, o.sent, o.read = max(o.answered, index), max(o.sent, index), max(o.read, index)
}
