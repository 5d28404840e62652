package launch

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

// A process that keeps failing is started ever more slowly, between these bounds.
const (
	firstRestartWait = time.Second
	lastRestartWait  = 30 * time.Second
)

// Supervise reports each of the group's present processes that ends, and starts it again if restart
// is set. It also bounds their logs. It returns when ctx ends. report may be called concurrently.
func (g *Group) Supervise(ctx context.Context, restart bool, report func(event string)) {
	var watchers sync.WaitGroup
	for _, p := range g.Processes() {
		watchers.Go(func() { g.supervise(ctx, p, restart, report) })
	}
	g.boundLogs(ctx, report)
	watchers.Wait()
}

// Join starts one more process, and supervises it as Supervise does until ctx ends.
func (g *Group) Join(ctx context.Context, spec Spec, restart bool, report func(event string)) {
	p, err := g.Start(spec)
	if err != nil {
		report(err.Error())
		return
	}
	report(fmt.Sprintf("%s started with pid %d", p.Name, p.Pid()))
	g.supervise(ctx, p, restart, report)
}

func (g *Group) supervise(ctx context.Context, p *Process, restart bool, report func(string)) {
	retry := wake.Backoff{First: firstRestartWait, Most: lastRestartWait}
	for {
		began := time.Now()
		select {
		case <-ctx.Done():
			return
		case <-p.Done():
		}
		report(p.Failure().Error())
		if !restart {
			return
		}
		if time.Since(began) > lastRestartWait {
			retry.Reset()
		}
		if !retry.Wait(ctx) || !g.awaitWanted(ctx, p.Spec, report) {
			return
		}
		next, err := g.Start(p.Spec)
		if err != nil {
			report(err.Error())
			continue
		}
		p = next
		report(fmt.Sprintf("%s started again with pid %d", p.Name, p.Pid()))
	}
}

// awaitWanted returns false if ctx ends while a process is withdrawn.
func (g *Group) awaitWanted(ctx context.Context, spec Spec, report func(string)) bool {
	for said := false; g.Withdrawn != nil && g.Withdrawn(spec); said = true {
		if !said {
			report(spec.Name + " is no longer this machine's to run")
		}
		if !wake.Sleep(ctx, firstRestartWait) {
			return false
		}
	}
	return true
}
