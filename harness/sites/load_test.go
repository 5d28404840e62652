package sites_test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/transport/wake"
)

// place names a call on its pair.
type place struct {
	lane  uint32
	index uint64
}

// flow is an app that keeps calling the books of one ledger from those of another, and remembers what it is told.
type flow struct {
	*world
	from, to string
	client   *client.Client
	stop     func()
	count    atomic.Int64

	mu sync.Mutex
	// saved has each key that the app was told is saved, and heard the verdicts of those whose outcomes it has had.
	saved map[place]string
	heard map[place]ferryv1.Verdict
}

// lanes each send a burst of calls, wait until all are saved and the last has ended, and begin again.
const lanes = 8

func (w *world) flow(from, to string, burst int) *flow {
	f := &flow{
		world: w, from: from, to: to, client: w.Client(from),
		saved: map[place]string{}, heard: map[place]ferryv1.Verdict{},
	}
	ctx, cancel := context.WithCancel(w.Ctx)
	var sending sync.WaitGroup
	for lane := range uint8(lanes) {
		sending.Go(func() {
			for round := 0; ctx.Err() == nil; round++ {
				f.burst(ctx, lane, round, burst)
			}
		})
	}
	f.stop = sync.OnceFunc(func() { cancel(); sending.Wait() })
	w.Cleanup(f.stop)
	return f
}

func (f *flow) burst(ctx context.Context, lane uint8, round, size int) {
	sender := f.client.NewSender()
	var pending []*client.Pending
	for i := range size {
		p, err := sender.Send(ctx, client.Call{
			From: "books", To: f.to + "/books", Lane: lane, Key: fmt.Sprint(lane, "-", round, "-", i),
			Payload: make([]byte, 200),
		})
		if err == nil {
			pending = append(pending, p)
		}
	}
	var last client.Saved
	for _, p := range pending {
		saved, err := p.Wait(f.Ctx) // What has been sent is seen through, even after a stop.
		if err != nil {
			continue
		}
		f.mu.Lock()
		at := place{uint32(lane), saved.Index}
		if f.saved[at] != "" {
			f.Errorf("%s gave %v to %s and to %s", f.from, at, f.saved[at], saved.Key)
		}
		f.saved[at], last = saved.Key, saved
		f.mu.Unlock()
		f.count.Add(1)
	}
	if last.Key == "" {
		wake.Sleep(ctx, 100*time.Millisecond)
	} else if status, err := f.client.Await(ctx, "books", last); err == nil {
		f.mu.Lock()
		f.heard[place{uint32(lane), last.Index}] = status.GetVerdict()
		f.mu.Unlock()
	}
}

// moves returns once every lane has had time to finish a burst.
func (f *flow) moves(burst int) {
	f.Helper()
	goal := f.count.Load() + int64(2*lanes*burst)
	f.Until("calls from "+f.from+" move", func() bool { return f.count.Load() >= goal })
}

func (w *world) tally(c *client.Client, what string) int {
	w.Helper()
	for {
		if output, err := c.Query(w.Ctx, "books", []byte(what)); err == nil {
			runs, _ := strconv.Atoi(string(output)) // There is none at first.
			return runs
		} else if !wake.Sleep(w.Ctx, 100*time.Millisecond) {
			w.Fatal(err)
		}
	}
}

func (w *world) ended(c *client.Client, incoming bool) map[place]*ferryv1.EndedCall {
	w.Helper()
	all, req := map[place]*ferryv1.EndedCall{}, &ferryv1.ListCallsRequest{Service: "books", Incoming: incoming}
	for req.Limit = 10_000; ; {
		page, err := c.ListCalls(w.Ctx, req)
		if err != nil {
			w.Log(err)
			w.Must(w.Ctx.Err())
			time.Sleep(time.Second)
			continue
		}
		for _, call := range page.Calls {
			at := place{call.Pair.Lane, call.Index}
			if all[at] != nil {
				w.Fatalf("%v has ended twice", call)
			}
			all[at] = call
		}
		if req.Cursor = page.Next; page.Next == nil {
			return all
		}
	}
}

// check stops the app, lets its calls end, and compares what it was told with both ledgers' histories and books.
func (f *flow) check() {
	f.Helper()
	f.stop()
	callee := f.Client(f.to)
	var sent, paid int
	f.Until("every call of "+f.from+" has ended", func() bool {
		sent, paid = f.tally(f.client, "sent"), f.tally(f.client, "paid")
		return sent == paid+f.tally(f.client, "refunded")
	})
	outcomes, verdicts := f.ended(f.client, false), f.ended(callee, true)
	if executed := f.tally(callee, "executed"); executed != paid || len(outcomes) != sent || len(verdicts) != sent {
		f.Errorf("%s has sent %d calls, listed %d and paid %d; %s has listed %d and executed %d", f.from, sent,
			len(outcomes), paid, f.to, len(verdicts), executed)
	}
	for at, key := range f.saved {
		if outcomes[at].GetKey() != key {
			f.Fatalf("%s saved %s as %v, and now has %v there", f.from, key, at, outcomes[at])
		}
	}
	for at, outcome := range outcomes {
		heard, told := f.heard[at]
		if outcome.Verdict != verdicts[at].GetVerdict() || told && heard != outcome.Verdict {
			f.Fatalf("the outcome is %v, the verdict %v, and the app heard %v", outcome, verdicts[at], heard)
		}
	}
	f.Logf("%s -> %s: %d calls, of which the app was told that %d are saved", f.from, f.to, sent, len(f.saved))
}
