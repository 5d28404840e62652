// Package sweep finds the routes that no relay carries (R16).
//
// In one [Round] a relay surveys every ledger's heads and cursors. A cursor
// behind its head proves little, since a delivery may be on its way, so the
// destination is surveyed again after the standbys have had their turns. A
// cursor that has not moved by then is neglected. A head that contradicts its
// cursor in two rounds is a [Doubt] for some relay to follow up.
//
// The package has no clock, goroutine or I/O. Surveys may come in any order,
// and a ledger that never answers hides only its own routes.
package sweep

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"
)

// fleetInterval is the mean time between rounds by any relay. It bounds how
// long a route that lost all its watchers waits, and sets each ledger's load
// of surveys, whatever the size of the roster.
const fleetInterval = 250 * time.Millisecond

// minPeriod keeps a very small fleet from doing nothing but sweep.
const minPeriod = time.Second

// wideLedgers is the most for which the fleet takes all its turns. A round costs the square of the ledgers.
const wideLedgers = 40

// Stretch returns by how much a network of so many ledgers spaces out its turns.
func Stretch(ledgers int) int {
	if ledgers > wideLedgers {
		return 2
	}
	return 1
}

// Period returns the time between one relay's rounds.
func Period(relays int) time.Duration {
	return max(time.Duration(relays)*fleetInterval, minPeriod)
}

// Turn returns the time from now until the next round of the relay at this
// place among so many. Now is Unix time: where clocks agree, the fleet's rounds
// are evenly spaced, and where they do not, the rate is still the same.
func Turn(now time.Duration, place, relays int) time.Duration {
	period := Period(relays)
	phase := period / time.Duration(max(relays, 1)) * time.Duration(place)
	return period - (now+period-phase)%period
}

// A Survey is one ledger's answer, by peer.
type Survey map[string]Ends

// Ends is a ledger's end of both routes with one peer.
type Ends struct {
	Head, Cursor uint64
	// HeadAge is how long ago the head was published, or zero if that is not known.
	HeadAge time.Duration
	// The links are the first eight bytes of those of the same segments.
	HeadLink, CursorLink uint64
	// Open is false if the incoming route is frozen or its mempool is full: no relay could move it.
	Open bool
}

// ShortLink returns the part of a link that a survey holds.
func ShortLink(link [32]byte) uint64 { return binary.BigEndian.Uint64(link[:]) }

// A Lag is a route whose cursor was seen behind its head.
type Lag struct {
	Source, Destination string
	Head, Cursor        uint64
	HeadAge             time.Duration
}

// Age returns about how long the cursor has been behind, given the time between the source's blocks. Either is zero
// if it is not known.
func (l Lag) Age(interval time.Duration) time.Duration {
	older := time.Duration(min(l.Head-l.Cursor-1, maxCounted))
	if l.HeadAge == 0 || older > 0 && interval == 0 {
		return 0
	}
	return l.HeadAge + older*interval
}

// maxCounted keeps the age of a long backlog from overflowing.
const maxCounted = 1000

// A Round collects one survey of each ledger. The zero value is ready to use.
type Round struct {
	surveys map[string]Survey
	doubts  Doubts
}

// Add records a ledger's survey, and returns the lags on its routes with the
// ledgers added before it, sorted by destination and source.
func (r *Round) Add(ledger string, survey Survey) []Lag {
	var lags []Lag
	compare := func(source, destination string, from, to Ends) {
		if !to.Open {
			return
		}
		if to.Cursor < from.Head {
			lags = append(lags, Lag{source, destination, from.Head, to.Cursor, from.HeadAge})
		}
		r.doubt(source, destination, from, to)
	}
	for peer, other := range r.surveys {
		near, far := survey[peer], other[ledger]
		compare(ledger, peer, near, far)
		compare(peer, ledger, far, near)
	}
	if r.surveys == nil {
		r.surveys = make(map[string]Survey)
	}
	r.surveys[ledger] = survey
	slices.SortFunc(lags, func(a, b Lag) int {
		return cmp.Or(cmp.Compare(a.Destination, b.Destination), cmp.Compare(a.Source, b.Source))
	})
	return lags
}

// Neglected reports whether a later survey of the destination shows that the
// cursor has not advanced.
func (l Lag) Neglected(destination Survey) bool {
	ends := destination[l.Source]
	return ends.Open && ends.Cursor <= l.Cursor
}

// Waits is how many of the first standby's waits a lag must have lasted by that
// later survey: two for the second standby, and two for its delivery.
const Waits = 4
