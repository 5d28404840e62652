package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	// silence is how long the database may take over a connection or a heartbeat, before another is sought.
	silence          = 15 * time.Second
	statementTimeout = 30 * time.Second
	// answerWithin is over what the server allows a statement. Only a dead connection or a missing standby passes it.
	answerWithin = statementTimeout + 5*time.Second
	// The app's code may wait between so long for a lock, as other pairs' need of its connection allows.
	leastLockWait, longestLockWait = 20 * time.Millisecond, 2 * time.Second
	// warned is the key under which a connection has the last warning that it got from standbySource, which is
	// the part of PostgreSQL that waits for standbys.
	warned, standbySource = "warning", "syncrep.c"
)

var errSession = errors.New("the session with the database failed")

// configure comes before each connection, since it reads the files of passwords and certificates, which are renewed.
func (t *term) configure() (*pgxpool.Config, error) {
	cfg, err := pgxpool.ParseConfig(t.Database)
	if err != nil {
		return nil, err
	}
	cfg.PingTimeout, cfg.AfterConnect = silence, t.setUp
	conn := cfg.ConnConfig
	conn.ConnectTimeout, conn.Tracer = silence, watchdog{t}
	conn.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	conn.RuntimeParams["client_encoding"] = "UTF8"
	conn.OnNotice = func(conn *pgconn.PgConn, notice *pgconn.Notice) {
		// The text is in the server's language, and the code is that of most warnings. Only its source file tells.
		if notice.SeverityUnlocalized == "WARNING" && cmp.Or(notice.File, standbySource) == standbySource {
			conn.CustomData()[warned] = notice.Message
		}
	}
	return cfg, nil
}

// connect makes the term's first session. Its pools then go straight to that server.
func (t *term) connect(ctx context.Context) (*pgx.Conn, error) {
	cfg, err := t.configure()
	if err != nil {
		return nil, err
	}
	first, err := connectAny(ctx, cfg.ConnConfig)
	t.server = first.server
	return first.Conn, err
}

// setUp gives a session its settings, which a pool such as PgBouncer would not pass on at its start. It keeps them in
// ferry.settings, from which ferry.run_app puts them back.
func (t *term) setUp(ctx context.Context, conn *pgx.Conn) error {
	const set = `SELECT set_config(key, value, false) FROM jsonb_each_text(set_config('ferry.settings', ($1::jsonb
		|| jsonb_build_object('ferry.login', session_user, 'ferry.serves', $2::text, 'search_path',
			concat_ws(', ', quote_ident(nullif($2, '')), nullif(current_setting('search_path'), '')))
		)::text, false)::jsonb)`
	_, err := conn.Exec(ctx, set, map[string]any{
		"application_name": "ferry " + t.id, "client_encoding": "UTF8", "client_min_messages": "warning",
		"default_transaction_isolation": "read committed",
		// What must be durable asks for that itself.
		"synchronous_commit": "off",
		// A plan that was made while a queue was empty must not scan it once it is long.
		"enable_seqscan": "off", "jit": "off", "plan_cache_mode": "force_generic_plan",
		"lock_timeout": longestLockWait.Milliseconds(), "statement_timeout": statementTimeout.Milliseconds(),
		"idle_in_transaction_session_timeout": "10s",
	}, t.Serve)
	return err
}

func (t *term) pool(ctx context.Context, size int) (*pgxpool.Pool, error) {
	cfg, err := t.configure()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errSession, err)
	}
	cfg.MaxConns = int32(size)
	cfg.BeforeConnect = func(_ context.Context, conn *pgx.ConnConfig) error {
		fresh, err := t.configure()
		if err == nil {
			*conn = *t.server.only(fresh.ConnConfig, t.server.addresses)
		}
		return err
	}
	return pgxpool.NewWithConfig(ctx, cfg)
}

// lockWaitMS divides the wait for a lock by the pairs that want each connection, so that all of them get a turn in
// about the longest wait.
func lockWaitMS(crowd int) int64 {
	return max(longestLockWait/time.Duration(crowd), leastLockWait).Milliseconds()
}

// flush returns nil once all that the term has read is on disk, and on the synchronous standbys. Nothing leaves for the
// ledger before that. A commit shows sooner if it does not wait, or if its wait is cancelled, which is only a warning.
func (t *term) flush(ctx context.Context) error {
	return t.work.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		notes := conn.Conn().PgConn().CustomData()
		delete(notes, warned)
		_, err := conn.Exec(ctx, "SELECT ferry.flush($1)", t.id)
		if warning := notes[warned]; err == nil && warning != nil {
			return fmt.Errorf("a commit may not be durable: %s", warning)
		}
		return err
	})
}

// watchdog ends a term if any of its statements goes unanswered.
type watchdog struct{ term *term }

type alarmKey struct{}

func (w watchdog) TraceQueryStart(ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryStartData) context.Context {
	return context.WithValue(ctx, alarmKey{}, time.AfterFunc(answerWithin, func() {
		w.term.end(fmt.Errorf("%w: a statement has had no answer in %v, so its connection is dead or a "+
			"synchronous standby is missing", errSession, answerWithin))
	}))
}

func (watchdog) TraceQueryEnd(ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryEndData) {
	ctx.Value(alarmKey{}).(*time.Timer).Stop()
}
