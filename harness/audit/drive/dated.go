package drive

import (
	"context"
	"fmt"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/history"
)

// outlive saves a call under a dated key, or bars the key, and sends the call again and again until the
// ledger has forgotten it. Then it tries everything that an app can do with the key.
func (l *ledger) outlive(ctx, starting context.Context, n int) {
	g := l.pick()
	info, err := ask(ctx, g, g.Info, &ferryv1.InfoRequest{})
	if err != nil {
		return
	}
	c := l.invent(n)
	c.key, c.order.ID, c.size = fmt.Sprintf("~t%d.%d", info.TimeUnixMs/1000, n), fmt.Sprintf("%s:d%d", l.Name, n), 0
	saved := false
	if n%4 == 3 {
		l.hear(ctx, history.Withdraw, c, 0)
	} else {
		saved = l.save(ctx, c) > 0
	}
	for forgotten := false; !forgotten; {
		if !pause(starting, 2*time.Second) {
			return
		}
		g = l.pick()
		forgotten = l.attempt(ctx, g, c).Cause == ferryv1.Cause_CAUSE_FORGOTTEN
	}
	// This read is no older than the answer.
	if info, err := ask(ctx, g, g.Info, &ferryv1.InfoRequest{}); err == nil {
		note(l.driver, &l.history.Forgotten, history.Forgotten{Service: c.pair.From, Key: c.key, Time: info.TimeUnixMs})
	}
	rival := c
	rival.order.ID += "'"
	l.attempt(ctx, l.pick(), rival)
	l.hear(ctx, history.Lookup, c, 0)
	l.hear(ctx, history.Withdraw, c, 0)
	if saved {
		l.hear(ctx, history.Cancel, c, 0)
	}
	l.attempt(ctx, l.pick(), c)
}
