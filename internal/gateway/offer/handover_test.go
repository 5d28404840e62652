package offer

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestAStreamThatEndsStartsNoLimitForARunOfSeveralCallsW6(t *testing.T) {
	r := besideTheDead(t, 0, true)
	r.desk.hand(&handed{pair: r.waiting, round: r.roundOf(r.waiting), open: []uint64{1, 2, 3}}, time.Now())
	var wrong error
	if len(r.leaving()) > 0 {
		wrong = errors.New("the first call is timed for as long as the whole run takes")
	}
	openbug.Shows(t, "A broken connection can stall the first call of a long run", wrong)
}

func TestARunWhoseLotHasLeftAndComeBackTimesNoCallW6(t *testing.T) {
	r := besideTheDead(t, 1, true)
	r.handOut(r.waiting, time.Now())
	round := r.roundOf(r.waiting)
	r.baton = r.baton.Left(ownCopy).Joined(ownCopy)
	if r.runBlock(nil); !r.serves(r.waiting) || r.roundOf(r.waiting) == round {
		t.Fatal("the lot has not come back in a new round")
	}
	var wrong error
	if len(r.handOvers(time.Now(), func(*handed, time.Duration) bool { return true })) > 0 {
		wrong = errors.New("a run whose votes are void starts the call's limit")
	}
	openbug.Shows(t, "Slow shared copies on different gateways can stall a call with no fault", wrong)
}
