package comet

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyADriverThatNeitherTurnsNorWaitsForHandlersIsStuck(t *testing.T) {
	for name, c := range map[string]struct {
		each  func(*watchdog)
		stuck bool
	}{
		"it turns":           {each: func(w *watchdog) { w.turned.Store(true) }},
		"it runs a block":    {each: func(w *watchdog) { w.executing.Store(true) }},
		"a handler is stuck": {each: func(w *watchdog) { w.handlerStuck.Store(true) }},
		"it does nothing":    {each: func(*watchdog) {}, stuck: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			w, found := new(watchdog), make(chan bool, 1)
			go func() { found <- w.awaitStuck(ctx) }()
			for ctx.Err() == nil {
				c.each(w)
				time.Sleep(time.Minute)
			}
			if stuck := <-found; stuck != c.stuck {
				t.Errorf("%s: stuck is %v", name, stuck)
			}
		})
	}
}
