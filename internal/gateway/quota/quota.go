// Package quota shares a gateway's room for requests, waits and uploads among its tokens.
package quota

import (
	"sync/atomic"

	"tidewater.example/ferry/internal/transport/memlimit"
)

// Allowance is a limit that all tokens share. None may hold more than is still free, so one that takes all
// it can leaves half. That is so of the limit, and of the process's memory.
type Allowance struct {
	Limit int64
	// UnitBytes is about the memory of each unit. A token may have Least, however little memory is spare.
	UnitBytes, Least int64
	used             atomic.Int64
}

// Take adds to a token's own part, and reports whether that is allowed. Either way it is to be given back.
func (a *Allowance) Take(own *atomic.Int64, amount int64) bool {
	held, free := own.Add(amount), a.Limit-a.used.Add(amount)
	return held <= free && (held <= a.Least || held*a.UnitBytes <= memlimit.Spare())
}

// GiveBack undoes a Take.
func (a *Allowance) GiveBack(own *atomic.Int64, amount int64) {
	own.Add(-amount)
	a.used.Add(-amount)
}
