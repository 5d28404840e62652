package documents

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

func TestWantsThatAreNeverMetCostABoundedRateAndHoldUpNoNewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stuck, sound = 20_000, 2_000
		var failed, met, running, most atomic.Int64
		w := &wants{changed: wake.NewSignal(), try: func(ctx context.Context, task *task) (over, moved bool) {
			if now := running.Add(1); now > most.Load() {
				most.Store(now)
			}
			defer running.Add(-1)
			if wake.Sleep(ctx, 100*time.Millisecond); task.number >= stuck {
				met.Add(1)
				return true, true
			}
			failed.Add(1)
			task.due = time.Now().Add(lastRetry)
			return false, false
		}}
		ctx, stop := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer stop()
		add := func(from, end uint64) {
			for number := from; number < end; number++ {
				w.add(ctx, &tasks, &task{number: number, due: time.Now()})
			}
		}
		add(0, stuck)
		time.Sleep(time.Minute)
		if bound := int64(peerTries + time.Minute/creditEvery); failed.Load() > bound || most.Load() > peerTries {
			t.Errorf("a minute had %d tries, and %d at once", failed.Load(), most.Load())
		}
		add(stuck, stuck+sound)
		if time.Sleep(5 * time.Second); met.Load() != sound {
			t.Errorf("%d of %d later wants are met after five seconds", met.Load(), sound)
		}
	})
}
