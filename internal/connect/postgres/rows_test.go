package postgres_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestRowsLeaveAsTheyWereInsertedAndNotAsTheirStatementsEnded(t *testing.T) {
	b := south(t)
	b.connect()
	b.exec(`CREATE FUNCTION enter(name text) RETURNS text LANGUAGE sql
		AS $$ INSERT INTO ferry.calls (key, destination) VALUES (name, 'north/echo') RETURNING key $$`)
	b.exec(`WITH outside AS (
			INSERT INTO ferry.calls (key, destination) VALUES (enter('a') || 'b', 'north/echo') RETURNING key)
		SELECT enter(key || 'c') FROM outside`)
	b.becomes(unended, "0")
	b.is(order, "a, ab, abc")
}

func TestALargeTransactionsRowsKeepTheirOrder(t *testing.T) {
	b := south(t)
	b.connect().Kill()
	b.exec("INSERT INTO ferry.calls (key, destination) SELECT n, 'north/echo' FROM generate_series(1, 66000) n")
	b.exec(insert("66001"))
	b.is(`SELECT count(*) FROM (SELECT key, row_number() OVER (ORDER BY ordinal) FROM ferry.outbox) o
		WHERE key = row_number::text`, "66001")
}

func TestARowOfALoaderThatSkipsTriggersLeaves(t *testing.T) {
	b := south(t)
	p := b.connect()
	const load = `SET LOCAL session_replication_role = replica;
		INSERT INTO ferry.calls (source, destination, key) VALUES ('south/bank', 'north/echo', `
	b.exec(load + "'a')")
	b.exec(insert("b"))
	b.becomes(order, "a, b")

	// A logical copy is given the outbox too.
	p.Kill()
	b.exec("DELETE FROM ferry.home;" + load + "'c')")
	b.is("SELECT count(*) FROM ferry.outbox", "0")
}

func TestARowThatTheConnectorCannotSeeIsNoEmptyCall(t *testing.T) {
	b := south(t)
	b.connect()
	b.exec("INSERT INTO ferry.outbox (pair, verb, key) VALUES ('south/bank to north/echo lane 0', 'call', 'hidden')")
	b.becomes("SELECT kind FROM ferry.problems", "sending")
	if b.saved("north/echo") > 0 {
		t.Error("a call was made")
	}
}

func TestARowThatIsDeletedAsItEndsIsNoStray(t *testing.T) {
	b := south(t)
	b.prefix("settle", "DELETE FROM ferry.calls WHERE key = NEW.key;")
	b.connect()
	// The call is sent, and its answer is not recorded until the stream has brought its outcome.
	b.exec("ALTER TABLE ferry.calls ADD CONSTRAINT jam CHECK (index IS NULL)")
	b.exec("SELECT bank.pay('ann', 'north/echo', '', 1)")
	b.becomes("SELECT count(*) FROM ferry.inbox", "1")
	b.Process("south.copy0").Kill()
	b.exec("ALTER TABLE ferry.calls DROP CONSTRAINT jam")
	b.connect()
	b.becomes("SELECT applied FROM ferry.pairs", "2")
	b.is(accounts, "ann 999 0, bob 1000 0")
	b.is("SELECT key FROM ferry.strays", "")
}

func TestARowThatIsCancelledBeforeItLeavesIsNeverSent(t *testing.T) {
	b := south(t)
	b.connect().Kill()
	b.exec(insert("a") + insert("b") + insert("c") +
		"INSERT INTO ferry.calls (key, destination) VALUES ('sent', 'north/bank'), ('later', 'north/bank')")
	b.exec("UPDATE ferry.calls SET cancel = true WHERE key IN ('b', 'sent')")
	// A copy that died has sent this one. Nothing serves north/bank.
	_, err := b.Client("south").Send(b.Ctx, client.Call{From: "bank", To: "north/bank", Key: "sent"})
	b.Must(err)
	b.connect()
	b.becomes("SELECT index FROM ferry.calls WHERE key = 'later'", "2")
	b.exec("UPDATE ferry.calls SET cancel = true WHERE key = 'later'")
	b.becomes(unended, "0")
	b.is("SELECT key, index, outcome, reason FROM ferry.calls ORDER BY 1", "a 1 executed <nil>, "+
		"b <nil> not_saved cancelled, c 2 executed <nil>, later 2 rolled_back cancelled, sent 1 rolled_back cancelled")
	b.becomes(problems, "")
}

func TestARowThatIsCancelledDuringAnOutageIsNeverSent(t *testing.T) {
	b := south(t)
	b.connect()
	b.Process("south.gateway0").Kill()
	b.exec(insert("a") + insert("b") + insert("c"))
	const waiting = "south/bank to north/echo lane 0 sending"
	b.becomes(problems, waiting)
	b.exec("UPDATE ferry.calls SET cancel = true WHERE key <> 'b'; DELETE FROM ferry.problems")
	b.becomes(problems, waiting)
	b.Revive("south.gateway0")
	b.becomes("SELECT key, index, outcome, reason FROM ferry.calls ORDER BY 1",
		"a <nil> not_saved cancelled, b 1 executed <nil>, c <nil> not_saved cancelled")
	b.becomes("SELECT count(*) FROM ferry.outbox", "0")
	b.becomes(problems, "")
}

// The app cancels one row after another, each of which the connector has read and the ledger has yet to answer.
func TestCancelsOfRowsInFlightDoNotHoldUpTheirPair(t *testing.T) {
	t.Parallel()
	slow := ledger("south")
	slow.FinalityMS = 500
	b := open(testnet.Start(t, ledger("north"), slow), "south")
	b.connect()
	b.exec(`INSERT INTO ferry.calls (key, destination) SELECT n, 'north/echo' FROM generate_series(1, 1000) n`)
	b.Until("the rows have left", func() bool { return b.saved("north/echo") > 0 })
	b.exec(`INSERT INTO ferry.calls (key, destination) SELECT n, 'north/echo' FROM generate_series(1001, 20000) n`)
	b.Until("the pair has sent them all", func() bool {
		b.exec(`UPDATE ferry.calls SET cancel = true WHERE key = (SELECT key FROM ferry.outbox o
			WHERE verb = 'call'
				AND NOT (SELECT cancel FROM ferry.calls c WHERE (c.source, c.key) = ('south/bank', o.key))
			ORDER BY ordinal OFFSET 5 LIMIT 1) AND source = 'south/bank'`)
		return b.show("SELECT count(*) FROM ferry.outbox WHERE verb = 'call'") == "0"
	})
}

func TestARowThatWaitsForRoomWithholdsNoEarlierAnswer(t *testing.T) {
	t.Parallel()
	north := ledger("north")
	north.Terms.PairCalls = 16
	b := open(testnet.Start(t, north, ledger("south")), "south")
	b.connect()
	// Nothing serves north/bank.
	b.exec("INSERT INTO ferry.calls (key, destination) SELECT n, 'north/bank' FROM generate_series(1, 100) n")
	b.becomes("SELECT count(index) > 0 FROM ferry.calls", "true")
	b.exec("UPDATE ferry.calls SET cancel = true WHERE key = '1'")
	b.becomes("SELECT reason FROM ferry.calls WHERE key = '1'", "cancelled")
	b.becomes(problems, "south/bank to north/bank lane 0 sending")
}

func TestCompletionsForAnAbsentPeerHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	const calls = 1400
	plan := ledger("south")
	plan.Terms.PairBytes, plan.Terms.RouteBytes = 1<<20, 2<<20
	b := open(testnet.Start(t, ledger("north"), plan, ledger("east")), "south")
	b.prefix("reserve", "RETURN ferry.defer();")
	b.connect()
	call := client.Call{From: "bank", To: "south/bank", Long: true}
	sender := b.Client("east").NewSender()
	for n := range calls {
		call.Lane = uint8(n % 4)
		_, err := sender.Send(b.Ctx, call)
		b.Must(err)
	}
	b.becomes("SELECT count(*) FROM ferry.incoming WHERE pending", fmt.Sprint(calls))
	b.Process("east.node0").Kill()
	const complete = "SELECT ferry.complete(id, ferry.accept($1)) FROM ferry.incoming WHERE source = $2"
	b.exec(complete, strconv.Quote(strings.Repeat("x", 8000)), "east/bank")
	b.becomes(fmt.Sprintf("SELECT count(*) < %d FROM ferry.incoming", calls), "true")
	// The first may still find a request free.
	for range 3 {
		ends := b.send(call)
		b.becomes("SELECT count(*) FROM ferry.incoming WHERE completion IS NULL", "1")
		b.exec(complete, "7", "north/bank")
		ends("executed 7")
	}
}

func TestACallThatAHandlerMakesIsNoStray(t *testing.T) {
	t.Parallel()
	b := open(testnet.Start(t, ledger("north"), testnet.Ledger("south", [2]string{"bank", "repeater"})), "south")
	b.connect("--serve", "")
	b.exec("INSERT INTO ferry.calls (key, destination, payload) VALUES ('a', 'north/echo', '1')")
	b.becomes(order, "a")
	b.exec(insert("b"))
	b.becomes("SELECT index, outcome FROM ferry.calls WHERE key = 'b'", "3 executed")
	b.is("SELECT key FROM ferry.strays", "")
}

func TestAMistypedServiceLeavesNothingBehind(t *testing.T) {
	b := south(t)
	if _, said, code := b.Try("connect", "postgres", "south/bnak", "--database", b.server.Database()); code != 1 {
		t.Fatalf("it ended with %d and %q", code, said)
	}
	b.is("SELECT name FROM ferry.services UNION SELECT service FROM ferry.cursors", "")
}

func TestAQuietServicesCursorsStayAmongTheBlocksThatNodesKeep(t *testing.T) {
	const kept = 96
	b := south(t)
	b.exec(`CREATE TABLE steps (stream text, blocks bigint);
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
		AS $$ BEGIN INSERT INTO steps VALUES (NEW.stream, NEW.height - OLD.height); RETURN NULL; END $$;
		CREATE TRIGGER note AFTER UPDATE ON ferry.cursors FOR EACH ROW EXECUTE FUNCTION note()`)
	b.connect()
	b.becomes(fmt.Sprintf("SELECT min(blocks) < %d FROM steps GROUP BY stream", kept), "true, true")
}
