package broker_test

import (
	"errors"
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestACopyThatTakesOverACallHasAWholeStallLimitW6(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 1, 0)...)
	f.b.Step(f.a.Pending(f.b)...)
	// Each of two copies has the call in hand for two thirds of the limit, and the second then answers.
	first, second := f.yeses(f.newShift(1), 0, 0)[0], f.yeses(f.newShift(2), 0, 0)[0]
	f.b.Do(handedOver(first, 0))
	for block := range stallBlocks * 4 / 3 {
		if block == stallBlocks*2/3 {
			f.equal(f.jobsOn(0).Inbound, uint64(0))
			f.b.Do(handedOver(second, 0))
		} else {
			f.b.Step()
		}
	}
	f.b.Do(ballotOf(second))
	f.equal(f.jobsOn(0).Inbound, uint64(1))
	var wrong error
	if f.jobsOn(0).Rollback > 0 {
		wrong = errors.New("the call was rolled back")
	}
	openbug.Shows(t, "A slow call that moves to another copy may stall", wrong)
}
