package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
)

const (
	beatEvery = 250 * time.Millisecond
	// silence is how long the database may take over a connection or a heartbeat, before another is sought.
	silence = 15 * time.Second
	// ownConnections serve the outbox's news and the two streams, which no pair may hold up.
	ownConnections = 3
	// maxRun is about as many calls as ferry.vote_on reserves before it returns, which then share one durable commit.
	maxRun = 512
)

var errSession = errors.New("the session with the database failed")

// A term is a copy's work under one row of ferry.copies. It trusts nothing that an earlier term learned, since the
// database that answers now may have lost its last transactions.
type term struct {
	*Config
	id       string
	client   *client.Client
	database *pgxpool.Config
	reporter *connect.Reporter
	// began says that the term got as far as work, at the given time.
	began   bool
	beganAt time.Time

	end context.CancelCauseFunc
	// own runs none of the app's code, and work does.
	own, work *pgxpool.Pool
	retries   connect.Retries
	share     atomic.Pointer[share]
	inbox     connect.Drains
	// caughtUp says that no verdict waits whose reservation was lost.
	caughtUp atomic.Bool
}

// share is a copy's place among the service's copies. Two may overlap for a moment, which only repeats work.
type share struct{ place, places uint32 }

func (s *share) has(pair string) bool {
	hash := fnv.New32a()
	hash.Write([]byte(pair))
	return hash.Sum32()%s.places == s.place
}

func newTerm(cfg *Config, c *client.Client, database *pgxpool.Config, reporter *connect.Reporter) *term {
	t := &term{
		Config: cfg, id: rand.Text(), client: c, database: database.Copy(), reporter: reporter,
		retries: connect.NewRetries(cfg.Connections),
	}
	t.database.ConnConfig.ConnectTimeout = silence
	maps.Copy(t.database.ConnConfig.RuntimeParams, map[string]string{
		"application_name": "ferry " + t.id, "client_encoding": "UTF8",
		"default_transaction_isolation": "read committed",
		// What must be durable asks for that itself.
		"synchronous_commit": "off",
		// A plan that was made while a queue was empty must not scan it once it is long.
		"enable_seqscan": "off", "jit": "off", "plan_cache_mode": "force_generic_plan",
		"lock_timeout": "2s", "statement_timeout": "30s", "idle_in_transaction_session_timeout": "10s",
	})
	return t
}

// steady reports whether the term worked for long enough that the next need not wait.
func (t *term) steady() bool { return t.began && time.Since(t.beganAt) > time.Second }

func (t *term) run(ctx context.Context) error {
	ctx, t.end = context.WithCancelCause(ctx)
	defer t.end(nil)
	conn, err := pgx.ConnectConfig(ctx, t.database.ConnConfig)
	if err != nil {
		return fmt.Errorf("%w: %w", errSession, err)
	}
	// Closing may wait for a server that hangs.
	defer func() { go conn.Close(context.Background()) }()
	verdicts, outcomes, err := t.enlist(ctx, conn)
	if conn.IsClosed() {
		return fmt.Errorf("%w: %w", errSession, err)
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
	var tasks errgroup.Group
	start := func(task func() error) { tasks.Go(func() error { t.end(task()); return nil }) }
	start(func() error { return t.beat(ctx, conn) })
	start(func() error { return t.takeOutcomes(ctx, outcomes) })
	if t.Serve != "" {
		start(func() error {
			return t.client.Work(ctx, client.Worker{
				Service: t.Service, Cursor: verdicts, Vote: t.vote, Commit: t.takeVerdicts,
				MaxRun: maxRun, Concurrency: connect.Hands, Shared: true,
			})
		})
	}
	t.Logger.Info("connected", "service", t.Service, "database", t.database.ConnConfig.Database)
	t.Ready(true)
	_ = tasks.Wait() // The cause says why they ended.
	t.inbox.Wait()
	return context.Cause(ctx)
}

func (t *term) pool(ctx context.Context, size int) (*pgxpool.Pool, error) {
	cfg := t.database.Copy()
	cfg.MaxConns = int32(size)
	cfg.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
		const first = `SELECT
			set_config('search_path', format('%I, ', $1::text) || current_setting('search_path'), false) WHERE $1 <> ''`
		_, err := conn.Exec(ctx, first, t.Serve)
		return err
	}
	return pgxpool.NewWithConfig(ctx, cfg)
}

// enlist readies the database, and returns the cursors that it has.
func (t *term) enlist(ctx context.Context, conn *pgx.Conn) (verdicts, outcomes *ferryv1.Cursor, err error) {
	err = install(ctx, conn, steps)
	if err == nil && t.Serve != "" {
		if err = checkFunctions(ctx, conn, t.Serve); err == nil {
			verdicts, err = t.cursor(ctx, conn, "verdicts", t.FirstVerdicts)
		}
	}
	if err == nil {
		outcomes, err = t.cursor(ctx, conn, "outcomes", t.firstOutcomes)
	}
	if err == nil {
		_, err = conn.Exec(ctx, "SELECT ferry.enlist($1, $2, $3), ferry.commit_durably()", t.id, t.Service, t.Serve)
	}
	return verdicts, outcomes, err
}

// cursor returns a stream's stored cursor, which the first copy ever to run has to make.
func (t *term) cursor(
	ctx context.Context, conn *pgx.Conn, stream string,
	first func(context.Context, *client.Client) (*ferryv1.Cursor, error),
) (*ferryv1.Cursor, error) {
	for {
		cursor := new(ferryv1.Cursor)
		err := conn.QueryRow(ctx, "SELECT height, position, mark FROM ferry.cursors WHERE service = $1 AND stream = $2",
			t.Service, stream).Scan(&cursor.Height, &cursor.Position, &cursor.Mark)
		if !errors.Is(err, pgx.ErrNoRows) {
			return cursor, err
		}
		if cursor, err = first(ctx, t.client); err == nil {
			_, err = conn.Exec(ctx, "INSERT INTO ferry.cursors VALUES ($1, $2, $3, $4, $5) ON CONFLICT DO NOTHING",
				t.Service, stream, cursor.Height, cursor.Position, cursor.Mark)
		}
		if err != nil {
			return nil, err
		}
	}
}

// firstOutcomes begins at the present. No earlier call has a row, and a row that takes one's key looks it up.
func (t *term) firstOutcomes(ctx context.Context, c *client.Client) (*ferryv1.Cursor, error) {
	info, err := c.Info(ctx)
	return &ferryv1.Cursor{Height: info.GetHeight() + 1}, err
}

// beat keeps the copy enlisted, follows its share of the pairs, and passes the database's problems on.
func (t *term) beat(ctx context.Context, conn *pgx.Conn) error {
	const query = `SELECT place, places, waiting, ARRAY(
			SELECT format('%s: %s: %s', pair, kind, message) FROM ferry.problems
			WHERE starts_with(pair, $2 || ' ') AND since < now() - interval '1 second' ORDER BY since LIMIT 1000)
		FROM ferry.beat($1, $2)`
	stopSending := func() {}
	defer func() { stopSending() }()
	for ok := true; ok; ok = connect.Sleep(ctx, beatEvery) {
		var now share
		var waiting, problems []string
		patient, cancel := context.WithTimeout(ctx, silence)
		err := conn.QueryRow(patient, query, t.id, t.Service).Scan(&now.place, &now.places, &waiting, &problems)
		if cancel(); err != nil {
			return err
		}
		if before := t.share.Swap(&now); before == nil || *before != now {
			stopSending()
			stopSending = t.startSending(ctx, now)
		}
		t.reporter.Set(problems...)
		t.wake(waiting...)
	}
	return nil
}
