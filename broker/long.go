package broker

import (
	"fmt"
	"time"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// A long call has a place in a window of its own (L1). So a pending call takes no room from others, and its ending
// needs none.
const (
	// One callee may have as many as the route's window has calls, and all of them so many times that.
	routeLongWindows = 2
	// A peer that has not named the feature is greeted at most once in askEvery. Its callers are told to try again
	// for askPatience after that, and for as long as it has named no feature at all.
	askEvery    = time.Minute
	askPatience = 15 * time.Second

	longestDelayMs = int64(limit.TimerDelay / time.Millisecond)
	// No call has a later deadline, unless its source's clock is further ahead than a wrong time zone would put it.
	farthestDeadline = limit.Timeout + 15*time.Hour
)

// longTally counts the long calls of a route, of one of its callees, or of a source's pair.
type longTally struct {
	// open are this ledger's, and have no outcome. pending are those of them that the peer has deferred and not ended.
	open, pending uint64
	// deferred are the peer's that are pending here, and overdue those of them that their deadlines did not end.
	deferred, overdue uint64
	// first is no more than the index of any of a pair's that is pending.
	first uint64
	// askedMs is when a long call last had the peer greeted.
	askedMs int64
	// endedIn is the route's last segment with an ending.
	endedIn uint64
	// legBytes is the size of the peer's legs that are pending here. inDoubt counts legs either way.
	legBytes, inDoubt uint64
	// No deal with a leg on the peer is prepared here unless its deadline is later than disownedMs (D5).
	disownedMs int64
	places     longPlaces
}

func (s *state) longTally(owner []byte) (t longTally) {
	if stored := s.reader.Get(s.keys.plain(tagLongTally, owner)); stored != nil {
		r := codec.NewReader(stored)
		t.open, t.pending, t.deferred, t.overdue, t.first = r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()
		t.askedMs, t.endedIn, t.legBytes, t.inDoubt, t.disownedMs = r.Int(), r.Uint(), r.Uint(), r.Uint(), r.Int()
		if r.Len() > 0 {
			t.places = longPlaces{counted: r.Uint(), taken: r.Uint(), bytes: r.Uint()}
		}
		if r.Len() > 0 {
			t.places.movedMs = r.Int()
		}
		mustDecode("long calls", r.Done())
	}
	return t
}

func (b *Block) editLongTally(owner []byte, edit func(*longTally)) {
	t := b.longTally(owner)
	edit(&t)
	if key := b.keys.plain(tagLongTally, owner); t == (longTally{}) {
		b.store.Delete(key)
	} else {
		out := codec.AppendUints(b.value[:0], t.open, t.pending, t.deferred, t.overdue)
		out = codec.AppendUints(out, t.first, uint64(t.askedMs), t.endedIn)
		out = codec.AppendUints(out, t.legBytes, t.inDoubt, uint64(t.disownedMs))
		if t.places != (longPlaces{}) {
			out = codec.AppendUints(out, t.places.counted, t.places.taken, t.places.bytes)
		}
		if t.places.movedMs != 0 {
			out = codec.AppendUints(out, uint64(t.places.movedMs))
		}
		b.set(key, out)
	}
}

// calleeID and longID own the tallies of a source's callee and pair. Each extends the id of the one before.
func (p *pair) calleeID() []byte {
	return codec.AppendBytes(append([]byte(nil), p.routes.id...), p.name.To)
}

func (p *pair) longID() []byte {
	return append(codec.AppendBytes(p.calleeID(), p.name.From), p.name.Lane)
}

// refuseLong returns the refusal of a long call on a pair, if there is one. A call that its handler insists on, and
// whose long window stands still, is saved as expired. Its destination then keeps nothing of it (L1).
func (h *handlerContext) refuseLong(p *pair, op *txn.Op, t *target) event.Result {
	b, r := h.block, p.routes
	needs, kind, rules := route.ReadsLong, "long calls", txn.LongRules
	if len(op.Terms) > 0 {
		needs, kind, rules = route.ReadsDeals|route.ReadsDealTerms, "deals with terms", txn.DealTermsRules
	} else if op.Deal {
		needs, kind = route.ReadsDeals, "deals"
	}
	// A peer that has named no feature has those of the oldest rules all the same.
	if !b.knows(r, needs) && (r.told.reads != 0 || !firstFeatures.Has(needs) || !h.insistsNow()) {
		return b.refuseStranger(r, kind, rules)
	}
	if whole, _ := h.outgrowsLong(p, op); whole {
		return event.Result{Code: event.TooLarge, Detail: codeTooManySends}
	}
	full := h.fullLongWindow(p, op)
	if full == nil || t.expired {
		return event.Result{}
	}
	if t.expired = b.standsStill(&full.places) && h.givesUp(); t.expired {
		return event.Result{}
	}
	why := fmt.Sprintf("%s to %s is at its limit of %d %s", full.name, r.peer.Name, full.limit, full.unit)
	return b.refuseAsFull(why)
}

// knows reports whether a peer has named a feature. It greets a stranger again from time to time, since a peer under
// rules 4 forgets a greeting.
func (b *Block) knows(r *peerRoutes, feature route.Features) bool {
	if r.told.reads == 0 && b.nowMs >= b.longTally(r.id).askedMs+askEvery.Milliseconds() {
		r.told.greeted, r.told.hasNews, r.dirty = false, true, true
		b.editLongTally(r.id, func(t *longTally) { t.askedMs = b.nowMs })
	}
	// A rotation or a suspension may have put the last greeting off.
	r.dirty = r.dirty || b.owesGreeting(r)
	return r.told.reads.Has(feature)
}

func (b *Block) refuseStranger(r *peerRoutes, kind string, rules int) event.Result {
	if b.nowMs < b.longTally(r.id).askedMs+askPatience.Milliseconds() {
		refusal := refuse(event.Unsupported, "%s is being asked whether it takes %s", r.peer.Name, kind)
		refusal.RetryAfter = b.retryAfter()
		return refusal
	}
	refusal := refuse(event.Unsupported, "%s has not said that it takes %s: it is out of reach, or needs rules %d",
		r.peer.Name, kind, rules)
	if r.told.reads == 0 {
		refusal.RetryAfter = b.retryAfter()
	}
	return refusal
}
