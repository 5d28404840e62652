package relay

import (
	"sync/atomic"

	"tidewater.example/ferry/internal/relay/decide"
)

// shareParts is how many times its share a route may take: in a read and its copy, in what it holds and has queued, and
// in garbage.
const shareParts = 10

// memory is shared equally among the routes that need much. None waits for another, so a ledger that is slow or hangs
// can only make the shares smaller. See journal/bugs/backlogs-end-a-relay.md.
type memory struct {
	// bytes is zero for plenty.
	bytes int
	needy atomic.Int64
}

func (m *memory) share() int {
	if m.bytes == 0 {
		return 0
	}
	return max(decide.LeastShareBytes, m.bytes/shareParts/int(max(1, m.needy.Load())))
}

// noteNeed needs the track's lock.
func (t *track) noteNeed(needy bool) {
	if needy && !t.needy {
		t.relay.memory.needy.Add(1)
	} else if t.needy && !needy {
		t.relay.memory.needy.Add(-1)
	}
	t.needy = needy
}
