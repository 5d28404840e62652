package gateway

import "time"

const (
	// leadStep is the most by which one late batch raises a lead of zero. It may have been a pause.
	leadStep = 2 * time.Millisecond
	// The lead loses one part in leadDecay with each block.
	leadDecay = 16
)

// nextLead returns how long before a planned cut a batch must leave, beyond its way to the gateway's own
// node: the time for that node to reach whichever validator proposes. first and last are the batches that
// a block has run. If they were meant for different blocks, the first has missed its own.
func nextLead(lead time.Duration, first, last aim, interval time.Duration) time.Duration {
	decayed := lead - lead/leadDecay
	// A batch with much time to spare was lost, or found its block full.
	if !first.before(last, interval) || first.slack() > interval/4 {
		return decayed
	}
	return max(decayed, min(first.slack(), 2*lead+leadStep))
}
