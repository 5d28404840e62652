package netfile

import "fmt"

// LeastAdapters is how many it takes to outvote one. A member's own gateways have nothing else to check an adapter by.
const LeastAdapters = 3

// CheckAdapters refuses an attached ledger with too few, unless it is only tried out on loopback.
func (l *Ledger) CheckAdapters() error {
	if !l.Traits().Attached || len(l.Nodes) >= LeastAdapters || l.IsOnLoopback() {
		return nil
	}
	return fmt.Errorf("off loopback, ledger %s needs %d adapters, so that a faulty one is outvoted, and not %d", l.Name,
		LeastAdapters, len(l.Nodes))
}
