package registry

import (
	"cmp"
	"fmt"
	"time"

	"tidewater.example/ferry/internal/wire/limit"
)

// DefaultKeyWindowS is how long a ledger remembers a dated key after its call has ended, in seconds (R7).
const DefaultKeyWindowS = 3600

// KeyWindow is how long a dated key is remembered after its call has ended.
func (r *Registry) KeyWindow() time.Duration {
	return time.Duration(cmp.Or(r.KeyWindowS, DefaultKeyWindowS)) * time.Second
}

func (r *Registry) validateKeyWindow() error {
	if r.KeyWindowS != 0 && (r.KeyWindowS < limit.LeastKeyWindowS || r.KeyWindowS > limit.KeyWindowS) {
		return fmt.Errorf("the key window is %d s, and must be between %d s and 366 days", r.KeyWindowS,
			limit.LeastKeyWindowS)
	}
	return nil
}
