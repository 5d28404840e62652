package sighting

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/wire/route"
)

// sealTaker is a node that hears from bank by its seals alone.
type sealTaker struct {
	*Book
	t       *testing.T
	segment uint64
}

func newSealTaker(t *testing.T) *sealTaker {
	return &sealTaker{Book: amongSilentMembersWith(t, filepath.Join(t.TempDir(), "book")), t: t}
}

// passes reports whether the next seal counts as bank's word. Each is under a new root.
func (n *sealTaker) passes(sealed time.Time) bool {
	n.segment++
	delivery := new(route.Heading)
	delivery.Seal.Source, delivery.Seal.Head.Segment = "bank", n.segment
	n.Assured("bank", n.segment, sealed)
	n.Note(route.TrustRoot{Data: []byte{byte(n.segment)}}, delivery)
	n.vigil.lock()
	defer n.vigil.mu.Unlock()
	_, assured := n.renew("bank")
	return assured
}

func (n *sealTaker) restart() {
	stopped, stop := context.WithCancel(n.t.Context())
	stop()
	n.Run(stopped)
	n.Book = amongSilentMembersWith(n.t, n.config.File)
}

func TestASourcesLeadOutlastsRestarts(t *testing.T) {
	for _, lead := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			n, sealed := newSealTaker(t), time.Now().Add(lead)
			n.passes(sealed)
			time.Sleep(time.Minute)
			for restarts := 1; restarts <= 2; restarts++ {
				if n.restart(); n.passes(sealed) {
					t.Errorf("after %d restarts, an old seal that was %v ahead passes for fresh", restarts, lead)
				}
			}
			if n.restart(); lead == 0 && !n.passes(time.Now()) {
				t.Error("a fresh seal does not pass")
			}
		})
	}
}

func TestALeadEndsForGoodOnceSealsHaveComeOnTimeForAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, first := newSealTaker(t), time.Now()
		n.passes(first.Add(24 * time.Hour))
		n.restart()
		for ; time.Since(first) <= rightAfter; time.Sleep(rightAfter / 3) {
			if passes := n.passes(time.Now()); passes != (time.Since(first) == rightAfter) {
				t.Errorf("after %v, a fresh seal passes: %v", time.Since(first), passes)
			}
			n.Assured("bank", 2, first) // A relay repeats the first that had to wait.
		}
		if n.restart(); !n.passes(time.Now()) {
			t.Error("a restart brings the lead back")
		}
	})
}

func TestABacklogThatIsAsLateAsItsClockIsAheadEndsNoLead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, first := newSealTaker(t), time.Now().Add(time.Hour)
		n.passes(first)
		time.Sleep(time.Hour + 5*time.Minute)
		for since := time.Duration(0); since < 10*time.Minute; since += 5 * time.Second {
			if n.passes(first.Add(since)) {
				t.Fatalf("the seal from %v after the first passes for fresh", since)
			}
		}
	})
}
