package process

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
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
