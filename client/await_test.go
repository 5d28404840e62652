package client_test

import (
	"sync"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

func TestManyCallsWaitForAHaltedPeerInFewRequestsP5(t *testing.T) {
	t.Parallel()
	const calls, mostRequests = 3000, 1500
	n, port := start(t)
	halt(n, "bank", true)
	var calling sync.WaitGroup
	defer calling.Wait()
	for range calls {
		calling.Go(func() {
			if status, err := port.Call(n.Ctx, echo("")); status.GetVerdict() != ferryv1.Verdict_VERDICT_EXECUTED {
				t.Errorf("got %v, %v", status, err)
			}
		})
	}
	n.Until("the calls are saved", func() bool {
		pairs, err := port.Pairs(n.Ctx, &ferryv1.Pair{From: "port/desk", To: "bank/echo"})
		return err == nil && pairs[0].Outbound == calls
	})
	// A few more blocks let their waits begin.
	for range 10 {
		_, err := port.Withdraw(n.Ctx, "desk", "unused")
		n.Must(err)
	}
	if open := n.Metric("port.gateway0", "ferry_gateway_open_requests"); open > mostRequests {
		t.Errorf("%d calls wait in %.0f requests", calls, open)
	}
	n.Process("port.gateway0").Kill()
	halt(n, "bank", false)
}
