package released_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/openbug"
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
	var wrong error
	if strings.Contains(end, "gateways and nodes as new as the connector") {
		wrong = errors.New(end)
	} else if end != "executed" {
		t.Fatal(end)
	}
	openbug.Shows(t, "A new connector sends no trigger's call through the last release's gateways or nodes", wrong)

	executed := func() (all bool) {
		const query = "SELECT count(*) = 0 FROM ferry.calls WHERE outcome IS DISTINCT FROM 'executed'"
		return db.QueryRow(n.ctx, query).Scan(&all) == nil && all
	}
	n.restart(o, crash, "port.node0", "port.gateway0")
	n.until("the row is executed through new programs", executed)
	n.restart(old, crash, "port.gateway0")
	// The copy goes by the new gateway's word for 10 s, and must then learn the rules from a refusal.
	time.Sleep(11 * time.Second)
	o.Must(draw("second"))
	n.until("another is executed through a gateway that names no rules", executed)
}

// The backlog is one outcome whose trigger fails, but never for long enough to be passed over. The example's bank
// refuses a stranger's call, which shows that it has voted.
func restartWithABacklogBesideIt(t *testing.T, released string) {
	t.Parallel()
	database := pgtest.New(t).Database()
	n, port, _ := deskOn(t, released, "5s")
	n.OK("connect", "postgres", "--install", "--database", database)
	bank, err := os.ReadFile("../../examples/postgres/bank.sql")
	n.Must(err)
	db, err := pgx.Connect(n.ctx, database)
	n.Must(err)
	defer db.Close(n.ctx)
	_, err = db.Exec(n.ctx, string(bank)+"ALTER TABLE ferry.problems ALTER since SET DEFAULT now() + '1 hour'")
	n.Must(err)
	connector, err := n.Group.Start(launch.Spec{
		Name: "connector", Log: filepath.Join(t.TempDir(), "connector.log"),
		Args: []string{
			"connect", "postgres", "customs/desk", "--dir", n.Layout.Dir, "--database", database, "--serve", "bank",
		},
	})
	n.Must(err)
	has := func(rows string) func() bool {
		return func() (some bool) { return db.QueryRow(n.ctx, "SELECT EXISTS ("+rows+")").Scan(&some) == nil && some }
	}
	n.until("the connector has begun", has("TABLE ferry.copies"))
	_, err = db.Exec(n.ctx, `INSERT INTO ferry.calls (destination, payload) VALUES ('port/echo', '{"amount": "x"}')`)
	n.Must(err)
	n.until("the trigger has failed", has("SELECT FROM ferry.problems WHERE kind = 'applying'"))
	connector.Kill()
	connector, err = n.Group.Restart("connector")
	n.Must(err)
	n.Must(connector.WaitReady(n.ctx))
	end, err := port.Call(n.ctx, client.Call{From: "echo", To: "customs/desk", Timeout: time.Minute})
	n.Must(err)
	var wrong error
	if end.Reason != ferryv1.Reason_REASON_REFUSED {
		wrong = fmt.Errorf("the call had no vote: %v", end.Reason)
	}
	openbug.Shows(t, "Beside the last release's gateways or nodes, a new connector's start can stall calls", wrong)
}
