package postgres_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/pgtest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) {
	// A repeater follows each of its calls that has a result with an empty one.
	repeat := func(ctx contract.Context, outcome contract.Outcome) (err error) {
		if len(outcome.Result) > 0 {
			_, err = ctx.Send(contract.Request{To: outcome.To, Timeout: time.Hour})
		}
		return err
	}
	testnet.Main(m, map[string]contract.Contract{"repeater": {Callback: repeat}})
}

// A bank is a ledger with the service bank, and a database with the example's schema.
type bank struct {
	*testnet.Net
	name   string
	server *pgtest.Server
	db     *pgxpool.Pool
}

func ledger(name string) netfile.LedgerPlan { return testnet.Ledger(name, [2]string{"bank", "worker"}) }

// south is a bank with the accounts ann and bob. The ledger north has no database, so a test acts for it.
func south(t *testing.T) *bank {
	t.Parallel()
	b := open(testnet.Start(t, ledger("north"), ledger("south")), "south", "max_prepared_transactions=2")
	b.exec("INSERT INTO bank.accounts VALUES ('ann', 1000), ('bob', 1000)")
	return b
}

func open(n *testnet.Net, name string, settings ...string) *bank {
	b := &bank{Net: n, name: name}
	b.use(pgtest.New(n.TB, settings...))
	n.OK("connect", "postgres", "--install", "--database", b.server.Database())
	b.exec(readFile(n, "../../../examples/postgres/bank.sql"))
	b.exec("INSERT INTO bank.peers VALUES ('north/echo'), ('nowhere/bank')")
	return b
}

func readFile(t testing.TB, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func (b *bank) use(server *pgtest.Server) {
	db, err := pgxpool.New(b.Ctx, server.Database()+" pool_max_conns=40")
	b.Must(err)
	b.Cleanup(db.Close)
	b.server, b.db = server, db
}

// start runs a copy of the connector. The flags override the usual ones.
func (b *bank) start(name string, flags ...string) *launch.Process {
	p, err := b.Group.Start(launch.Spec{
		Name: b.name + "." + name, Log: filepath.Join(b.Layout.Dir, b.name+"."+name+".log"),
		Args: append([]string{
			"connect", "postgres", b.name + "/bank", "--dir", b.Layout.Dir, "--database", b.server.Database(),
			"--serve", "bank",
		}, flags...),
	})
	b.Must(err)
	b.Must(p.WaitReady(b.Ctx))
	return p
}

// connect is start, and waits until the connector has a cursor.
func (b *bank) connect(flags ...string) *launch.Process {
	p := b.start("copy0", flags...)
	b.becomes("SELECT count(*) > 0 FROM ferry.copies", "true")
	return p
}

func (b *bank) exec(statement string, args ...any) {
	b.Helper()
	_, err := b.db.Exec(b.Ctx, statement, args...)
	b.Must(err)
}

// begin runs statements in a transaction that it leaves open.
func (b *bank) begin(statements string) pgx.Tx {
	b.Helper()
	tx, err := b.db.Begin(b.Ctx)
	b.Must(err)
	b.Cleanup(func() { _ = tx.Rollback(b.Ctx) })
	_, err = tx.Exec(b.Ctx, statements)
	b.Must(err)
	return tx
}

// show returns a query's rows, with commas between them, or else its error.
func (b *bank) show(query string) string {
	rows, _ := b.db.Query(b.Ctx, query)
	lines, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
		values, err := row.Values()
		return strings.TrimSpace(fmt.Sprintln(values...)), err
	})
	if err != nil {
		return err.Error()
	}
	return strings.Join(lines, ", ")
}

func (b *bank) is(query, want string) {
	b.Helper()
	if got := b.show(query); !strings.Contains(got, want) || !strings.HasPrefix(got, "ERROR") && got != want {
		b.Fatalf("%s\n got: %s\nwant: %s", query, got, want)
	}
}

func (b *bank) becomes(query, want string) {
	b.Helper()
	var got string
	defer func() {
		if got != want {
			b.Logf("the last answer was %q", got)
		}
	}()
	b.Until(fmt.Sprintf("%s gives %q", query, want), func() bool {
		if now := b.show(query); b.Ctx.Err() == nil {
			got = now
		}
		return got == want
	})
}

const (
	accounts = "SELECT name, cents, held FROM bank.accounts ORDER BY name"
	problems = "SELECT pair, kind FROM ferry.problems ORDER BY 1, 2"
	unended  = "SELECT count(*) FROM ferry.calls WHERE outcome IS NULL"
)
