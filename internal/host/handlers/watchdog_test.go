package handlers

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheWatchdogRestsAfterABlockAndWakesForTheNext(t *testing.T) {
	h, run := watched(t)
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
