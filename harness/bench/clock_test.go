package bench

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheQuickestExchangeGivesTheClockOffset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ahead, oneWay = 7 * time.Millisecond, 40 * time.Millisecond
		near, far := net.Pipe()
		follower, leader := newPeer("follower", near), newPeer("leader", far)
		go func() {
			for probe := range clockProbes {
				err := leader.receive(new(bool))
				time.Sleep(oneWay)
				told := time.Now().Add(ahead)
				// All answers but one are held up on their way back, which would skew the offset.
				if time.Sleep(oneWay); probe != clockProbes/2 {
					time.Sleep(time.Second)
				}
				if err = errors.Join(err, leader.send(told)); err != nil {
					t.Error(err)
				}
			}
		}()
		if err := follower.askTime(); err != nil || follower.roundTrip != 2*oneWay || follower.clockOffset != ahead {
			t.Errorf("round trip %v, offset %v, %v", follower.roundTrip, follower.clockOffset, err)
		}
	})
}
