package broker

import (
	"slices"

	"tidewater.example/ferry/internal/wire/member"
)

// Drained reports whether this ledger has no open call to a peer that is leaving, no pending one from it, no leg that
// needs its word and no result's document to exchange with it, and will have none. Only the peer's record shows that:
// a suspension can end.
func (v *View) Drained(peer string) bool {
	r, record := v.routesWith(peer), v.settings.Member(peer)
	if r == nil {
		return true
	}
	long := v.longTally(r.id)
	return record != nil && record.Standing != member.Active && r.unanswered()+long.pending+long.deferred == 0 &&
		!v.awaitsWordOf(peer) && !slices.Contains(v.transferring(), peer)
}

// awaitsWordOf reports whether an open leg has yet to hear how a peer's leg of the same deal has ended. One that aborts
// says so only when it is asked.
func (v *View) awaitsWordOf(peer string) bool {
	for l := range v.legs {
		if at := l.Find(peer); l.open() && at >= 0 && !(l.sures | l.nevers).Has(at) {
			return true
		}
	}
	return false
}

// legs yields all that the ledger has. One old call can make a roster very long, so this reads them all from their
// ends, and only until it has found as many bytes of legs as the routes count.
func (v *View) legs(yield func(*leg) bool) {
	var unfound, longest uint64
	for _, peer := range v.settings.Peers {
		unfound += v.longTally(v.routesWith(peer.Name).id).legBytes
	}
	rosters := make([]roster, len(v.settings.Services))
	for i, service := range v.settings.Services {
		rosters[i] = v.roster(rosterOwner(service.Name))
		longest = max(longest, rosters[i].end-rosters[i].first)
	}
	for back := uint64(1); back <= longest && unfound > 0; back++ {
		for i, r := range rosters {
			if back > r.end-r.first {
				continue
			}
			stored := v.reader.Get(v.keys.numbered(tagRoster, rosterOwner(v.settings.Services[i].Name), r.end-back))
			if stored == nil {
				continue
			}
			if _, l := v.enrolled(stored); l != nil {
				if unfound -= l.size; !yield(l) {
					return
				}
			}
		}
	}
}
