package postgres

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strconv"

	"github.com/jackc/pgx/v5"
)

// steps make the schema. Each file's name begins with its step's number, and the version is that of the last step.
//
//go:embed schema/*.sql
var steps embed.FS

var (
	errNewerSchema = errors.New("a newer release has upgraded the schema ferry, so run that release")
	errMoved       = errors.New("the database has been restored or moved: once that is complete, run " +
		"`ferry connect postgres --restored` with its --database")
)

// Copies that start together take turns at the lock. One that is paused with it loses its session.
const prepare = `
SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
SET LOCAL synchronous_commit = on;
SET LOCAL lock_timeout = '10s';
SET LOCAL statement_timeout = 0;
SET LOCAL idle_in_transaction_session_timeout = '10s';
SELECT pg_advisory_xact_lock(hashtextextended('ferry schema', 0));
DO $$ BEGIN
  IF current_setting('server_encoding') <> 'UTF8' THEN
    RAISE EXCEPTION 'the database''s encoding must be UTF8';
  END IF;
  IF to_regnamespace('ferry') IS NULL THEN
    CREATE SCHEMA ferry;
  END IF;
  IF to_regclass('ferry.version') IS NULL THEN
    CREATE TABLE ferry.version AS SELECT 0 AS steps;
  END IF;
END $$`

// What an upgrade makes must belong to the owner of the rest, whoever runs it.
const actAsOwner = `SELECT set_config('role', pg_get_userbyid(relowner), true)
FROM pg_class WHERE oid = 'ferry.version'::regclass`

// Install makes or upgrades the schema, and does nothing else.
func Install(ctx context.Context, database string) error {
	return visit(ctx, database, func(conn *pgx.Conn) error { return install(ctx, conn, steps) })
}

// Restored says that a database which was loaded from a dump, or moved to another cluster, is whole. Its connectors
// then go on from what it has.
func Restored(ctx context.Context, database string) error {
	return visit(ctx, database, func(conn *pgx.Conn) error {
		switch had, err := version(ctx, conn); {
		case errors.Is(err, errMoved), err == nil && had == 0:
			return errors.New("the database has no data of the schema ferry: restore that too, or if the backup " +
				"has none, use --install")
		case err != nil:
			return err
		}
		if err := install(ctx, conn, steps); err != nil {
			return err
		}
		_, err := conn.Exec(ctx, "SELECT ferry.move_in(), ferry.commit_durably()")
		return err
	})
}

// visit runs a task in a session of its own, whose statements may take any time.
func visit(ctx context.Context, database string, task func(*pgx.Conn) error) error {
	cfg, err := pgx.ParseConfig(database)
	var first session
	if err == nil {
		first, err = connectAny(ctx, cfg)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errSession, err)
	}
	conn := first.Conn
	defer conn.Close(ctx)
	if err = task(conn); conn.IsClosed() {
		return fmt.Errorf("%w: %w", errSession, err)
	}
	return err
}

// version returns the schema's version, which is 0 if there is none.
func version(ctx context.Context, conn *pgx.Conn) (had int, err error) {
	var exists bool
	if err = conn.QueryRow(ctx, "SELECT to_regclass('ferry.version') IS NOT NULL").Scan(&exists); exists {
		err = conn.QueryRow(ctx, "SELECT steps FROM ferry.version").Scan(&had)
	}
	if errors.Is(err, pgx.ErrNoRows) {
		return 0, errMoved // A restore makes tables before it fills them.
	}
	return had, err
}

// due returns the files that a schema of some version has yet to run, and its version after them.
func due(steps fs.FS, had int) (files []string, last int, err error) {
	names, err := fs.Glob(steps, "schema/*.sql")
	for _, name := range names {
		if last, err = strconv.Atoi(path.Base(name)[:2]); err != nil {
			return nil, 0, err
		} else if last > had {
			files = append(files, name)
		}
	}
	if had > last {
		return nil, 0, errNewerSchema
	}
	return files, last, err
}

// install makes or upgrades the schema, all at once. An upgrade fences every copy that runs.
func install(ctx context.Context, conn *pgx.Conn, steps fs.FS) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, prepare); err != nil {
			return err
		}
		had, err := version(ctx, conn)
		if err != nil {
			return err
		}
		files, last, err := due(steps, had)
		if len(files) == 0 {
			return err
		}
		if _, err := tx.Exec(ctx, actAsOwner); err != nil {
			return fmt.Errorf("only the owner of the schema ferry can upgrade it: %w", err)
		}
		for _, name := range files {
			step, err := fs.ReadFile(steps, name)
			if err == nil {
				_, err = tx.Exec(ctx, string(step))
			}
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		_, err = tx.Exec(ctx, fmt.Sprintf("UPDATE ferry.version SET steps = %d; DELETE FROM ferry.copies", last))
		return err
	})
}

// checkSchema returns nil once the schema is this release's, in a database that is known to be whole. A schema that
// the process has met before, and that is now older or gone, is being restored.
func (t *term) checkSchema(ctx context.Context, conn *pgx.Conn) error {
	had, err := version(ctx, conn)
	if err != nil {
		t.met = t.met || errors.Is(err, errMoved)
		return err
	}
	files, _, err := due(steps, had)
	if len(files) > 0 {
		if t.met {
			return errMoved
		}
		// An empty database of a service with a past may be one that waits for its dump.
		for _, s := range t.streams() {
			if had == 0 && err == nil {
				_, err = t.First(ctx, t.client, s.past)
			}
		}
		if err == nil {
			err = Install(ctx, t.Database)
		}
	}
	if err != nil {
		return err
	}
	t.met = true
	var home bool
	if err = conn.QueryRow(ctx, "SELECT ferry.is_home()").Scan(&home); err == nil && !home {
		return errMoved
	}
	return err
}

// checkFunctions returns an error unless the app's schema has its three functions.
func checkFunctions(ctx context.Context, conn *pgx.Conn, schema string) error {
	const query = `SELECT coalesce(string_agg(name, ', '), '')
		FROM unnest(ARRAY['reserve', 'commit', 'release']) name
		WHERE NOT EXISTS (SELECT FROM pg_proc WHERE prokind = 'f'
			AND oid = to_regprocedure(format('%I.%I(ferry.incoming)', $1::text, name))
			AND (name <> 'reserve' OR prorettype = 'ferry.vote'::regtype))`
	var missing string
	if err := conn.QueryRow(ctx, query, schema).Scan(&missing); err != nil || missing == "" {
		return err
	}
	return fmt.Errorf("the schema %s lacks these functions: %s; each takes a ferry.incoming, and reserve returns a "+
		"ferry.vote", schema, missing)
}
