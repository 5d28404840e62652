// Package quota shares a gateway's room for requests, waits and uploads among its tokens.
package quota

import "sync/atomic"

// Allowance is a limit that all tokens share. None may hold more than is still free, so one that takes all
// it can leaves half.
type Allowance struct {
	Limit int64
	used  atomic.Int64
}

// Take adds to a token's own part, and reports whether that is allowed. Either way it is to be given back.
func (a *Allowance) Take(own *atomic.Int64, amount int64) bool {
	return own.Add(amount) <= a.Limit-a.used.Add(amount)
}

// GiveBack undoes a Take.
func (a *Allowance) GiveBack(own *atomic.Int64, amount int64) {
	own.Add(-amount)
	a.used.Add(-amount)
}
