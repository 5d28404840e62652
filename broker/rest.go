package broker

import (
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
)

// RestRules is the first version of the rules that heeds Env.Rests.
const RestRules = registry.GuardedRules

// A Rest keeps a block from reaching a run, and from all that waits in line with it (R23). Like a Limit it changes
// no verdict, so any Rest is safe. See journal/resting.md.
type Rest struct {
	skip.Call
	// OfPeer has it cover that kind of work on all the service's pairs with that ledger.
	OfPeer bool
}

// WorkOf names the limit that a call's run counts against.
func WorkOf(call skip.Call) Work { return Work{call.Service(), call.ByKey()} }

// Covers reports whether the rest holds up a run. Appointments wait in line by peer, and behind the service's timers,
// since no call is abandoned before a timer that was due in time to complete it.
func (r Rest) Covers(call skip.Call) bool {
	switch {
	case WorkOf(r.Call) != WorkOf(call):
		return false
	case r.OfPeer && r.Peer() == call.Peer():
		return true
	case isAppointed(r.Call):
		return isAppointed(call) && (r.Handler == "Timer" || r.Peer() == call.Peer())
	}
	return !isAppointed(call) && r.Pair == call.Pair
}

func isAppointed(call skip.Call) bool {
	return slices.Contains([]string{"Timer", "Abandon", "Commit", "Abort"}, call.Handler)
}

func (b *Block) readRests() {
	if b.settings.versions.Rules < RestRules {
		return
	}
	for _, rest := range b.env.Rests {
		if b.rests = append(b.rests, rest); isAppointed(rest.Call) && b.waitsWithTimers(rest.Call) {
			b.rests = append(b.rests, Rest{Call: skip.Call{Handler: "Timer", Pair: b.ownPair(rest.Service())}})
		}
	}
}

// waitsWithTimers reports whether earlier rules have left a pending call's appointment in its service's own calendar.
func (b *Block) waitsWithTimers(call skip.Call) bool {
	view := b.broker.View(b.store)
	p, err := view.find(namedPair(call.Pair))
	if err != nil {
		return false
	}
	d, pending := view.deferred(p, call.Index)
	return pending && !d.apart
}

func namedPair(pair contract.Pair) *ferryv1.Pair {
	return &ferryv1.Pair{From: pair.From.String(), To: pair.To.String(), Lane: uint32(pair.Lane)}
}

func (b *Block) isRested(call skip.Call) bool {
	return slices.ContainsFunc(b.rests, func(r Rest) bool { return r.Covers(call) })
}

// restsHead reports whether a pair's head must wait.
func (b *Block) restsHead(p *pair) bool {
	if len(b.rests) == 0 {
		return false
	}
	call := skip.Call{Handler: "Execute", Pair: b.addresses(p)}
	if p.source {
		call.Handler = "Callback"
	}
	return b.isRested(call)
}

// restsCalendar reports whether a calendar's appointments must wait.
func (b *Block) restsCalendar(c *calendar) bool {
	if len(b.rests) == 0 {
		return false
	}
	call := skip.Call{Handler: "Timer", Pair: b.ownPair(c.service())}
	if peer := c.peer(); peer != "" {
		call.Handler, call.Pair.From.Ledger = "Abandon", peer
	}
	return b.isRested(call)
}

// refuseRested discards the run that has been opened for an app, if it is rested.
func (h *handlerContext) refuseRested() (refusal event.Result) {
	b := h.block
	if len(b.rests) == 0 || !b.isRested(h.named().Call()) {
		return refusal
	}
	h.discard()
	return event.Result{
		Code: event.Full, RetryAfter: b.retryAfter(), Detail: "the service's handler is quarantined for this pair",
	}
}
