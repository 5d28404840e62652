package postgres_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// After the restore the trigger gives a new call 25 s to overtake it. Nobody serves the payment that it had made.
func TestNoNewCallIsReservedBeforeALostRowOfAnOpenCallIsMadeAgain(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE steps (reserved bigint); CREATE TABLE restored (); CREATE TABLE reserved ()")
	b.prefix("reserve", "INSERT INTO reserved DEFAULT VALUES;")
	b.prefix("settle", `IF NEW.key = 'a' THEN
		WHILE clock_timestamp() < now() + '25 seconds' LOOP
			EXIT WHEN NOT EXISTS (TABLE restored) OR EXISTS (TABLE reserved); PERFORM pg_sleep(0.1);
		END LOOP;
		INSERT INTO steps SELECT count(*) FROM reserved;
		INSERT INTO ferry.calls (destination) VALUES ('north/bank'); END IF;`)
	b.connect()
	b.exec("INSERT INTO ferry.calls (key, destination, lane) VALUES ('a', 'north/bank', 1)")
	b.becomes("SELECT count(index) FROM ferry.calls", "1")
	backup := b.server.Backup()
	b.exec("UPDATE ferry.calls SET cancel = true")
	b.becomes("SELECT count(index) FROM ferry.calls", "2")
	b.fallBack(backup)
	b.exec("INSERT INTO restored DEFAULT VALUES")
	b.send(payment(0, "bob", 300))
	b.connect()
	b.becomes("SELECT count(*) FROM steps", "1")
	b.is("TABLE steps", "0")
}

// loseAllOfAnns has a trigger pay all of ann's money once a column of the row a is written, and loses that. The trigger
// then runs the obstacle first. A new call asks for the same money, and no connector runs.
func (b *bank) loseAllOfAnns(column, key, payee, obstacle string) (ends func(string)) {
	b.exec(`CREATE TABLE restored (); CREATE TABLE reserved ();
		CREATE FUNCTION pay() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF EXISTS (TABLE restored) THEN ` + obstacle + `; END IF;
			UPDATE bank.accounts SET cents = cents - 1000 WHERE name = 'ann';
			INSERT INTO ferry.calls (key, destination) VALUES (` + key + `, '` + payee + `'); RETURN NULL; END $$;
		CREATE TRIGGER pay AFTER UPDATE OF ` + column + ` ON ferry.calls FOR EACH ROW WHEN (NEW.key = 'a')
			EXECUTE FUNCTION pay()`)
	b.prefix("reserve", "INSERT INTO reserved DEFAULT VALUES;")
	b.connect().Kill()
	b.exec("INSERT INTO ferry.calls (key, destination, lane) VALUES ('a', 'north/echo', 1)")
	backup := b.server.Backup()
	b.connect()
	b.becomes("SELECT count(index) FROM ferry.calls", "2")
	b.becomes(unended+" AND destination = 'north/echo'", "0")
	b.fallBack(backup)
	b.exec("INSERT INTO restored DEFAULT VALUES")
	return b.send(payment(0, "ann", -1000))
}

const uncovered = "rolled_back refused no such account, or not enough money"

func TestANewCallCannotSpendWhatALostTriggerHasPaid(t *testing.T) {
	for name, c := range map[string]struct{ column, key, obstacle string }{
		"the app's key": {"outcome", ownKey, linger("reserved")},
		"on the index":  {"index", "DEFAULT", linger("reserved")},
		"after a deadlock": {
			"outcome", "DEFAULT", "IF nextval('tries') = 1 THEN RAISE deadlock_detected; END IF;" + linger("reserved"),
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := south(t)
			// A slow machine must not make one failure look like a long one.
			b.exec("CREATE SEQUENCE tries; ALTER TABLE ferry.problems ALTER since SET DEFAULT now() + '1 hour'")
			ends := b.loseAllOfAnns(c.column, c.key, "north/bank", c.obstacle)
			b.connect()
			ends(uncovered)
			b.is(accounts, "ann 0 0, bob 1000 0")
		})
	}
}

// The payment has ended, so only the stream of outcomes tells of it. That stream is slow.
func TestVotesWaitForTheOutcomesFromBeforeTheirCopyBegan(t *testing.T) {
	b := south(t)
	ends := b.loseAllOfAnns("outcome", "DEFAULT", "north/echo", "NULL")
	b.delay("NEW.key = 'a' AND NOT NEW.late", "reserved")
	b.connect()
	ends(uncovered)
	b.is(accounts, "ann 0 0, bob 1000 0")
}

// The trigger does not pay again, as when it sees other books than it first did. Nothing serves north/bank.
func TestANewCallCannotSpendWhatACallThatNoCodeMakesAgainHasTaken(t *testing.T) {
	for payee, list := range map[string]string{"north/echo": "strays", "north/bank": "open_calls"} {
		for _, key := range []string{"DEFAULT", ownKey} {
			t.Run(list+" "+key, func(t *testing.T) {
				b := south(t)
				ends := b.loseAllOfAnns("outcome", key, payee, "RETURN NULL")
				b.connect()
				b.waitsFor("voting", "could spend.*ferry."+list, "reserved")
				b.is("SELECT count(*) FROM ferry.problems WHERE message ~ 'could spend'", "1")
				b.is("TABLE ferry.restores", "")
				b.exec("UPDATE bank.accounts SET cents = 0 WHERE name = 'ann'; DELETE FROM ferry." + list)
				ends(uncovered)
			})
		}
	}
}

// The call is offered early, and arrives only after the restore. Its reserve has paid east.
func TestACallWhoseReserveHasMadeALostCallIsReservedAgain(t *testing.T) {
	t.Parallel()
	b := open(testnet.Start(t, ledger("north"), ledger("south"), ledger("east")), "south")
	b.exec("INSERT INTO bank.accounts VALUES ('bob', 0)")
	b.prefix("reserve", `IF call.payload ->> 'amount' = '3' THEN
		INSERT INTO ferry.calls (destination) VALUES ('east/echo'); END IF;`)
	b.connect()
	b.send(payment(0, "bob", 1))("executed")
	backup := b.server.Backup()
	var ends func(string)
	b.LoseDelivery("south", func() {
		ends = b.send(payment(0, "bob", 3))
		b.becomes("SELECT count(*) FROM ferry.calls", "1")
	})
	b.Stop("north.node0")
	b.Start("relay-0")
	b.becomes("SELECT outcome FROM ferry.calls", "executed")
	b.fallBack(backup)
	b.connect()
	b.becomes("SELECT list FROM ferry.unbooked", "strays")
	b.is(`SELECT lane, index FROM generate_series(0, 1) lane, generate_series(1, 3) index
		WHERE ferry.bars_reserve('south/bank from north/bank lane ' || lane, index) IS NULL`, "0 1, 0 2")
	b.Start("north.node0")
	ends("executed")
	b.becomes("SELECT index, outcome FROM ferry.calls", "1 executed")
	b.send(payment(0, "bob", 4))("executed")
}

func TestAPlainRestartTakesCallsBeforeItsBacklogIsApplied(t *testing.T) {
	b := south(t)
	b.exec("ALTER TABLE ferry.problems ALTER since SET DEFAULT now() + '1 hour'")
	b.prefix("settle", "RAISE 'not yet';")
	b.connect()
	b.exec(insert("a") + "INSERT INTO ferry.calls (key, destination) VALUES ('open', 'north/bank')")
	b.becomes(problems, "south/bank to north/echo lane 0 applying")
	b.reconnect()
	b.send(payment(0, "bob", 1))("executed")
}

func TestANewCallCannotSpendWhatALostTriggerThatIsStuckHasPaid(t *testing.T) {
	for _, column := range []string{"outcome", "index"} {
		t.Run(column, func(t *testing.T) {
			b := south(t)
			ends := b.loseAllOfAnns(column, "DEFAULT", "north/bank", "RAISE 'not yet'")
			b.exec(insert("new"))
			b.connect()
			b.keepsFailing("south/bank to north/echo lane 1")
			b.is("SELECT count(*) FROM reserved", "0")
			if b.saved("north/echo") > 0 {
				t.Fatal("a new row has left during the replay")
			}
			b.exec("DELETE FROM restored")
			ends(uncovered)
			b.is(accounts, "ann 0 0, bob 1000 0")
			b.becomes("SELECT outcome FROM ferry.calls WHERE key = 'new'", "executed")
		})
	}
}

func TestAStrayFromBeforeAPlainRestartIsNoLostRow(t *testing.T) {
	b := south(t)
	b.connect()
	b.send(payment(0, "bob", 1))("executed")
	_, err := b.Client("south").Send(b.Ctx, client.Call{From: "bank", To: "north/echo", Key: "foreign"})
	b.Must(err)
	b.becomes("SELECT key FROM ferry.strays", "foreign")
	b.becomes("SELECT proof FROM ferry.restores UNION ALL SELECT key FROM ferry.open_calls", "")
	// No further replay could now end.
	b.exec(`CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER keep BEFORE DELETE ON ferry.restores FOR EACH ROW EXECUTE FUNCTION keep()`)
	b.reconnect()
	b.send(payment(0, "bob", 1))("executed")
	b.is("TABLE ferry.restores", "")
}

// The survey sees the call open, and looks for its row only once that has ended and been deleted.
func TestARowThatIsDeletedDuringASurveyIsNotLost(t *testing.T) {
	b := south(t)
	b.exec("ALTER TABLE ferry.problems ALTER since SET DEFAULT now() + '1 hour'; CREATE SEQUENCE looks")
	b.prefix("settle", "IF NEW.key = 'a' THEN RAISE 'not yet'; END IF; DELETE FROM ferry.calls WHERE key = NEW.key;")
	p := b.connect()
	b.exec(insert("a") + "INSERT INTO ferry.calls (key, destination) VALUES ('open', 'north/bank')")
	b.becomes(problems, "south/bank to north/echo lane 0 applying")
	b.becomes("SELECT count(index) FROM ferry.calls", "2")
	p.Kill()
	b.becomes("SELECT count(*) FROM pg_stat_activity WHERE application_name ~ '^ferry '", "0")
	b.exec("DELETE FROM ferry.explained")
	b.exec(strings.Replace(b.show("SELECT pg_get_functiondef('ferry.rowless'::regproc)"), "BEGIN", `BEGIN
		WHILE keys = '{open}' AND current_query() !~ 'take' AND EXISTS (SELECT FROM ferry.calls WHERE key = 'open') LOOP
			PERFORM nextval('looks'), pg_sleep(0.05); END LOOP;`, 1) + "; ALTER FUNCTION ferry.rowless VOLATILE")
	b.connect()
	b.becomes("SELECT is_called FROM looks", "true")
	b.exec("UPDATE ferry.calls SET cancel = true WHERE key = 'open'")
	b.becomes(surveyed, "true")
	b.is("TABLE ferry.restores", "")
	b.send(payment(0, "bob", 1))("executed")
}
