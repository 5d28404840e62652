package cli_test

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/wake"
)

// No call is at the head of its pair for longer than the time between two.
func TestDoctorFindsADeadWorkerWhoseCallsAllExpire(t *testing.T) {
	o := testnet.Running(t, "--service", "customs/clerk=worker")
	ctx, stop := context.WithCancel(t.Context())
	var calling sync.WaitGroup
	defer calling.Wait()
	defer stop()
	n := &testnet.Net{Operator: o, Network: o.Network(), Ctx: ctx}
	link := n.Link("port", n.Token("port"))
	calling.Go(func() {
		for key := 0; wake.Sleep(ctx, 200*time.Millisecond); key++ {
			call := &ferryv1.Call{From: "echo", To: "customs/clerk", Key: strconv.Itoa(key), TimeoutMs: 4000}
			// The wait below fails if no call is saved.
			calling.Go(func() { _, _ = link.Call(ctx, &ferryv1.CallRequest{Call: call}) })
		}
	})
	o.Eventually("calls port/echo", "expired")
	diagnoses(o, "stalled pair: port/echo -> customs/clerk")
}
