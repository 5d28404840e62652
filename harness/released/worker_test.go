package released_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// deskOn starts the release's processes with a worker's service, customs/desk.
func deskOn(t *testing.T, released, stallLimit string) (n *upgrading, port, customs *client.Client) {
	o := testnet.New(t)
	old := &testnet.Operator{TB: t, Layout: o.Layout, Binary: released}
	old.OK(append([]string{"init", "--relays", "1"}, testnet.Quick...)...)
	n = &upgrading{Operator: o, old: old, ctx: t.Context()}
	n.startAllOn(old)
	old.OK("admin", "service", "add", "customs/desk", "worker", "--callers", "*", "--stall-limit", stallLimit)
	apps := &testnet.Net{Operator: o}
	return n, apps.Client("port"), apps.Client("customs")
}

func hangAVoteBesideIt(t *testing.T, released string) {
	t.Parallel()
	n, port, customs := deskOn(t, released, "3s")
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
	n.Must(err)
	if next.Reason == ferryv1.Reason_REASON_STALLED {
		t.Errorf("call %d has stalled, though Vote never had it", next.Index)
	}
}

// The copy is taken out, and comes back after two stall limits with no free hand. One slow vote has had the gateway
// allow a whole limit for any other, and each later call expires before that.
func hangASharedCopyBesideIt(t *testing.T, released string) {
	t.Parallel()
	const lanes, stallLimit = 32, 3 * time.Second
	n, port, customs := deskOn(t, released, stallLimit.String())
	var working sync.WaitGroup
	defer working.Wait()
	ctx, finish := context.WithCancel(n.ctx)
	defer finish()
	join := func(think func()) {
		working.Go(func() {
			_ = customs.Work(ctx, client.Worker{
				Service: "desk", Shared: true, Concurrency: 2,
				Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
					think()
					return make([]client.Vote, len(run.Offers)), nil
				},
				Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
			})
		})
	}
	allRun := func() bool {
		var lost atomic.Bool
		var calling sync.WaitGroup
		for lane := range uint8(lanes) {
			calling.Go(func() {
				call := client.Call{From: "echo", To: "customs/desk", Lane: lane, Timeout: stallLimit / 3}
				if outcome, err := port.Call(ctx, call); err == nil && outcome.Reason == ferryv1.Reason_REASON_EXPIRED {
					lost.Store(true)
				}
			})
		}
		calling.Wait()
		return !lost.Load()
	}

	join(sync.OnceFunc(func() { time.Sleep(stallLimit / 3) }))
	_, err := port.Call(ctx, client.Call{From: "echo", To: "customs/desk"})
	n.Must(err)
	join(func() { <-ctx.Done() })
	for began, sound := time.Now(), time.Now(); time.Since(began) < 2*time.Minute; {
		if allRun() {
			sound = time.Now()
		} else if time.Since(sound) > 2*stallLimit {
			t.Fatalf("calls have expired for %v beside a sound copy", time.Since(sound))
		}
	}
}
