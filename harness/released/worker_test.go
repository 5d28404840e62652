package released_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func hangAVoteBesideIt(t *testing.T, released string) {
	t.Parallel()
	o := testnet.New(t)
	old := &testnet.Operator{TB: t, Layout: o.Layout, Binary: released}
	old.OK(append([]string{"init", "--relays", "1"}, testnet.Quick...)...)
	n := &upgrading{Operator: o, old: old, ctx: t.Context()}
	n.startAllOn(old)
	old.OK("admin", "service", "add", "customs/desk", "worker", "--callers", "*", "--stall-limit", "3s")
	apps := &testnet.Net{Operator: o}
	port, customs := apps.Client("port"), apps.Client("customs")

	var working sync.WaitGroup
	defer working.Wait()
	hanging, finish := context.WithCancel(n.ctx)
	defer finish()
	var begun atomic.Bool
	working.Go(func() {
		_ = customs.Work(hanging, client.Worker{
			Service: "desk", Concurrency: 2,
			Vote: func(context.Context, *ferryv1.Run) ([]client.Vote, error) {
				begun.Store(true)
				<-hanging.Done()
				return nil, hanging.Err()
			},
			Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
		})
	})
	call := client.Call{From: "echo", To: "customs/desk", Timeout: time.Minute}
	n.until("a call has hung its vote, and ended", func() bool {
		_, err := port.Call(n.ctx, call)
		return err == nil && begun.Load()
	})
	next, err := port.Call(n.ctx, call)
	o.Must(err)
	var wrong error
	if next.Reason == ferryv1.Reason_REASON_STALLED {
		wrong = fmt.Errorf("call %d has stalled, though Vote never had it", next.Index)
	}
	openbug.Shows(t, "The last release's gateway can stall a new Go worker's calls", wrong)
}
