package decide

import "time"

// Watchers is the number of relays that follow each route: its owner and its
// standby. A relay of this rank or a later one is an adopter.
const Watchers = 2

// NodeSpread is what a wait allows for each ledger that has several nodes. A standby's node may publish a
// block before the owner's does, and hears of a delivery only when the owner's node has passed it on.
const NodeSpread = 40 * time.Millisecond

// LeastShareBytes is what a route may take of its relay's memory, however many others there are.
const LeastShareBytes = 128 << 10

const (
	// baseWait covers the owner's own work and its share of a busy machine.
	// Each millisecond here makes a takeover 0.1% likelier to miss a 1 s block.
	baseWait = 20 * time.Millisecond
	// waitPerKiB lets a delivery cross two links at 400 Mbit/s.
	waitPerKiB = 40 * time.Microsecond
	// maxDeliveryBytes caps the size that a wait allows for, and
	// backlogSegmentBytes is the size assumed of a segment that was not announced.
	maxDeliveryBytes    = 4 << 20
	backlogSegmentBytes = 64 << 10

	// Each false alarm doubles a route's wait, up to maxDoublings times, and one
	// doubling is forgotten in each forgetAlarm. Otherwise standbys would add
	// their duplicates to a machine that is late because it is overloaded.
	maxDoublings = 5
	forgetAlarm  = 8 * time.Second

	// lossesToYield is more than a healthy owner loses after a false alarm:
	// the late segment, and the race for the next one.
	lossesToYield = 3
	minHoldOff    = 10 * time.Second
	maxHoldOff    = 160 * time.Second

	// lastTurn is the most waits that any relay lets pass.
	lastTurn = 8

	// baseTimeout is how long a request may go unanswered, beyond round trips.
	baseTimeout = 2 * time.Second
	// timeoutPerKiB allows for a link of 8 Mbit/s.
	timeoutPerKiB = time.Millisecond
	minBackoff    = 10 * time.Millisecond
	maxBackoff    = time.Second
	// failuresToGiveUp makes an adopter leave, after some seconds, a route that
	// it cannot move. Otherwise every relay would come to retry it for ever.
	failuresToGiveUp = 8

	// forkWait is how long a head may trail the cursor for an innocent reason:
	// the destination's notice often overtakes the source's.
	forkWait = 2 * time.Second

	// Unanswered deliveries are bound by what the destination takes in a round trip, within these limits.
	leastFlightBytes, maxFlightBytes = 16 << 20, 64 << 20
	// firstFlightBytes bounds them for a relay that has just stepped in.
	firstFlightBytes = 64 << 10
	// Once the destination has been without room, they are bound to one part in fullParts of what it has taken since.
	fullParts = 16
	// What waits for its turn is bound in the same way, and by maxHeldParcels. The rest is dropped, and read from the
	// source again.
	leastHeldBytes = 8 << 20
	maxHeldParcels = 256
)

// Wait returns how long the first standby lets a delivery of this size take,
// given the sum of its own round trips to the two ledgers. If all links are
// alike, the cursor's notice follows the head by half of that sum.
func Wait(roundTrips time.Duration, bytes int) time.Duration {
	return baseWait + roundTrips + waitPerKiB*time.Duration(bytes>>10)
}
