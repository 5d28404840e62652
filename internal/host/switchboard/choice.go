package switchboard

import (
	"maps"
	"slices"
	"time"

	"tidewater.example/ferry/internal/transport/carriage"
	"tidewater.example/ferry/internal/wire/registry"
)

// A node cannot tell whether an errand failed or dragged through its relay or through its lender. So that relay goes
// behind all the others for that lender. A sound one then stays in front, and if all are slow they take turns.

// faultLasts is how long a relay stays behind.
const faultLasts = 10 * time.Minute

type path struct {
	relay  registry.Key
	lender string
}

// faults has when each path last failed or was slow.
type faults struct {
	at       map[path]time.Time
	tidiedAt time.Time
}

func (f *faults) note(p path) {
	if time.Since(f.tidiedAt) > faultLasts {
		maps.DeleteFunc(f.at, func(_ path, at time.Time) bool { return time.Since(at) > faultLasts })
		f.tidiedAt = time.Now()
	}
	if f.at == nil {
		f.at = map[path]time.Time{}
	}
	f.at[p] = time.Now()
}

// last is zero if the path has had none lately.
func (f *faults) last(p path) time.Time {
	if at := f.at[p]; time.Since(at) <= faultLasts {
		return at
	}
	return time.Time{}
}

// choose gives half of all choices to the two members' own relays, since no other may reach a member that takes no
// inbound connections. It needs the lock.
func (b *Board) choose(e *errand, choice uint32) *stand {
	all := b.free(e)
	members := slices.DeleteFunc(slices.Clone(all), func(s *stand) bool {
		return s.Owner != e.peer && s.Owner != b.Ledger
	})
	if len(members) > 0 && carriage.Pick("members", choice, 2) == 0 {
		all = members
	}
	if len(all) == 0 {
		return nil
	}
	faultOf := func(s *stand) time.Time { return b.faults.last(path{s.Key, e.peer}) }
	earliest := faultOf(slices.MinFunc(all, func(a, b *stand) int { return faultOf(a).Compare(faultOf(b)) }))
	all = slices.DeleteFunc(all, func(s *stand) bool { return faultOf(s).After(earliest) })
	return all[carriage.Pick(b.Ledger, choice, len(all))]
}
