package released_test

import (
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/pgtest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func drawAKeyBesideIt(t *testing.T, released string) {
	t.Parallel()
	o, database := testnet.New(t), pgtest.New(t).Database()
	old := &testnet.Operator{TB: t, Layout: o.Layout, Binary: released}
	old.OK(append([]string{"init", "--relays", "1"}, testnet.Quick...)...)
	n := &upgrading{Operator: o, old: old, ctx: t.Context()}
	n.startAllOn(old)
	_, err := o.Group.Start(launch.Spec{
		Name: "connector", Log: filepath.Join(t.TempDir(), "connector.log"),
		Args: []string{"connect", "postgres", "port/echo", "--dir", o.Layout.Dir, "--database", database},
	})
	o.Must(err)
	db, err := pgx.Connect(n.ctx, database)
	o.Must(err)
	defer db.Close(n.ctx)
	draw := func(event string) error {
		_, err := db.Exec(n.ctx, `SET LOCAL ferry.event = '`+event+`'; SET LOCAL ferry.keys = 0;
			INSERT INTO ferry.calls (destination) VALUES ('customs/echo')`)
		return err
	}
	n.until("a row is entered as a trigger would", func() bool { return draw("first") == nil })
	var end string
	n.until("the row is executed, or in doubt", func() bool {
		return db.QueryRow(n.ctx, `SELECT outcome FROM ferry.calls WHERE outcome IS NOT NULL
			UNION ALL SELECT message FROM ferry.problems WHERE kind = 'doubt'`).Scan(&end) == nil
	})
	if end != "executed" {
		t.Fatal(end)
	}
}
