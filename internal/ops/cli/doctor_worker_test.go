package cli_test

import (
	"context"
	"sync"
	"testing"
	"time"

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
	calling.Go(func() {
		for wake.Sleep(ctx, 200*time.Millisecond) {
			// The wait below fails if no call is saved.
			_ = o.Command(ctx, "call", "port/echo", "customs/clerk", "--timeout", "4s", "--detach").Run()
		}
	})
	o.Eventually("calls port/echo", "expired")
	diagnoses(o, "stalled pair: port/echo -> customs/clerk")
}
