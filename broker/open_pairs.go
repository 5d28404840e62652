package broker

import (
	"cmp"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// Unsettled lists the pairs on which a service has calls with no outcome yet. It takes and returns a position as
// OpenPairs does, and sees the same pairs.
func (v *View) Unsettled(service string, after uint64) (open []*ferryv1.PairStatus, next uint64) {
	ids, next := v.numberedPairs(after)
	for _, id := range ids {
		if _, _, name := readPairID(id); name.From != service {
			continue
		}
		p := v.pairByID(id)
		s := v.pairStatus(p)
		// A long call that has ended is pending no longer, but has no outcome until its handler has run.
		twin := v.lateTwin(p)
		for place := twin.done + 1; place <= twin.received; place++ {
			index := indexIn(new(v.inbox(twin, place)))
			s.FirstPending = min(index, cmp.Or(s.FirstPending, index))
		}
		if s.Callback < s.Outbound || s.FirstPending > 0 {
			open = append(open, &ferryv1.PairStatus{
				Pair: s.Pair, Source: true, Outbound: s.Outbound, Callback: s.Callback, FirstPending: s.FirstPending,
			})
		}
	}
	return open, next
}

// numberedPairs returns the IDs of one page of the pairs that have a number, and the position of the next, or zero.
func (v *View) numberedPairs(after uint64) (ids [][]byte, next uint64) {
	last := v.memory().pairs
	after = min(after, last)
	if last-after > maxPairsRead {
		last, next = after+maxPairsRead, after+maxPairsRead
	}
	for number := after + 1; number <= last; number++ {
		ids = append(ids, v.reader.Get(v.keys.numbered(tagPairNumber, nil, number)))
	}
	return ids, next
}
