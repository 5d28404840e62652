package decide

import (
	"testing"
	"time"
)

func TestANodeThatIsSlowItselfWaitsLongerForOthers(t *testing.T) {
	n := watcher()
	n.cfg.Interval, n.ballot.longestHold = time.Second, 2*time.Second
	for height := int64(71); height < 81; height++ {
		n.Decided(0)
		n.moveTo(height)
		n.ballot.slot = n.facts.Now
		n.SetSilent(0, true)
		switch view := n.outlook(); {
		case height == 71 && (view.Absent["b"] || n.beginning(view).Sub(n.ballot.slot) != 3*time.Second):
			t.Errorf("after a slow block, the outlook is %+v", view)
		case height == 80 && (!view.Absent["b"] || view.Held != 0):
			t.Errorf("after nine quick blocks, the outlook is %+v", view)
		}
	}
}
