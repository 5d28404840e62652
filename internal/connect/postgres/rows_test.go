package postgres_test

import (
	"testing"

	"tidewater.example/ferry/client"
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
