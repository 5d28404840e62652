package decide

import "time"

// A Parcel is one delivery. The route never looks inside it.
type Parcel struct {
	// After is the segment that it continues, and Last its own last segment.
	After, Last uint64
	Bytes       []byte
}

// A Head is what the source says about the route.
type Head struct {
	Segment uint64
	// Link is zero if it is not known.
	Link [32]byte
	// Size is the length of that segment's delivery, if known.
	Size int
	// Beside is the size of the rest of the block, which the same relay may have to forward first.
	Beside int
	// Busy is how long the source's node took to execute that segment's block, if known.
	Busy time.Duration
	// Delivery is the delivery of that one segment, if the source pushed it.
	Delivery []byte
}

// Carrier says whose offer caused a notice.
type Carrier uint8

// The carriers, by their rank against this relay's.
const (
	Nobody Carrier = iota
	Self
	Higher
	Lower
)

// Answer is the destination's reply to one of this relay's deliveries.
type Answer uint8

// The answers. A notice that answers nothing has NoAnswer.
const (
	NoAnswer Answer = iota
	Accepted
	Duplicate
	// Refused is a gap, a bad proof, a full mempool or a frozen peer.
	Refused
)

// A Cursor is what the destination says about the route.
type Cursor struct {
	// Pending is the last segment in a block or in the mempool. It may fall.
	Pending uint64
	// Link is Pending's link, or zero if it is not known.
	Link [32]byte
	// Blocked is set while the route is frozen or its mempool is full.
	Blocked bool
	// Carrier offered a delivery that ended at Offered.
	Carrier Carrier
	Offered uint64
	Answer  Answer
}

// Interest is what the relay wants to hear from the source.
type Interest uint8

// The interests. Unchanged asks for nothing to be sent.
const (
	Unchanged Interest = iota
	Heads
	Deliveries
)

// Effects is what the caller owes after [Route.Next].
type Effects struct {
	// WatchSource sets the interest at the source, which answers with its head.
	WatchSource Interest
	// WatchDestination asks the destination for its cursor, now and as it moves.
	WatchDestination bool
	// Late, if not zero, is by how much a higher-ranked relay's delivery took longer than its distance
	// and size explain. It is for [Lateness.Observe].
	Late time.Duration
	// DoubtSource means that the source's node may be silent or behind the ledger's other nodes.
	DoubtSource bool
	// Fetch asks the source for the deliveries after segment FetchAfter. Report
	// the result, or the failure, with [Route.Fetched].
	Fetch      bool
	FetchAfter uint64
	// Deliver lists parcels to verify and submit in order. At the first that
	// fails, stop and call [Route.Unsent]. The next call of Next reuses it.
	Deliver []Parcel
	// Deadline is when to call Next if nothing happens; 0 for never.
	Deadline time.Duration
	// Done means that an adopter has no more part in the route: end both
	// watches and drop it.
	Done bool
}

// SetRank reports the rank that this relay now acts in. One that has become the first takes the route as
// soon as it is behind. A former owner carries on until another is seen to deliver.
func (r *Route) SetRank(rank int) {
	if rank != r.role.rank {
		r.role.rank, r.role.promoted = rank, rank == 0
	}
}

// SetRoundTrips reports the sum of the measured round trips to both ledgers.
func (r *Route) SetRoundTrips(sum time.Duration) { r.roundTrips = sum }

// SetSpread reports the sum of [NodeSpread] over the route's ledgers that have several nodes.
func (r *Route) SetSpread(sum time.Duration) { r.spread = sum }

// SetAllowance reports [Lateness.Allowance].
func (r *Route) SetAllowance(allowance time.Duration) { r.allowance = allowance }

// SetStrain says how late most ledgers are answering the relay, which lengthens its waits and timeouts.
func (r *Route) SetStrain(strain time.Duration) { r.strain = strain }

// SourceConnected reports a new stream to the source, or the loss of one.
func (r *Route) SourceConnected(up bool) {
	// The head is forgotten too: a ledger restored from a backup has a lower one.
	r.sourceUp, r.interest, r.head = up, Unchanged, Head{}
	r.source, r.fetch = request{wanted: true}, request{}
	r.retryAt = 0
}

// DestinationConnected reports a new stream to the destination, or the loss of one.
func (r *Route) DestinationConnected(up bool) {
	r.destinationUp, r.destination = up, request{wanted: true}
	r.pipe.reset()
	r.retryAt, r.behind = 0, false
}

// Head reports a notice from the source.
func (r *Route) Head(now time.Duration, head Head) {
	r.source.open, r.toldSize = false, head.Size
	if head.Delivery != nil && head.Segment > r.cursor.Pending && r.destinationUp {
		r.pipe.hold(Parcel{After: head.Segment - 1, Last: head.Segment, Bytes: head.Delivery})
	}
	r.raiseHead(now, head)
}

// Fetched reports the parcels that a Fetch brought; none if it failed.
func (r *Route) Fetched(now time.Duration, parcels []Parcel) {
	if !r.fetch.open {
		return
	}
	r.fetch.open = false
	if r.fork.fetching {
		r.fork.fetching, r.fork.evidence = false, parcels[:min(len(parcels), 1)]
		return
	}
	if len(parcels) == 0 || parcels[0].After > r.fetchAfter || parcels[len(parcels)-1].Last <= r.fetchAfter {
		// The source is stale, or it pruned what a stale cursor still lacks.
		r.fail(now)
		return
	}
	for _, parcel := range parcels {
		r.pipe.hold(parcel)
	}
	r.raiseHead(now, Head{Segment: parcels[len(parcels)-1].Last})
}

// Fetching reports that the link to the source is moving, so the open Fetch has a whole timeout again.
func (r *Route) Fetching(now time.Duration) {
	if r.fetch.open {
		r.fetch.sentAt = now
	}
}

// Delivering reports that the link to the destination is moving, so what is on its way has a whole timeout again.
func (r *Route) Delivering(now time.Duration) { r.pipe.heardAt = now }

// WantsFetch is false once another relay has moved the route, and what a Fetch brings would be dropped.
func (r *Route) WantsFetch() bool { return r.role.carrying || r.steppingIn || r.fork.fetching }

// FetchDropped reports that the caller has given up an unwanted Fetch. That is no failure.
func (r *Route) FetchDropped() { r.fetch.open = false }

// Cursor reports a notice from the destination.
func (r *Route) Cursor(now time.Duration, cursor Cursor) {
	r.destination.open = false
	if cursor.Answer == Accepted || cursor.Answer == Duplicate {
		// An answer is fresher than a cursor that contradicts it.
		if cursor.Pending < cursor.Offered {
			cursor.Pending, cursor.Link = cursor.Offered, [32]byte{}
		}
	}
	old, waited := r.cursor, r.behind
	r.cursor = cursor
	if cursor.Pending != old.Pending || cursor.Blocked != old.Blocked {
		// Whoever carries the route gets a whole wait to make the next move.
		r.behind, r.retryAt = false, 0
	}
	if cursor.Pending > old.Pending {
		r.failures = 0
		if cursor.Carrier != Nobody {
			r.checkUntil = 0
		}
	} else if cursor.Pending < old.Pending {
		r.pipe.spoil()
	}
	flying := r.pipe.flightBytes
	if expected := r.pipe.spoiled; cursor.Answer != NoAnswer && r.pipe.answer(now, cursor.Offered) {
		r.answered(now, cursor.Answer, flying-r.pipe.flightBytes, expected)
	}
	if cursor.Blocked {
		r.role.blocked()
	}
	switch cursor.Carrier {
	case Higher:
		cameFirst := cursor.Pending > old.Pending || cursor.Offered > r.head.Segment
		if cameFirst || cursor.Offered == r.head.Segment && now-r.headAt <= r.inTime(now) {
			r.role.standDown(now)
		}
		if cursor.Pending > old.Pending {
			r.slowness.moved(now, cursor.Pending < r.head.Segment)
		}
		if cursor.Pending > old.Pending && r.behindAt != 0 {
			r.slowness.observe(now-r.behindAt, r.head.Size)
		}
		// An adopter may be seeing a takeover, and does not know since when the route has been behind.
		if wait := r.wait(now, r.head.Size); cursor.Pending > old.Pending && waited && !r.role.adopter() {
			r.late = now - r.owedAt(wait) - (Wait(r.roundTrips, min(r.head.Size, maxDeliveryBytes)) - baseWait)
			r.late = max(r.late, 0)
		}
	case Lower:
		if cursor.Pending > old.Pending {
			r.role.reclaim(now)
		}
	case Nobody, Self:
	}
	if cursor.Pending != old.Pending {
		r.behindAt = 0
	}
}

// Unsent reports that a parcel of the last Effects, and those after it, were
// not submitted: it failed verification, or the stream had no room.
func (r *Route) Unsent(now time.Duration, parcel Parcel) {
	r.pipe.unsend(parcel.Last)
	r.fail(now)
}

func (r *Route) raiseHead(now time.Duration, head Head) {
	head.Delivery = nil
	switch {
	case head.Segment > r.head.Segment:
		// A block may cut several segments, and its last is the smallest.
		if now-r.headAt < baseWait {
			head.Size = max(head.Size, r.head.Size)
		}
		r.head, r.headAt = head, now
	case head.Segment == r.head.Segment && head.Link != [32]byte{}:
		r.head.Link = head.Link
	}
}

func (r *Route) answered(now time.Duration, answer Answer, bytes int, refusalExpected bool) {
	switch answer {
	case Accepted:
		r.role.won(bytes)
		r.pipe.answered.Add(now, r.roundTrips, bytes)
	case Duplicate:
		// A burst of duplicates, as after a pause, is one lost race.
		if r.pipe.idle() {
			r.role.lost(now)
		}
	case Refused:
		if !refusalExpected {
			r.backOff(now)
		}
		r.pipe.spoil()
	case NoAnswer:
	}
}
