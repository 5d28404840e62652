package handlers

import (
	"bytes"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/broker"
)

// watchedCalmly is for a false clock, under which all looks may come before the run's thread has gone to sleep.
func watchedCalmly(t *testing.T) (h *Watcher, run func(service string, handler func())) {
	h, run = watched(t)
	h.watch.isStarved = func(thread) bool { return false }
	return h, run
}

func TestTheWatchdogRestsAfterABlockAndWakesForTheNext(t *testing.T) {
	h, run := watchedCalmly(t)
	synctest.Test(t, func(t *testing.T) {
		var told []string
		h.process.Tell = func(run string) { told = append(told, run) }
		h.Attempting(new(Attempt))
		run("one", func() {})
		if h.Attempting(nil); h.watchdog != nil {
			t.Error("the watchdog outlasts the block")
		}
		h.Attempting(new(Attempt))
		run("one", func() { time.Sleep((stuckAfterLooks + 1) * lookEvery) })
		if h.Attempting(nil); len(told) != 2 || told[0] == "" {
			t.Errorf("of a run that hung and returned, the process was told %q", told)
		}
	})
}

// R23
func TestOnlyAHandlersOwnTimeMakesItASuspect(t *testing.T) {
	const long = 2 * restAfter
	for name, c := range map[string]struct {
		reading, between time.Duration
		stuck, rested    bool
	}{
		"a disk that hangs":       {reading: long},
		"a slow disk":             {reading: lookEvery * 7 / 10, stuck: true},
		"a loop that reads a bit": {between: lookEvery * 7 / 10, stuck: true, rested: true},
	} {
		h, run := watchedCalmly(t)
		synctest.Test(t, func(t *testing.T) {
			var stuck, rested atomic.Bool
			h.process = Stuck{
				Dir: t.TempDir(), Tell: func(string) { stuck.Store(true) },
				Restart: func(string) { rested.Store(true) },
			}
			h.orders.latest = h.latest
			h.Attempting(new(Attempt))
			run("one", func() {
				for began := time.Now(); time.Since(began) < long || c.rested && !rested.Load(); {
					h.Reading()
					time.Sleep(c.reading)
					h.Reading()
					time.Sleep(c.between)
				}
			})
			if h.Attempting(nil); stuck.Load() != c.stuck || rested.Load() != c.rested {
				t.Errorf("with %s, stuck is %v and rested is %v", name, stuck.Load(), rested.Load())
			}
		})
	}
}

func TestOnlyAHandlersOwnTimeIsLoggedAsLong(t *testing.T) {
	for _, own := range []bool{false, true} {
		h, run := watchedCalmly(t)
		var log bytes.Buffer
		h.logger = slog.New(slog.NewTextHandler(&log, nil))
		synctest.Test(t, func(*testing.T) {
			h.Attempting(new(Attempt))
			run("one", func() {
				if !own {
					h.Reading()
					defer h.Reading()
				}
				time.Sleep(stuckAfterLooks * lookEvery * 9 / 10)
			})
			h.Attempting(nil)
		})
		if count := strings.Count(log.String(), "taking long"); count > 1 || (count == 1) != own {
			t.Errorf("its own time %t: %s", own, &log)
		}
	}
}

// M4: on a starved machine a module's run may take any time, and it will still end.
func TestASlowModuleIsNeverNamedOrRested(t *testing.T) {
	h, _ := watchedCalmly(t)
	synctest.Test(t, func(t *testing.T) {
		h.process = Stuck{
			Dir: t.TempDir(), Tell: func(run string) { t.Errorf("%s is named as stuck", run) },
			Restart: func(run string) { t.Errorf("the process ends for %s", run) },
		}
		h.orders.latest, h.waryUntil = h.latest, 1<<62
		h.Attempting(new(Attempt))
		h.Started(broker.Run{Height: 1, Service: "one", Handler: "Execute", Metered: true})
		time.Sleep(2 * restAfter)
		if _, stuck := h.StuckRun(); stuck || h.noted {
			t.Error("a crash now would make it a suspect")
		}
		h.Ended()
		h.Attempting(nil)
	})
}
