package upgrade_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/harness/upgrade"
)

// load is a set of apps, each of which does one thing again and again.
type load struct {
	*network
	// done counts each app's turns, by its name.
	done     map[string]*atomic.Int64
	running  sync.WaitGroup
	stopping atomic.Bool
	// held stay pending from before the upgrade until after it.
	held []client.Call
}

func (n *network) newLoad() *load {
	l := &load{network: n, done: map[string]*atomic.Int64{}}
	ctx, cancel := context.WithCancel(n.ctx)
	n.ctx = ctx
	n.Cleanup(func() { cancel(); l.stop() })
	return l
}

func (l *load) stop() {
	l.stopping.Store(true)
	l.running.Wait()
}

func (l *load) repeat(name string, turn func(number int64) error) {
	done := new(atomic.Int64)
	l.done[name] = done
	l.running.Go(func() {
		for ; !l.stopping.Load(); done.Add(1) {
			if err := turn(done.Load()); err != nil {
				if l.ctx.Err() == nil {
					l.Errorf("%s: %v", name, err)
				}
				return
			}
		}
	})
}

func (l *load) turns(name string) int64 { return l.done[name].Load() }

func (l *load) keepCalling(name string, call client.Call, want ferryv1.Reason) {
	l.repeat(name, func(int64) error {
		ended, err := l.clientOf(call.From).Call(l.ctx, call)
		if err == nil && ended.Reason != want {
			err = fmt.Errorf("a call ended with %v", ended)
		}
		return err
	})
}

// settleSome returns once every app has had a turn from its start to its end.
func (l *load) settleSome() {
	l.Helper()
	before := map[string]int64{}
	for name := range l.done {
		before[name] = l.turns(name)
	}
	for _, name := range slices.Sorted(maps.Keys(before)) {
		l.until(name+" has a turn", func() bool { return l.turns(name) >= before[name]+2 })
	}
}

const executed = ferryv1.Reason_REASON_UNSPECIFIED

// yardsFrom gives a member's yard, and then the other two.
func yardsFrom(member int) (own, next, last string) {
	yard := func(ahead int) string { return members[(member+ahead)%len(members)] + "/yard" }
	return yard(0), yard(1), yard(2)
}

// useYards has each make long calls and deals, and leaves one of each open. The release's own client makes deals too.
func (l *load) useYards() {
	for i := range members {
		own, next, last := yardsFrom(i)
		long := func(payload string) client.Call {
			return client.Call{From: own, To: next, Payload: []byte(payload), Long: true, Timeout: time.Hour}
		}
		deal := func(first, second string) client.Call {
			legs := []client.Leg{{To: next, Payload: []byte(first)}, {To: last, Payload: []byte(second)}}
			return client.Call{From: own, Legs: legs, Timeout: time.Hour}
		}
		for _, call := range []client.Call{long(upgrade.Held), deal(upgrade.Held, "")} {
			saved, err := l.clientOf(own).Send(l.ctx, call)
			l.Must(err)
			call.Key = saved.Key
			l.held = append(l.held, call)
		}
		l.keepCalling("long calls of "+own, long(upgrade.Later), executed)
		l.keepCalling("deals of "+own, deal("", upgrade.Later), executed)
		l.keepCalling("refused deals of "+own, deal(upgrade.Later, upgrade.Refuse), ferryv1.Reason_REASON_REFUSED)
		l.repeat("old deals of "+own, func(number int64) error {
			said, err := l.old.Command(l.ctx, "deal", own, next, upgrade.Later, last, "now", "--lane", "1",
				"--key", "old-"+strconv.FormatInt(number, 10), "--wait", "5m").CombinedOutput()
			if err != nil || !strings.Contains(string(said), "executed") {
				return fmt.Errorf("%w: %s", err, said)
			}
			return nil
		})
	}
}

// checkYards ends the open calls and deals. Each handler must have run once for each. The load must have stopped.
func (l *load) checkYards() {
	for _, call := range l.held {
		status, err := l.clientOf(call.From).Lookup(l.ctx, call.From, call.Key)
		if l.Must(err); status.Stage == ferryv1.Stage_STAGE_SETTLED {
			l.Errorf("a call that is held has ended with %v", status)
		}
	}
	for _, member := range members {
		l.old.OK("invoke", member+"/yard")
	}
	for _, call := range l.held {
		ended, err := l.clientOf(call.From).Await(l.ctx, call.From, client.Saved{Key: call.Key})
		if l.Must(err); ended.Verdict != ferryv1.Verdict_VERDICT_EXECUTED {
			l.Errorf("a call that was held ended with %v", ended)
		}
	}
	longCalls := func(yard string) int64 { return l.turns("long calls of "+yard) + 1 }
	deals := func(yard string) int64 { return l.turns("deals of "+yard) + l.turns("old deals of "+yard) + 1 }
	for i := range members {
		own, next, last := yardsFrom(i)
		l.Eventually("query "+own, fmt.Sprintf(upgrade.Books, longCalls(last), deals(next)+deals(last), 0,
			longCalls(own)+deals(own), l.turns("refused deals of "+own)))
	}
}
