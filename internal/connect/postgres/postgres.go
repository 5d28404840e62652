// Package postgres connects a service to a PostgreSQL database. The app inserts its calls there, and serves calls with
// SQL functions. All that must last is in the database, whose side is in the directory schema.
// See docs/apps/postgres.md and journal/connectors.md.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
)

// Config says what to connect.
type Config struct {
	connect.Config
	// Database is a connection string, to which the PG variables of the environment add.
	Database string
	// Serve names the schema with the app's functions. Without it the connector only calls.
	Serve string
}

// Run connects the service until ctx ends. It waits out a gateway that is down, and a database that is down or being
// restored. It fails if it cannot begin for any other reason, if the ledger refuses it for good, or if a newer release
// upgrades the schema.
func Run(ctx context.Context, cfg Config) error {
	if _, err := pgxpool.ParseConfig(cfg.Database); err != nil {
		return err
	}
	c, err := cfg.Open()
	if err != nil {
		return err
	}
	reporter := connect.Reporter{ForAll: true}
	var reporting sync.WaitGroup
	ctx, stop := context.WithCancel(ctx)
	defer func() { stop(); reporting.Wait(); c.Close() }()
	reporting.Go(func() { reporter.Run(ctx, c, cfg.Service) })

	pause := connect.Pauses()
	for began, met := false, false; ; pause.Wait(ctx) {
		t := newTerm(&cfg, c, &reporter)
		t.met = met
		err := t.run(ctx)
		met = t.met
		cfg.Ready(false)
		_, refused := errors.AsType[*client.Refusal](err)
		switch began = began || t.began; {
		case ctx.Err() != nil:
			return nil
		case refused, errors.Is(err, errNewerSchema), !began && !unreachable(err):
			return err
		case t.steady():
			pause.Reset()
		default:
			reporter.Set(fmt.Sprintf("a copy of the connector cannot work: %v", err))
		}
		cfg.Logger.Warn("starting again from what the database has", "error", err)
	}
}

// unreachable reports whether an error may pass when the database comes back.
func unreachable(err error) bool {
	if refused, ok := errors.AsType[*pgconn.PgError](err); ok {
		// These are the classes for connections, standbys, deadlocks, resources, locks and shutdowns.
		return slices.Contains([]string{"08", "25", "40", "53", "55", "57"}, refused.Code[:2])
	}
	return errors.Is(err, errSession) || errors.Is(err, errMoved)
}
