package postgres

import (
	"cmp"
	"context"
	"strings"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

// earlyPause is the wait of an outcome that has overtaken the answer to its call.
const earlyPause = 5 * time.Millisecond

// wake has the inbox applied for those of the pairs that are this copy's.
func (t *term) wake(pairs ...string) {
	for _, pair := range pairs {
		if raise(t.stirred); t.applies(pair) {
			t.inbox.Wake(pair)
		}
	}
}

func isIncoming(pair string) bool { return strings.Contains(pair, " from ") }

// applies gives all of a replay to one copy, since each pair then hands the turn to the next.
func (t *term) applies(pair string) bool {
	switch share := t.share.Load(); {
	case share == nil, !strings.HasPrefix(pair, t.Service+" "), t.Serve == "" && isIncoming(pair):
		return false
	case t.replaying.Load():
		return share.place == 0
	default:
		return share.has(pair)
	}
}

// apply empties a pair's inbox, however long that takes, or goes on until it is another pair's turn in a replay.
func (t *term) apply(ctx context.Context, pair string) {
	s := t.setback(pair, "applying")
	for state := ""; state != "done" && state != "held" && ctx.Err() == nil && t.applies(pair); {
		var turn *string
		err := s.Try(ctx, func(crowd int) error {
			return t.work.QueryRow(ctx, "CALL ferry.apply($1, $2, $3, NULL, NULL)",
				t.id, pair, lockWaitMS(crowd)).Scan(&state, &turn)
		})
		if err == nil && state == "held" && turn != nil && *turn == pair {
			// The next check would do this too, but each event that makes such a row would wait for one.
			if found, _ := t.examine(ctx); found {
				state = ""
			}
		}
		if !isIncoming(pair) {
			t.notices.Wake(t.Service)
		}
		switch {
		case err != nil:
			state = ""
			t.fail(ctx, s, err)
		case state == "early":
			wake.Sleep(ctx, earlyPause)
		case turn != nil && *turn != pair:
			t.wake(*turn)
		}
	}
}

// announce tells listeners of the outcomes that are written.
func (t *term) announce(ctx context.Context) {
	s := t.setback(t.Service+" to listeners", "announcing")
	for more := true; more && ctx.Err() == nil; {
		const query = "SELECT since::text, more FROM ferry.announce($1, $2, $3::text::xid8)"
		var since string // The row comes before the commit, which may fail.
		err := t.own.QueryRow(ctx, query, t.id, t.Service, cmp.Or(t.announced, "0")).Scan(&since, &more)
		if err != nil {
			more = true
			t.fail(ctx, s, err)
		} else {
			t.announced = since
		}
	}
}
