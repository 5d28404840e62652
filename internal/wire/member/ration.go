package member

import "time"

// Each of a member's records rewrites the registry of every ledger (R20). So a ledger takes a burst of them, which
// covers any admin's work, and then one in every recordEvery.
const recordBurst, recordEvery = 32, 30 * time.Second

// Ration takes the time at which a member's burst will be whole again. It returns that time after one more record, and
// whether the member may have that one now.
func Ration(wholeAt, now time.Time) (next time.Time, left bool) {
	owed := max(wholeAt.Sub(now), 0) + recordEvery
	return now.Add(owed), owed <= recordBurst*recordEvery
}
