package process

import (
	"cmp"
	"time"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/network/netfile"
)

// oldPhaseOf is a ledger's default phase under rules 4, which spreads ledgers over the interval in the order in which
// they joined. It leaves out one that is known only from its record, since that came later whatever it says, and nodes
// that started before it came must keep in step.
func oldPhaseOf(network *netfile.Network, l *netfile.Ledger) time.Duration {
	earlier := 0
	for _, other := range network.Written().Ledgers {
		// Members' files may list ledgers in different orders.
		if other.Engine == comet.Name &&
			cmp.Or(cmp.Compare(other.Joined, l.Joined), cmp.Compare(other.Name, l.Name)) < 0 {
			earlier++
		}
	}
	return comet.Phase(earlier, l.Interval())
}
