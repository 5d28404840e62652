package simulation

import (
	"slices"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/route"
)

const stormLength = 4 * time.Second

// weather is the shares of messages and reads that go wrong. It is all zero once the storm is over.
type weather struct {
	loss, repeats, delays float64
	staleReads, evictions float64
	smuggling             float64
}

// send carries a message of any kind. In fair weather each link keeps its order.
func (w *world) send(delay time.Duration, arrive func()) {
	if w.chance(w.loss) {
		w.seen["message lost"]++
		return
	}
	if w.chance(w.repeats) {
		w.seen["message repeated"]++
		w.after(delay+w.between(0, 2*time.Second), arrive)
	}
	if w.chance(w.delays) {
		w.seen["message overtaken"]++
		delay += w.between(0, 500*time.Millisecond)
	}
	w.after(delay, arrive)
}

// storm draws a few kinds of fault and not all, since one kind that is always present hides others.
func (w *world) storm() {
	share := func() float64 { return oneOf(w, 0, 0, 0.03, 0.25) }
	w.weather = weather{share(), share(), share(), share(), share(), share() / 4}
	// until ends a fault after a while, unless the storm ends first.
	until := func(undo func()) {
		if lasts := w.between(0, 2*time.Second); w.now+lasts < stormLength {
			w.after(lasts, undo)
		}
	}
	faults := slices.DeleteFunc([]func(*ledger, *relay){
		func(l *ledger, _ *relay) { l.reorg(oneOf(w, 0, 0.5, 1)) },
		func(l *ledger, _ *relay) { l.reorg(1) },
		func(l *ledger, _ *relay) { l.crash(); until(l.start) },
		func(l *ledger, _ *relay) { w.note("halt", l); l.halted = true; until(func() { l.halted = false }) },
		func(l *ledger, _ *relay) {
			l.skew = w.between(-3*time.Second, 3*time.Second)
			w.note("clock skew", l, l.skew)
		},
		func(l *ledger, _ *relay) { l.gateway.restart() },
		func(l *ledger, _ *relay) { l.rotate() },
		func(l *ledger, _ *relay) { l.reregister() },
		func(l *ledger, _ *relay) { l.raiseTerms(oneOf(w, w.ledgers...)) },
		func(l *ledger, _ *relay) { w.tamper(oneOf(w, w.ledgers...), l) },
		func(_ *ledger, r *relay) { r.crash(); until(r.start) },
		func(_ *ledger, r *relay) {
			w.note("relay pauses", r.name)
			r.wakesAt = w.now + w.between(0, 3*time.Second)
		},
		func(l *ledger, r *relay) {
			w.note("partition", r.name, l)
			r.cutOffOf = l
			until(func() { r.cutOffOf = nil })
		},
	}, func(func(*ledger, *relay)) bool { return w.chance(0.5) })
	for range oneOf(w, 1, 3) * len(faults) {
		w.after(w.between(0, stormLength), func() {
			oneOf(w, faults...)(oneOf(w, w.ledgers...), oneOf(w, w.relays...))
		})
	}
	w.runUntil(stormLength)
}

// heal ends the storm. It returns the ledger that stays down for now, if there is one.
func (w *world) heal() (absent *ledger) {
	w.note("storm ends")
	w.weather = weather{}
	survivor, alone := oneOf(w, w.relays...), w.chance(0.3)
	for _, r := range w.relays {
		if r.cutOffOf = nil; alone && r != survivor {
			r.crash()
		} else {
			r.start()
		}
	}
	if len(w.ledgers) > 2 && w.chance(0.3) {
		absent = oneOf(w, w.ledgers...)
		w.note("ledger stays away", absent)
		absent.crash()
	}
	for _, l := range w.ledgers {
		if l.halted = false; l != absent {
			l.start()
		}
	}
	return absent
}

// tamper is a dishonest relay. It has every segment that the source ever attested, and offers runs of
// them that are old, early, misaddressed or altered, some to the mempool and some straight to a block.
func (w *world) tamper(source, destination *ledger) {
	var segments []broker.Segment
	peer := oneOf(w, source.finalized().Registry().Peers...).Name
	for _, b := range source.chain[:source.final+1] {
		for position, sealed := range b.Segments {
			if sealed.Seal.Destination == peer {
				segments = append(segments, broker.Segment{
					Previous: sealed.Previous, Body: sealed.Body, Height: b.env.Height, Position: position,
				})
			}
		}
	}
	if w.chance(0.9) {
		destination = w.ledger(peer)
	}
	for range min(len(segments), 4) {
		run := segments[w.IntN(len(segments)):]
		run = slices.Clone(run[:1+w.IntN(len(run))])
		if w.chance(0.2) {
			run[0].Previous = route.Hash{}
		}
		raw := source.encode(run)
		if w.chance(0.3) {
			raw[w.IntN(len(raw))] ^= 1 << w.IntN(8)
		}
		if w.note("relay tampers", source, "to", destination); w.chance(0.5) {
			destination.smuggled = append(destination.smuggled, raw)
		} else if destination.up {
			destination.admit(raw, nil)
		}
	}
}
