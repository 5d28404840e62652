package consortium_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

const (
	// Each member starts a call this often, whether or not its earlier ones have ended.
	callEvery = 50 * time.Millisecond
	patience  = 90 * time.Second
)

type route struct{ from, to string }

// load has every member call every other, and remembers what the apps heard.
type load struct {
	t *testing.T
	// leaver is the only member whose calls may be refused.
	leaver string

	mu   sync.Mutex
	apps map[string]*app
	// executed holds each route's indices, and decided what its destination has counted.
	executed map[route][]uint64
	decided  map[route]uint64
	refused  int
	slowest  time.Duration
}

type app struct {
	*client.Client
	stop  context.CancelFunc
	calls sync.WaitGroup
}

func newLoad(t *testing.T, leaver string) *load {
	return &load{
		t: t, leaver: leaver, apps: map[string]*app{}, executed: map[route][]uint64{}, decided: map[route]uint64{},
	}
}

func (l *load) add(parties ...*party) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range parties {
		token, err := identity.LoadToken(p.Layout.Token(p.name, netfile.AppToken))
		p.Must(err)
		gateway, err := client.Open(p.Layout.File, p.name, token)
		p.Must(err)
		ctx, stop := context.WithCancel(l.t.Context())
		a := &app{Client: gateway, stop: stop}
		l.apps[p.name] = a
		l.t.Cleanup(func() { a.calls.Wait(); a.Close() })
		a.calls.Go(func() {
			for ticks := time.Tick(callEvery); ctx.Err() == nil; <-ticks {
				if to := l.anyMember(); to != p.name {
					a.calls.Go(func() { l.call(a, route{p.name, to}) })
				}
			}
		})
	}
}

func (l *load) anyMember() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.apps))[rand.IntN(len(l.apps))]
}

func (l *load) call(a *app, r route) {
	ctx, cancel := context.WithTimeout(l.t.Context(), patience)
	defer cancel()
	payload, began := fmt.Sprint(rand.Uint64()), time.Now()
	status, err := a.Call(ctx, client.Call{From: "echo", To: r.to + "/echo", Payload: []byte(payload)})
	l.mu.Lock()
	defer l.mu.Unlock()
	refusal, refused := errors.AsType[*client.Refusal](err)
	switch {
	case l.t.Context().Err() != nil:
	case refused && !errors.Is(err, client.ErrUnknown) && refusal.Cause == ferryv1.Cause_CAUSE_CLOSED &&
		(r.from == l.leaver || r.to == l.leaver):
		l.refused++
	case err != nil || status.GetVerdict() != ferryv1.Verdict_VERDICT_EXECUTED || string(status.GetResult()) != payload:
		l.t.Errorf("a call from %s to %s: %v, %v", r.from, r.to, status, err)
	default:
		l.executed[r], l.slowest = append(l.executed[r], status.GetIndex()), max(l.slowest, time.Since(began))
	}
}

// awaitCalls makes one more call on a route, and waits for its outcome.
func (l *load) awaitCalls(from, to string) {
	l.mu.Lock()
	a := l.apps[from]
	l.mu.Unlock()
	if l.call(a, route{from, to}); l.t.Failed() {
		l.t.FailNow()
	}
}

// remove ends a member's calls, once each has its answer, and reads its counters while its ledger still runs.
func (l *load) remove(p *party) {
	l.apps[p.name].stop()
	l.apps[p.name].calls.Wait()
	l.count(p.name)
}

func (l *load) count(to string) {
	var pairs []*ferryv1.Pair
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(l.apps)), func(name string) bool { return name == to })
	for _, from := range names {
		pairs = append(pairs, &ferryv1.Pair{From: from + "/echo", To: to + "/echo"})
	}
	ctx, cancel := context.WithTimeout(l.t.Context(), patience)
	defer cancel()
	statuses, err := l.apps[to].Pairs(ctx, pairs...)
	if err != nil {
		l.t.Fatal(err)
	}
	for i, status := range statuses {
		l.decided[route{names[i], to}] = status.GetInbound()
	}
}

// check ends the load. On each route the apps must have heard of exactly the calls that its destination decided.
func (l *load) check() {
	for _, a := range l.apps {
		a.stop()
	}
	for _, a := range l.apps {
		a.calls.Wait()
	}
	for name := range l.apps {
		if name != l.leaver {
			l.count(name)
		}
	}
	total := 0
	for r, decided := range l.decided {
		heard := slices.Sorted(slices.Values(l.executed[r]))
		total += len(heard)
		if uint64(len(heard)) != decided || len(slices.Compact(heard)) != int(decided) ||
			decided > 0 && heard[decided-1] != decided {
			l.t.Errorf("%s decided %d calls from %s, whose app heard of %v", r.to, decided, r.from, heard)
		}
	}
	if l.leaver != "" && l.refused == 0 {
		l.t.Error("no call met the retiring member")
	}
	l.t.Logf("%d calls executed on %d routes, the slowest in %v; %d refused for the retiring member", total,
		len(l.executed), l.slowest.Round(time.Millisecond), l.refused)
}
