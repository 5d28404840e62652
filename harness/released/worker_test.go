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
	"tidewater.example/ferry/internal/transport/wake"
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

// watchHiccups calls a contract by way of a gateway. It returns when such a call was last seen to be taking so long.
// The release blames a worker for that time, so what follows one says nothing of the worker.
func watchHiccups(ctx context.Context, tasks *sync.WaitGroup, c *client.Client, long time.Duration) func() time.Time {
	var began, last atomic.Int64
	look := func() time.Time {
		if at := began.Load(); at > 0 && time.Since(time.Unix(0, at)) > long {
			last.Store(time.Now().UnixNano())
		}
		return time.Unix(0, last.Load())
	}
	tasks.Go(func() {
		for ctx.Err() == nil {
			began.Store(time.Now().UnixNano())
			wake.Sleep(ctx, long/10)
			_, _ = c.Call(ctx, client.Call{From: "echo", To: "port/echo"}) // Only its time matters.
			look()
		}
	})
	return look
}

func hangAVoteBesideIt(t *testing.T, released string) {
	t.Parallel()
	const stallLimit = 3 * time.Second
	n, port, customs := deskOn(t, released, stallLimit.String())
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
	hiccup := watchHiccups(hanging, &working, customs, stallLimit/3)
	for {
		next, err := port.Call(n.ctx, call)
		n.Must(err)
		if next.Reason != ferryv1.Reason_REASON_STALLED {
			return
		} else if time.Since(hiccup()) > stallLimit {
			t.Fatalf("call %d has stalled, though Vote never had it", next.Index)
		}
		t.Logf("call %d has stalled after a hiccup", next.Index)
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
	hiccup := watchHiccups(ctx, &working, customs, stallLimit/6)
	for began, sound := time.Now(), time.Now(); time.Since(began) < 2*time.Minute; {
		if allRun() {
			sound = time.Now()
		} else if min(time.Since(sound), time.Since(hiccup())) > 2*stallLimit {
			t.Fatalf("calls have expired for %v beside a sound copy", time.Since(sound))
		}
	}
}
