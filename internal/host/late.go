package host

import (
	"maps"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/wire/registry"
)

// sentAwayFor is how long a relay that comes back may stay, since it may reach no other node.
const sentAwayFor = 10 * time.Second

// SendRelaysAway ends the streams for deliveries, which has each relay go on with another node. It is for a node that
// gets its blocks later than the others do. A gateway sees that for itself, since it hears from every node.
func (h *Host) SendRelaysAway() (sent int) {
	all, now := &h.streams, time.Now()
	all.mu.Lock()
	defer all.mu.Unlock()
	maps.DeleteFunc(all.sentAway, func(_ registry.Key, at time.Time) bool { return now.Sub(at) > sentAwayFor })
	if all.sentAway == nil {
		all.sentAway = map[registry.Key]time.Time{}
	}
	for s := range all.open {
		if at, known := all.sentAway[s.key]; s.carries.Load() && (!known || at.Equal(now)) {
			s.end(connect.Errorf(connect.CodeUnavailable, "this node of ledger %s is slower than the others",
				h.config.Ledger))
			delete(all.open, s)
			all.sentAway[s.key], sent = now, sent+1
		}
	}
	return sent
}
