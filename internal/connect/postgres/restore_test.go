package postgres_test

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/pgtest"
)

// tool runs one of PostgreSQL's programs on the bank's database.
func (b *bank) tool(name string, args ...string) {
	b.Helper()
	cmd := exec.Command(filepath.Join(b.server.Programs, name), append(args, "-d", b.server.Database())...)
	if output, err := cmd.CombinedOutput(); err != nil {
		b.Fatalf("%s: %v\n%s", name, err, output)
	}
}

func (b *bank) dump() (file string) {
	file = filepath.Join(b.TempDir(), "dump")
	b.tool("pg_dump", "--format=custom", "--file", file)
	return file
}

// empty drops the bank's data. It may lose a deadlock with the connector.
func (b *bank) empty() {
	b.Until("the schemas are dropped", func() bool { return b.show("DROP SCHEMA bank, ferry CASCADE") == "" })
}

func (b *bank) restored() {
	b.OK("connect", "postgres", "--restored", "--database", b.server.Database())
}

// fallBack loses the server and the connector, and starts a backup in the server's place.
func (b *bank) fallBack(backup *pgtest.Server) {
	b.Process(b.name + ".copy0").Kill()
	b.server.Kill()
	backup.Start()
	b.use(backup)
}

// waitsAgain returns once a connector has begun a new try, and has found its database unready.
func (b *bank) waitsAgain(p *launch.Process) {
	tries := func() int { return strings.Count(readFile(b, p.Log), "--restored") }
	before := tries()
	b.Until("the connector waits for its operator", func() bool { return tries() >= before+2 })
}

func (b *bank) saved(to string) uint64 {
	pairs, err := b.Client(b.name).Pairs(b.Ctx, &ferryv1.Pair{From: b.name + "/bank", To: to})
	b.Must(err)
	return pairs[0].Outbound
}

func (b *bank) refusesToStart(want string, flags ...string) {
	b.Helper()
	_, said, code := b.Try(append([]string{"connect", "postgres", b.name + "/bank", "--database", b.server.Database()},
		flags...)...)
	if code != 1 || !strings.Contains(said, want) {
		b.Fatalf("it ended with %d and %q, want %q", code, said, want)
	}
}

func TestAConnectorLeavesADatabaseAloneUntilItsRestoreIsComplete(t *testing.T) {
	b := south(t)
	b.connect().Kill()
	b.exec("SELECT bank.pay('ann', 'north/echo', '', 300)")
	dump := b.dump()
	p := b.start("copy0")
	b.exec(insert("lost"))
	b.send(payment(0, "bob", 20))("executed")
	b.becomes(unended, "0")

	b.empty()
	b.waitsAgain(p)
	b.refusesToStart("give --from-block")
	b.is("SELECT to_regnamespace('ferry') IS NULL", "true")
	b.tool("pg_restore", "--section=pre-data", "--section=data", dump)
	b.waitsAgain(p)
	b.Eventually("doctor", "has been restored or moved")
	b.is(unended, "1")
	b.tool("pg_restore", "--section=post-data", dump)
	b.restored()
	b.becomes(accounts, "ann 700 0, bob 1020 0")
	b.becomes("SELECT key FROM ferry.strays", "lost")
}

func TestACursorThatGoesBackUnderALivingSessionIsNotSteppedOver(t *testing.T) {
	b := south(t)
	b.connect()
	b.exec("CREATE TABLE earlier AS TABLE ferry.cursors")
	b.send(payment(0, "bob", 300))("executed")
	b.becomes(accounts, "ann 1000 0, bob 1300 0")
	b.exec(`UPDATE ferry.cursors c SET (height, position, mark) = (e.height, e.position, e.mark)
		FROM earlier e WHERE e.stream = c.stream; UPDATE bank.accounts SET cents = 1000`)
	b.send(payment(0, "bob", 5))("executed")
	b.becomes(accounts, "ann 1000 0, bob 1305 0")
}

func TestCodeThatRunsAgainAfterARestoreMakesNoSecondCall(t *testing.T) {
	b := south(t)
	const fee = "PERFORM bank.pay('ann', 'north/echo', 'fee', 1) FROM generate_series(1, 2);"
	b.prefix("reserve", fee)
	b.prefix("commit", fee)
	b.prefix("settle", "IF NEW.key = 'first' THEN "+fee+" END IF;")
	b.connect().Kill()
	b.exec(insert("first"))
	backup := b.server.Backup()
	b.connect()
	b.send(payment(0, "bob", 20))("executed")
	b.becomes(accounts, "ann 994 0, bob 1020 0")

	b.fallBack(backup)
	b.connect()
	b.becomes(accounts, "ann 994 0, bob 1020 0")
	if calls := b.saved("north/echo"); calls != 7 {
		t.Fatalf("the ledger has %d calls, and the books have 7", calls)
	}
	b.becomes(problems, "")
}

func TestNothingLeavesThatASynchronousStandbyLacks(t *testing.T) {
	b := south(t)
	b.connect()
	b.exec("ALTER SYSTEM SET synchronous_standby_names = 'absent'")
	b.exec("SELECT pg_reload_conf()")
	b.becomes("SHOW synchronous_standby_names", "absent")
	b.exec("CHECKPOINT") // Commits wait once the checkpointer has read the setting.
	b.exec("SET LOCAL synchronous_commit = local;" + insert("a"))
	ends := b.send(payment(0, "bob", 20))
	b.Until("neither a row nor a vote takes a cancelled wait for success", func() bool {
		if b.saved("north/echo") > 0 {
			t.Fatal("the row has left")
		}
		b.exec("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
		return b.show("SELECT kind FROM ferry.problems WHERE message ~ 'durable' ORDER BY 1") == "sending, voting"
	})
	b.is(accounts, "ann 1000 0, bob 1000 0")
	b.exec("ALTER SYSTEM RESET synchronous_standby_names")
	b.exec("SELECT pg_reload_conf()")
	ends("executed")
	b.becomes(order, "a")
}

func TestAReplayFollowsTheLedgersOrderAndComesBeforeNewCalls(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE steps (n serial, cents bigint)")
	const note = "PERFORM pg_sleep(abs(amount) / 10000.0); INSERT INTO steps (cents) VALUES (amount);"
	for _, function := range []string{"commit", "release", "settle"} {
		b.prefix(function, note)
	}
	b.prefix("reserve", `IF call.lane = 4 AND NOT call.long THEN RAISE 'it must be long'; END IF;
		IF call.lane = 3 THEN
			UPDATE bank.accounts SET held = held - amount WHERE name = 'bob'; RETURN ferry.defer();
		END IF;`)
	b.connect().Kill()
	b.exec("SELECT bank.pay('bob', 'north/bank', 'eve', -1000)")
	backup := b.server.Backup()
	b.connect()
	first := payment(0, "bob", 3000)
	first.From = "echo"
	b.send(first)("executed")
	north := open(b.Net, "north")
	north.exec("INSERT INTO bank.accounts VALUES ('eve', 1000)")
	north.connect()
	b.becomes(accounts, "ann 1000 0, bob 5000 0")
	held, long := payment(3, "bob", -4000), payment(4, "bob", -2)
	held.Long, long.Long = true, true
	ends := b.send(held)
	b.becomes("SELECT ferry.complete(id, ferry.refuse('no')) FROM ferry.incoming", "true")
	ends("rolled_back")
	b.becomes(accounts, "ann 1000 0, bob 5000 0")
	b.send(payment(1, "bob", -4998))("executed")
	b.send(long)("executed")

	b.fallBack(backup)
	ends = b.send(payment(2, "bob", -600))
	b.connect()
	ends("rolled_back refused no such account, or not enough money")
	b.becomes(accounts, "ann 1000 0, bob 0 0")
	b.is("SELECT cents FROM steps ORDER BY n", "3000, -1000, -4000, -4998, -2")
	b.becomes(problems, "")
}

func TestALostReservationIsNotInsistedOnForACallThatWasRolledBack(t *testing.T) {
	b := south(t)
	b.connect()
	backup := b.server.Backup()
	b.prefix("reserve", "RETURN ferry.defer();")
	call := payment(0, "nobody", 1)
	call.Long = true
	ends := b.send(call)
	b.becomes("SELECT ferry.complete(id, ferry.refuse('no')) FROM ferry.incoming", "true")
	ends("rolled_back")
	b.fallBack(backup)
	b.connect()
	b.send(payment(0, "bob", 5))("executed")
	b.becomes(accounts, "ann 1000 0, bob 1005 0")
}

func TestABackupFromBeforeTheFirstStartHidesNoCallAndKeepsNoMistypedBlock(t *testing.T) {
	b := south(t)
	backup := b.server.Backup()
	b.connect()
	b.exec(insert("lost"))
	b.becomes(order, "lost")
	b.fallBack(backup)
	b.refusesToStart("give --from-block")
	b.refusesToStart("too high", "--from-block", "1000000")
	b.connect("--from-block", "2")
	b.becomes("SELECT key FROM ferry.strays", "lost")
	b.refusesToStart("cannot be followed", "--from-block", "1")
	b.refusesToStart("cannot be followed", "--from-block", "1000000")
}

func TestRowsThatWaitKeepTheirTurnWhenTheSequenceBeginsAgain(t *testing.T) {
	b := south(t)
	b.connect().Kill()
	b.exec("SELECT nextval('ferry.outbox_ordinal_seq') FROM generate_series(1, 9);" + insert("a"))
	b.exec("ALTER SEQUENCE ferry.outbox_ordinal_seq RESTART")
	b.exec(insert("b"))
	b.connect()
	b.becomes(order, "a, b")
}

// All that south does follows from north's calls, so every restore must end with its books right, and no problem.
func TestPaymentsBalanceThroughRestoresOfEveryKind(t *testing.T) {
	b := south(t)
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	north := open(b.Net, "north")
	north.exec("INSERT INTO bank.accounts VALUES ('eve', 1000000), ('fees', 0)")
	b.exec("INSERT INTO bank.accounts VALUES ('own', 1000000)")
	b.prefix("commit", "PERFORM bank.pay('own', 'north/bank', 'fees', 1);")
	north.connect()
	b.connect()
	pay := func() {
		for range 100 {
			north.exec("SELECT bank.pay('eve', 'south/bank', $1, $2, $3)",
				[]string{"ann", "bob"}[random.IntN(2)], random.IntN(1000)-600, random.IntN(lanes))
		}
		north.becomes("SELECT count(*) < 50 FROM ferry.calls WHERE outcome IS NULL", "true")
	}
	for _, kind := range []string{"base backup", "dump", "standby"} {
		pay()
		switch kind {
		case "dump":
			dump := b.dump()
			pay()
			b.Process("south.copy0").Kill()
			b.empty()
			b.tool("pg_restore", dump)
			b.restored()
		case "standby":
			standby := b.server.Backup("--write-recovery-conf")
			pay()
			b.fallBack(standby)
			b.is("SELECT pg_promote()", "true")
		default:
			backup := b.server.Backup()
			pay()
			b.fallBack(backup)
		}
		b.connect()
	}
	north.becomes(unended, "0")
	const executed = "FROM ferry.calls WHERE outcome = 'executed'"
	north.becomes("SELECT cents FROM bank.accounts WHERE name = 'fees'", north.show("SELECT count(*) "+executed))
	b.becomes(accounts, north.show(`SELECT payload ->> 'account', 1000 + sum((payload ->> 'amount')::integer), 0 `+
		executed+` GROUP BY 1 UNION SELECT 'own', 1000000 - count(*), 0 `+executed+` ORDER BY 1`))
	b.is("SELECT count(*) FROM ferry.calls", fmt.Sprint(b.saved("north/bank")))
	b.becomes(problems, "")
}

func TestASecondMoveToTheConnectorRepeatsNothingThatAnotherProgramApplied(t *testing.T) {
	b := south(t)
	b.connect()
	trial := b.server.Backup()
	b.send(payment(0, "bob", 300))("executed")
	b.becomes(accounts, "ann 1000 0, bob 1300 0")
	info, err := b.Client("south").Info(b.Ctx)
	b.Must(err)
	b.fallBack(trial)
	b.exec("UPDATE bank.accounts SET cents = 1300 WHERE name = 'bob'")
	from := fmt.Sprint("--from-block=", info.Height+1)
	b.refusesToStart("ferry.cursors", from, "--serve", "bank")
	b.exec("DELETE FROM ferry.cursors")
	b.connect(from)
	b.send(payment(0, "bob", 5))("executed")
	b.becomes(accounts, "ann 1000 0, bob 1305 0")
}

// A server warns so in every transaction once its transactions' numbers are running out.
func TestAWarningOfAnotherKindHoldsNothingUp(t *testing.T) {
	b := south(t)
	b.exec(strings.Replace(b.show("SELECT pg_get_functiondef('ferry.flush'::regproc)"), "BEGIN",
		"BEGIN RAISE WARNING 'the database must be vacuumed';", 1))
	b.connect()
	b.exec(insert("a"))
	b.Until("the row leaves, or fails", func() bool { return b.show(unended) == "0" || b.show(problems) != "" })
	b.is(problems, "")
	b.send(payment(0, "bob", 20))("executed")
}
