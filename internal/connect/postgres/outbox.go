package postgres

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/transport/wake"
)

// Unless the term dozes, the outbox is polled: at the first pace while it has had news within the last, and otherwise
// at the second. NOTIFY would make the app's commits take turns at the disk, and bar it from PREPARE TRANSACTION.
const busyPoll, idlePoll, idleAfter = 3 * time.Millisecond, 10 * time.Millisecond, 30 * time.Second

// outbox sends the rows of one share of the pairs.
type outbox struct {
	*term
	// ledger is closed with the outbox, which ends the resends of its calls.
	ledger *client.Client
	// peers has the requests of each other ledger's lines. Those for a ledger that is away may wait for long.
	peers map[string]chan struct{}
	lines sync.WaitGroup
	// reachedAt is when the ledger last answered a probe.
	reachedAt atomic.Pointer[time.Time]
	// roused tells the probe that a doze has ended.
	roused chan struct{}
}

// maxRequests is for each peer.
const maxRequests = 1024

// startSending works on a share until stop is called.
func (t *term) startSending(ctx context.Context, s share) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sending sync.WaitGroup
	sending.Go(func() {
		if err := t.send(ctx, s); ctx.Err() == nil {
			t.end(err)
		}
	})
	return func() { cancel(); sending.Wait() }
}

func (t *term) send(ctx context.Context, s share) error {
	ledger, err := t.Open()
	if err != nil {
		return err
	}
	o := &outbox{term: t, ledger: ledger, peers: map[string]chan struct{}{}, roused: make(chan struct{}, 1)}
	ctx, cancel := context.WithCancel(ctx)
	defer func() { cancel(); o.lines.Wait(); ledger.Close() }()
	o.reachedAt.Store(new(time.Now()))
	o.lines.Go(func() { o.probe(ctx) })

	lines := map[string]*line{}
	seen, busyAt := "1:1:", time.Now() // No transaction is visible in this snapshot.
	drowsyAt := busyAt.Add(dozeAfter)
	for pause := busyPoll; wake.Sleep(ctx, pause); {
		var news map[string]tidings
		if news, seen, err = t.news(ctx, seen); err != nil {
			return err
		}
		for pair, fresh := range news {
			if !s.has(pair) {
				continue
			}
			if lines[pair] == nil {
				if lines[pair], err = o.startLine(ctx, pair); err != nil {
					return err
				}
			}
			lines[pair].recalls.Load().cancel(fresh.recalled)
			lines[pair].tell(fresh.first, seen)
			busyAt, drowsyAt = time.Now(), time.Now().Add(dozeAfter)
		}
		if pause = busyPoll; time.Since(busyAt) > idleAfter {
			pause = idlePoll
		}
		if time.Now().Before(drowsyAt) {
			continue
		}
		if dozed, err := o.doze(ctx); err != nil {
			return err
		} else if dozed {
			pause = time.Millisecond // The row that has roused it is about to commit.
		}
		drowsyAt = time.Now().Add(dozeAgainAfter)
	}
	return nil
}

// tidings has the lowest ordinal among a pair's new rows, and the keys of earlier rows that have been cancelled.
type tidings struct {
	first    int64
	recalled []string
}

// news returns what each pair has had committed since a snapshot, and the next snapshot.
func (t *term) news(ctx context.Context, seen string) (news map[string]tidings, now string, err error) {
	var pair string
	var fresh tidings
	var snapshot *string
	news = map[string]tidings{}
	rows, _ := t.own.Query(ctx, "SELECT * FROM ferry.news($1, $2, $3::text::pg_snapshot)", t.id, t.Service, seen)
	_, err = pgx.ForEachRow(rows, []any{&pair, &fresh.first, &fresh.recalled, &snapshot}, func() error {
		if snapshot != nil {
			now = *snapshot
		} else {
			news[pair] = fresh
		}
		return nil
	})
	return news, now, err
}
