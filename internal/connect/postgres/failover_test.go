package postgres_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/jackc/pgx/v5"

	"tidewater.example/ferry/internal/connect/postgres"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestAFailoverThatLosesTransactionsRepeatsNoCallAndHidesNone(t *testing.T) {
	b := south(t)
	b.connect().Kill()
	b.exec("SELECT bank.pay('ann', 'north/echo', '', 1)")
	behind := b.server.Backup()
	b.connect("--database", fmt.Sprintf("host=%s,%s user=ferry dbname=postgres", b.server.Dir, behind.Dir))
	b.exec(insert("lost") + insert("changed"))
	b.becomes(unended, "0") // A replay applies only the outcomes from before the verdict that fails.
	b.send(payment(0, "ann", 20))("executed")
	b.send(payment(1, "bob", -700))("executed")
	b.becomes(accounts, "ann 1019 0, bob 300 0")
	b.becomes(unended, "0")

	p := b.Process("south.copy0")
	b.Pause(p)
	b.server.Kill()
	behind.Start()
	b.use(behind)
	b.is(accounts, "ann 1000 1, bob 1000 0")
	b.exec("UPDATE bank.accounts SET cents = 500 WHERE name = 'bob'")
	// The money for this comes only with a verdict that is replayed, and slowly.
	b.prefix("commit", "PERFORM pg_sleep(0.5);")
	ends := b.send(payment(2, "ann", -1019))
	b.Must(p.Signal(syscall.SIGCONT))
	b.becomes(accounts, "ann 1019 0, bob 500 0")
	b.becomes("SELECT key FROM ferry.strays ORDER BY index", "lost, changed")
	b.Eventually("doctor", "stray: call changed was executed", "its reservation is lost")
	// No new call is reserved while a lost reservation cannot be made again.
	b.is("SELECT count(*) FROM ferry.incoming", "0")
	b.is(accounts, "ann 1019 0, bob 500 0")

	b.exec(insert("lost") +
		"INSERT INTO ferry.calls (key, destination, payload) VALUES ('changed', 'north/echo', '1');" +
		insert("new") + "UPDATE bank.accounts SET cents = 1000 WHERE name = 'bob'")
	const rows = "SELECT key, index, outcome FROM ferry.calls WHERE length(key) < 10 ORDER BY key"
	b.becomes(rows, "changed <nil> not_saved, lost 2 executed, new <nil> <nil>")
	b.waitsFor("doubt", "what call changed has taken", "ferry.calls WHERE key = 'new' AND index > 0")
	b.is("DELETE FROM ferry.strays RETURNING key", "changed")
	b.becomes(rows, "changed <nil> not_saved, lost 2 executed, new 4 executed")
	ends("executed")
	b.becomes(accounts, "ann 0 0, bob 300 0")
}

func TestAFailoverToASynchronousStandbyCostsOnlyTime(t *testing.T) {
	t.Parallel()
	const each = 1000
	banks := twoBanks(t, 40)
	b := banks[1]
	standby := b.server.Backup("--write-recovery-conf")
	standby.Start()
	b.exec("ALTER SYSTEM SET synchronous_standby_names = '*'")
	b.exec("SELECT pg_reload_conf()")
	b.becomes("SELECT sync_state FROM pg_stat_replication", "sync")
	banks[0].connect()
	b.connect("--database",
		fmt.Sprintf("host=%s,%s user=ferry dbname=postgres target_session_attrs=read-write", standby.Dir, b.server.Dir))
	both(banks, func(b, other *bank) {
		b.exec("SELECT bank.pay(n::text, $1, (n % 50)::text, n % 2000 - 700, n % 8) FROM generate_series(1, $2) n",
			other.name+"/bank", each)
	})
	b.becomes("SELECT sum(decided) > 0 OR EXISTS (TABLE ferry.incoming) FROM ferry.pairs", "true")
	b.server.Kill()
	b.use(standby)
	b.is("SELECT pg_promote()", "true")
	audit(banks, 2*each)
}

func TestRowsFromADumpOfAnOlderClusterAreSent(t *testing.T) {
	b := south(t)
	b.connect().Kill()
	b.exec(insert("a"))
	b.exec("UPDATE ferry.outbox SET xid = '9000000000'")
	b.connect()
	b.becomes(order, "a")
}

func TestAnUpgradeOfTheSchemaKeepsItsRowsAndStopsOlderCopies(t *testing.T) {
	b := south(t)
	p := b.connect()
	b.exec(insert("a"))
	b.becomes(order, "a")
	conn, err := pgx.Connect(b.Ctx, b.server.Database())
	b.Must(err)
	defer conn.Close(b.Ctx)
	var had int
	b.Must(conn.QueryRow(b.Ctx, "SELECT steps FROM ferry.version").Scan(&had))
	newer := fstest.MapFS{"schema/99.sql": {Data: []byte("ALTER TABLE ferry.calls ADD note text DEFAULT 'new'")}}
	for step := range had {
		newer[fmt.Sprintf("schema/%02d.sql", step)] = &fstest.MapFile{Data: []byte("This must not run again.")}
	}
	b.Must(postgres.InstallSteps(b.Ctx, conn, newer))
	b.is("SELECT key, note FROM ferry.calls", "a new")
	b.Until("the older copy ends", func() bool { return p.State() != nil })
	if failure := p.Failure().Error(); !strings.Contains(failure, "a newer release") {
		t.Error(failure)
	}
}

func TestAVoteIsDurableBeforeItIsCast(t *testing.T) {
	t.Parallel()
	// This server leaves a commit that does not wait for the disk in memory for long.
	b := open(testnet.Start(t, ledger("north"), ledger("south")), "south", "wal_writer_delay=10s", "autovacuum=off")
	b.exec("INSERT INTO bank.accounts VALUES ('ann', 1000)")
	p := b.connect()
	b.send(payment(0, "ann", -700))("executed")
	p.Kill()
	b.server.Kill()
	b.server.Start()
	b.becomes("SELECT cents - held FROM bank.accounts", "300")
}
