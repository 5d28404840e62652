package webhook

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/transport/wake"
)

func TestOffersThatHangBeyondTheirCallsShareHalfOfTheConnectionsAndAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections, pairs, timeout = 8, 20, 4 * time.Second
		k := &connector{Config: &Config{Config: connect.Config{Logger: slog.New(slog.DiscardHandler)}}}
		retries := connect.NewRetries(connections)
		ctx, stop := context.WithCancel(t.Context())
		offer := func(name string, request func() error) bool {
			call, end := context.WithTimeout(ctx, timeout)
			defer end()
			return k.insist(call, &connect.Setback{Pair: name, Kind: "voting", Retries: retries}, k.pair(name), request)
		}
		var hanging atomic.Int64
		hang := func() error {
			hanging.Add(1)
			defer hanging.Add(-1)
			wake.Sleep(ctx, requestTimeout)
			return errors.New("no answer")
		}
		defer stop()
		for n := range pairs {
			go func() {
				for ctx.Err() == nil {
					offer(fmt.Sprint(n), hang)
				}
			}()
		}
		time.Sleep(pairs*requestTimeout + timeout/2)
		for range 20 {
			began := time.Now()
			if !offer("sound", func() error { return nil }) || time.Since(began) > 0 {
				t.Fatalf("the sound pair waited for %v", time.Since(began))
			}
			if hanging.Load() > connections/2 || len(k.troubles.list()) == 0 {
				t.Fatalf("%d requests hang, and the troubles are %q", hanging.Load(), k.troubles.list())
			}
			time.Sleep(timeout)
		}
	})
}
