package decide

import (
	"testing"
	"time"
)

// At height 41 the turns are b, c, d and then a, which is this node. The slot is a second away.
func TestTimeouts(t *testing.T) {
	for _, c := range []struct {
		name   string
		at     Stage
		absent Address
		held   time.Duration
		// These are in milliseconds.
		proposal, prevotes, precommits time.Duration
	}{
		{"the driver has timed round 0", Stage{Prompted: true}, "", 0, 0, 100, 100},
		{"nobody times an epoch's first", Stage{}, "", 0, 2000, 100, 100},
		{"the next round", Stage{Begun: true}, "", 0, 2500, 100, 100},
		{"its proposer is absent", Stage{Begun: true}, "c", 0, 0, 100, 100},
		{"its own turn is never cut short", Stage{Round: 2, Begun: true}, "a", 0, 3500, 300, 300},
		{"nothing was backed", Stage{Begun: true, Unbacked: true}, "", 0, 2500, 100, 0},
		{"the second pass waits for all", Stage{Round: 3, Begun: true, Unbacked: true}, "b", 0, 4000, 400, 400},
		{"the disks are slow", Stage{Begun: true, Sync: time.Second}, "", 0, 5500, 100, 100},
		{"and the proposer is absent", Stage{Begun: true, Sync: time.Second}, "c", 0, 0, 100, 100},
		{"a held prevote", Stage{Round: 1, Begun: true}, "", time.Second, 4000, 1200, 200},
	} {
		view := Outlook{
			Turns: fourValidators, Self: "a", Slot: origin.Add(time.Second), Patience: time.Second, Held: c.held,
			Absent: map[Address]bool{c.absent: true},
		}
		c.at.Height = 41
		if got := view.Timeouts(origin, c.at); got != (Timeouts{c.proposal * ms, c.prevotes * ms, c.precommits * ms}) {
			t.Errorf("%s: %v", c.name, got)
		}
	}
}
