// Package ration bounds how often something is done. A price is the time that a ration takes to gain it back.
package ration

import "time"

// Ration is whole as its zero value. Its moments count from any fixed one.
type Ration struct{ wholeAt time.Duration }

// Charge takes a price whatever is left, and returns all that is spent.
func (r *Ration) Charge(now, price time.Duration) (spent time.Duration) {
	r.wholeAt = max(r.wholeAt, now) + price
	return r.wholeAt - now
}

// Spend takes a price, unless over most would then be spent.
func (r *Ration) Spend(now, price, most time.Duration) bool {
	affords := r.Charge(now, price) <= most
	if !affords {
		r.Refund(price)
	}
	return affords
}

// Refund gives a price back.
func (r *Ration) Refund(price time.Duration) { r.wholeAt -= price }
