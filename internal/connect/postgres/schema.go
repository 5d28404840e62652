package postgres

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"

	"github.com/jackc/pgx/v5"
)

// steps make the schema. Its version is the number of those that it has had.
//
//go:embed schema/*.sql
var steps embed.FS

var errNewerSchema = errors.New("a newer release has upgraded the schema ferry, so run that release")

// Copies that start together take turns at the lock. One that is paused with it loses its session.
const prepare = `
SET LOCAL synchronous_commit = on;
SET LOCAL lock_timeout = '10s';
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

// install makes or upgrades the schema, all at once. An upgrade fences every copy that runs.
func install(ctx context.Context, conn *pgx.Conn, steps fs.FS) error {
	names, err := fs.Glob(steps, "schema/*.sql")
	if err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		var had int
		if _, err := tx.Exec(ctx, prepare); err != nil {
			return err
		}
		switch err := tx.QueryRow(ctx, "SELECT steps FROM ferry.version").Scan(&had); {
		case err != nil || had == len(names):
			return err
		case had > len(names):
			return errNewerSchema
		}
		for _, name := range names[had:] {
			step, err := fs.ReadFile(steps, name)
			if err == nil {
				_, err = tx.Exec(ctx, string(step))
			}
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		_, err := tx.Exec(ctx, fmt.Sprintf("UPDATE ferry.version SET steps = %d; DELETE FROM ferry.copies", len(names)))
		return err
	})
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
