package ledger

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyANewFarNodeIsGivenTimeToWarmUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip, cost = 160 * time.Millisecond, time.Second
		s := &stay{index: 1, began: time.Now()}
		want := func(what string, got, want time.Duration) {
			t.Helper()
			if got != want {
				t.Errorf("%s is %v, want %v", what, got, want)
			}
		}
		want("the grace for the first block", s.graceForBlock(cost), 2*cost)
		want("the delay of the first upload", s.uploadDelay(1, uploadBytes, trip), trip/headStartParts)
		want("the delay of a small request", s.uploadDelay(1, uploadBytes-1, trip), 0)
		want("the grace within a site", s.graceForBlock(0), 0)
		want("the delay within a site", s.uploadDelay(1, uploadBytes, nearby), 0)
		time.Sleep(cost)
		want("the grace for a later block", s.graceForBlock(cost), cost)
		want("the delay of a later upload", s.uploadDelay(1, uploadBytes, trip), 0)
		want("the delay at another node", s.uploadDelay(2, uploadBytes, trip), trip/headStartParts)
	})
}
