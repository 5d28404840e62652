package postgres

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"hash/fnv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
)

const (
	beatEvery = 250 * time.Millisecond
	// ownConnections serve the outbox's news and the two streams, which no pair may hold up.
	ownConnections = 3
	// maxRun is about as many calls as ferry.vote_on reserves before it returns, which then share one durable commit.
	maxRun = 512
	// A copy joins once it has barred old votes, which would take it out again. On a slow ledger it joins after so
	// long, since calls stall while no copy is at work. It casts no vote before its check in either case.
	joinAfter = 2 * time.Second
)

// A term is a copy's work under one row of ferry.copies. It trusts nothing that an earlier term learned, since the
// database that answers now may have lost its last transactions.
type term struct {
	*Config
	id     string
	client *client.Client
	// server is the one that has taken the term's first session.
	server   server
	reporter *connect.Reporter
	// met says that the process has found the schema, in this term or an earlier one.
	met bool
	// began says that the term got as far as work, at the given time.
	began   bool
	beganAt time.Time

	end context.CancelCauseFunc
	// own runs none of the app's code, and work does.
	own, work *pgxpool.Pool
	retries   *connect.Retries
	share     atomic.Pointer[share]

	verdicts, outcomes stream
	// heard is a block before which all outcomes have come to the inbox.
	heard          atomic.Uint64
	inbox, notices connect.Drains
	// announced is a transaction before which the service has no notice. It belongs to announce.
	announced string
	lagging   atomic.Pointer[[]string]
	// replaying says that, at the last heartbeat, the database was known to have been put back.
	replaying atomic.Bool
	// checked says that the term has looked for proof of a restore, up to the block horizon, which belongs to check.
	checked atomic.Bool
	horizon uint64
	// barred says that no vote of an earlier database can decide a call after the blocks that the client has heard of.
	barred atomic.Bool
	// examining is held while a replay's withdrawn rows are placed. It guards listed, which says that the database has
	// been given the service's withdrawn keys.
	examining sync.Mutex
	listed    bool
	// fence is the first that is not known to be closed.
	fence atomic.Uint64
	// looks counts the survey's finished looks at all of the service's pairs.
	looks atomic.Uint64
	// dozing says that the outbox is empty, and is not polled. stirred brings the next heartbeat forward, and
	// replayBegun wakes check.
	dozing               atomic.Bool
	stirred, replayBegun chan struct{}
}

// share is a copy's place among the service's copies. Two may overlap for a moment, which only repeats work.
type share struct{ place, places uint32 }

func (s *share) has(pair string) bool {
	hash := fnv.New32a()
	hash.Write([]byte(pair))
	return hash.Sum32()%s.places == s.place
}

func newTerm(cfg *Config, c *client.Client, reporter *connect.Reporter) *term {
	return &term{
		Config: cfg, id: rand.Text(), client: c, reporter: reporter, retries: connect.NewRetries(cfg.Connections),
		verdicts: stream{name: "verdicts", past: connect.Accepted, all: connect.Verdicts},
		outcomes: stream{name: "outcomes", past: connect.Outcomes, all: connect.Outcomes},
		stirred:  make(chan struct{}, 1), replayBegun: make(chan struct{}, 1),
	}
}

// steady reports whether the term worked for long enough that the next need not wait.
func (t *term) steady() bool { return t.began && time.Since(t.beganAt) > time.Second }

func (t *term) run(ctx context.Context) error {
	ctx, t.end = context.WithCancelCause(ctx)
	defer t.end(nil)
	conn, err := t.connect(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", errSession, err)
	}
	// Closing may wait for a server that hangs.
	defer func() { go conn.Close(context.Background()) }()
	if err = t.enlist(ctx, conn); conn.IsClosed() {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("%w: %w", errSession, err))
	} else if err != nil {
		return err
	}
	if t.own, err = t.pool(ctx, ownConnections); err != nil {
		return err
	}
	defer func() { go t.own.Close() }()
	if t.work, err = t.pool(ctx, t.Connections); err != nil {
		return err
	}
	defer func() { go t.work.Close() }()

	t.began, t.beganAt = true, time.Now()
	t.inbox.Drain = func(pair string) { t.apply(ctx, pair) }
	t.notices.Drain = func(string) { t.announce(ctx) }
	var tasks errgroup.Group
	start := func(task func() error) { tasks.Go(func() error { t.end(task()); return nil }) }
	start(func() error { return t.beat(ctx, conn) })
	start(func() error { return t.takeOutcomes(ctx) })
	start(func() error { return t.watchLag(ctx) })
	tasks.Go(func() error { t.survey(ctx); return nil })
	tasks.Go(func() error { t.check(ctx); return nil })
	if t.Serve != "" {
		server := &connect.Server{
			Service: t.Service, Retries: t.retries, Cursor: t.verdicts.taken.Load(), Vote: t.vote,
			Commit: t.takeVerdicts, MaxRun: maxRun, ReadsTerms: t.ReadsTerms, Early: true,
			ReadsAttachments: t.ReadsAttachments,
		}
		tasks.Go(func() error { t.watchEarly(ctx); return nil })
		barring, barred := context.WithTimeout(ctx, joinAfter)
		tasks.Go(func() error {
			if err := t.barVotes(ctx); err != nil {
				t.end(err)
			}
			barred()
			return nil
		})
		start(func() error { <-barring.Done(); return server.Run(ctx, t.client) })
	}
	t.Logger.Info("connected", "service", t.Service, "database", conn.Config().Database)
	t.Ready(true)
	_ = tasks.Wait() // The cause says why they ended.
	t.inbox.Wait()
	return context.Cause(ctx)
}

// enlist readies the database, and finds the cursors that it has.
func (t *term) enlist(ctx context.Context, conn *pgx.Conn) error {
	err := t.setUp(ctx, conn)
	if err == nil {
		err = t.checkSchema(ctx, conn)
	}
	if err == nil && t.Serve != "" {
		err = checkFunctions(ctx, conn, t.Serve)
	}
	if err == nil {
		err = t.findCursors(ctx, conn)
	}
	if err == nil {
		_, err = conn.Exec(ctx, "SELECT ferry.enlist($1, $2, $3), ferry.commit_durably()", t.id, t.Service, t.Serve)
	}
	if err == nil {
		_, err = conn.Exec(ctx, "SELECT ferry.rouse()") // The other copies have new shares.
	}
	if err == nil {
		// Any failure that is not over is soon reported again.
		const forget = `DELETE FROM ferry.problems WHERE ctid = ANY (ARRAY(
			SELECT ctid FROM ferry.problems WHERE starts_with(pair, $1 || ' ') AND kind IN ('applying', 'sending')
				AND since < (SELECT min(began_at) FROM ferry.copies WHERE service = $1) FOR UPDATE SKIP LOCKED))`
		_, err = conn.Exec(ctx, forget, t.Service)
	}
	return err
}

// beat keeps the copy enlisted, follows its share of the pairs, and passes the database's problems on.
func (t *term) beat(ctx context.Context, conn *pgx.Conn) error {
	const query = `SELECT place, places, waiting, ferry.is_replaying(), coalesce(ferry.hold($1), ''), ARRAY(
			SELECT format('%s: %s: %s', pair, kind, message) FROM ferry.problems
			WHERE starts_with(pair, $2 || ' ') AND since < now() - interval '1 second' ORDER BY since LIMIT 1000)
		FROM ferry.beat($1, $2), ferry.review_deferred($2)`
	stopSending := func() {}
	defer func() { stopSending() }()
	var calm bool
	var sweptAt time.Time
	for ok := true; ok; ok = t.awaitBeat(ctx, calm) {
		var now share
		var waiting, problems []string
		var replaying bool
		var hold string
		patient, cancel := context.WithTimeout(ctx, silence)
		err := conn.QueryRow(patient, query, t.id, t.Service).
			Scan(&now.place, &now.places, &waiting, &replaying, &hold, &problems)
		if cancel(); err != nil {
			return err
		}
		if before := t.share.Swap(&now); before == nil || *before != now {
			stopSending()
			stopSending = t.startSending(ctx, now)
		}
		if t.replaying.Store(replaying); hold != "" {
			problems = append([]string{hold}, problems...)
		}
		if lagging := t.lagging.Load(); lagging != nil {
			problems = append(problems, *lagging...)
		}
		if calm = !replaying && len(problems) == 0; replaying {
			raise(t.replayBegun)
		}
		t.reporter.Set(problems...)
		// Whoever writes an outcome announces it, so this finds only what another copy has left.
		if !t.dozing.Load() || time.Since(sweptAt) > longestDoze {
			t.notices.Wake(t.Service)
			sweptAt = time.Now()
		}
		t.wake(waiting...)
	}
	return nil
}
