package gateway

import "sync/atomic"

// allowance is a limit that all tokens share. None may hold more than is still free, so one that takes all
// it can leaves half.
type allowance struct {
	limit int64
	used  atomic.Int64
}

// take adds to a token's own part, and reports whether that is allowed. Either way it is to be given back.
func (a *allowance) take(own *atomic.Int64, amount int64) bool {
	return own.Add(amount) <= a.limit-a.used.Add(amount)
}

func (a *allowance) giveBack(own *atomic.Int64, amount int64) {
	own.Add(-amount)
	a.used.Add(-amount)
}
