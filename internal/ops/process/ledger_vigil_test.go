package process

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestANearMemberDoesNotAnswerForAFarOneAndAHungOneIsWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const far, hung = 300 * time.Millisecond, 10 * time.Second
		v := new(vigil)
		for i, c := range []struct{ bank, wait time.Duration }{
			{far, far}, {hung, hung}, {hung, 0}, {far, 0}, {far, far},
		} {
			began := time.Now()
			v.askEach([]memberNode{{member: "customs"}, {member: "bank"}}, func(node memberNode) error {
				if node.member == "bank" {
					if time.Sleep(c.bank); c.bank == hung {
						return context.DeadlineExceeded
					}
				}
				return nil
			}, func() {
				if time.Since(began) != c.wait {
					t.Errorf("question %d took %v", i, time.Since(began))
				}
			})
		}
	})
}

// waitBeside is how long the tenth question holds up work, beside a member that always takes so long to answer.
func waitBeside(answer time.Duration) (wait time.Duration) {
	v := new(vigil)
	for range 10 {
		began := time.Now()
		v.askEach([]memberNode{{member: "bank"}}, func(memberNode) error { time.Sleep(answer); return nil },
			func() { wait = time.Since(began) })
	}
	return wait
}

func TestAMemberWhoseAnswersComeTooLateIsNotWaitedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if wait := waitBeside(1500 * time.Millisecond); wait > 0 {
			t.Errorf("it is still waited for, for %v", wait)
		}
	})
}

func TestADistantMemberDelaysNoOthersCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wrong error
		if wait := waitBeside(900 * time.Millisecond); wait > 0 {
			wrong = fmt.Errorf("each first call after a quiet time waits %v", wait)
		}
		openbug.Shows(t, "A distant member delays the first call after a quiet time", wrong)
	})
}
