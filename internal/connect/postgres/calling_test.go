package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"tidewater.example/ferry/client"
)

func insert(key string) string {
	return fmt.Sprintf("INSERT INTO ferry.calls (key, destination) VALUES ('%s', 'north/echo');", key)
}

const order = "SELECT key FROM ferry.calls WHERE outcome = 'executed' ORDER BY index"

func (b *bank) listen() *pgx.Conn {
	listener, err := pgx.Connect(b.Ctx, b.server.Database())
	b.Must(err)
	b.Cleanup(func() { _ = listener.Close(b.Ctx) })
	_, err = listener.Exec(b.Ctx, "LISTEN ferry_outcomes")
	b.Must(err)
	return listener
}

func TestARowBecomesACallAndItsOutcomeIsAnnounced(t *testing.T) {
	b := south(t)
	b.connect()
	listener := b.listen()
	// An app needs no rights but these.
	b.exec(`CREATE ROLE app; GRANT USAGE ON SCHEMA ferry TO app; GRANT INSERT, SELECT ON ferry.calls TO app`)
	b.Must(b.begin(`SET LOCAL ROLE app; INSERT INTO ferry.calls (key, destination, payload, bytes) VALUES
		('json', 'north/echo', '{"n": 12345678901234567890.10}', NULL), ('zero', 'north/echo', NULL, '\x00ff'),
		('escape', 'north/echo', NULL, convert_to('"\u0000"', 'UTF8')), ('nobody', 'north/absent', NULL, NULL)`,
	).Commit(b.Ctx))
	_, err := b.db.Exec(b.Ctx, "SET LOCAL ROLE app; SELECT ferry.complete('', ferry.accept())")
	if !hasCode(err, "42501") {
		t.Errorf("completing a call with no right to gave %v", err)
	}
	heard := map[string]bool{}
	for len(heard) < 4 {
		note, err := listener.WaitForNotification(b.Ctx)
		if b.Must(err); heard[note.Payload] {
			t.Fatalf("%s was announced twice", note.Payload)
		}
		heard[note.Payload] = true
	}
	b.is(`SELECT key, index, outcome, coalesce(reason, result::text, encode(result_bytes, 'escape'))
		FROM ferry.calls ORDER BY key`, `escape 3 executed "\\u0000", json 1 executed {"n": 12345678901234567890.10}, `+
		`nobody 1 rolled_back unknown_service, zero 2 executed \000\377`)
}

func TestLargeRowsAllLeaveInOrder(t *testing.T) {
	b := south(t)
	b.connect()
	b.exec(`INSERT INTO ferry.calls (key, destination, bytes)
		SELECT n, 'north/echo', convert_to(repeat(chr(64 + n), 262144), 'UTF8') FROM generate_series(1, 40) n`)
	b.becomes("SELECT count(*) FROM ferry.calls WHERE result_bytes = bytes AND index::text = key", "40")
}

func TestCallsFollowTheOrderOfCommitsAndNotOfInserts(t *testing.T) {
	b := south(t)
	first := b.connect()
	open := b.begin(insert("open"))
	// This has drawn its ordinal, and then stays uncommitted while later ones leave.
	b.exec("BEGIN;" + insert("prepared") + "PREPARE TRANSACTION 'xa'")
	b.Must(b.begin(insert("undone")).Rollback(b.Ctx))
	b.exec(insert("a") + insert("b"))
	b.becomes(order, "a, b")
	b.exec("COMMIT PREPARED 'xa'")
	b.exec(insert("c"))
	b.becomes(order, "a, b, prepared, c")

	// The order is the same if the connector finds all the rows at once.
	first.Kill()
	b.exec(insert("z"))
	b.Must(open.Commit(b.Ctx))
	b.exec(insert("d"))
	b.connect()
	b.becomes(order, "a, b, prepared, c, z, open, d")
}

func TestARowThatCannotBeACallIsRefusedAtOnce(t *testing.T) {
	b := south(t)
	b.connect().Kill()
	for _, bad := range [][3]string{
		{"lane", "256", "its lane"}, {"key", "'~t1.dated'", "its key"}, {"timeout", "'8 days'", "its timeout"},
		{"source", "'south/echo'", "its source"}, {"bytes", "repeat('x', 262145)::bytea", "over 256 KiB"},
	} {
		b.is(fmt.Sprintf("INSERT INTO ferry.calls (destination, %s) VALUES ('north/echo', %s)", bad[0], bad[1]), bad[2])
	}
	b.is("INSERT INTO ferry.calls (destination) VALUES ('north')", "its destination")
	b.exec(insert("a"))
	b.is("UPDATE ferry.calls SET payload = '1'", "cannot be changed")
	b.is("DELETE FROM ferry.calls", "cannot be deleted")

	tx := b.begin("SET LOCAL synchronous_commit = off;" + insert("b") + "SET CONSTRAINTS ALL IMMEDIATE")
	var waits string
	if b.Must(tx.QueryRow(b.Ctx, "SHOW synchronous_commit").Scan(&waits)); waits != "on" {
		t.Error("a call could leave before its row is durable")
	}
}

func TestARowThatTheLedgerRefusesIsReportedAndItsPairGoesOn(t *testing.T) {
	b := south(t)
	used, err := b.Client("south").Call(b.Ctx,
		client.Call{From: "bank", To: "north/echo", Key: "used", Payload: []byte("1")})
	b.Must(err)
	b.connect("--from-block", fmt.Sprint(used.SettledHeight+1))
	b.exec(insert("a") + insert("used") + insert("b") +
		"SELECT bank.pay('ann', 'nowhere/bank', 'x', 300);" + insert("c"))
	b.becomes(unended, "0")
	b.is(order, "a, b, c")
	b.is("SELECT reason FROM ferry.calls WHERE outcome = 'not_saved' ORDER BY 1", "conflict, not_found")
	b.is(accounts, "ann 1000 0, bob 1000 0")
	b.Eventually("doctor", "troubled service: south/bank", "to nowhere/bank lane 0: invalid row",
		"call used is not saved")
	b.exec("DELETE FROM ferry.problems")
	b.Eventually("doctor", "Found 0 problems")
}

func TestAFailingTriggerHoldsUpOnlyItsOwnPair(t *testing.T) {
	b := south(t)
	b.connect()
	b.exec("ALTER TABLE bank.accounts ADD CONSTRAINT audit CHECK (name <> 'ann' OR cents = 1000)")
	b.exec(`SELECT bank.pay('ann', 'north/echo', '', 1), bank.pay('bob', 'north/echo', '', 20),
		bank.pay('bob', 'north/echo', '', 300, 1)`)
	b.Eventually("doctor", "south/bank to north/echo lane 0: applying", "audit")
	b.becomes(accounts, "ann 1000 1, bob 700 20")
	b.exec("ALTER TABLE bank.accounts DROP CONSTRAINT audit")
	b.becomes(accounts, "ann 999 0, bob 680 0")
	b.Eventually("doctor", "Found 0 problems")
}

func TestAnOutcomeIsAnnouncedThoughTheNextCannotBeWritten(t *testing.T) {
	b := south(t)
	b.connect()
	listener := b.listen()
	b.prefix("settle", "IF NEW.key <> 'a' THEN RAISE 'closed'; END IF;")
	b.exec(insert("a") + insert("b"))
	note, err := listener.WaitForNotification(b.Ctx)
	if b.Must(err); note.Payload != "a" {
		t.Errorf("%s was announced", note.Payload)
	}
}

func TestACallCanBeCancelledInTheTransactionThatMakesIt(t *testing.T) {
	b := south(t)
	b.connect()
	// Nothing serves north/bank.
	b.exec("SELECT bank.pay('ann', 'north/bank', 'x', 300); UPDATE ferry.calls SET cancel = true")
	b.becomes("SELECT outcome, reason FROM ferry.calls", "not_saved cancelled")
	b.is(accounts, "ann 1000 0, bob 1000 0")
}

// The log names a failure unless it is the pair's last, which is forgotten together with the length of its pauses.
func TestAPairThatSendsAgainForgetsItsFailures(t *testing.T) {
	b := south(t)
	p := b.connect()
	for i, key := range []string{"first", "second"} {
		b.exec("ALTER TABLE ferry.calls ADD CONSTRAINT jam CHECK (index IS NULL) NOT VALID;")
		b.exec(insert(key))
		b.Until("the failure is logged", func() bool {
			return strings.Count(readFile(t, p.Log), "sending") > i
		})
		b.exec("ALTER TABLE ferry.calls DROP CONSTRAINT jam")
		b.becomes(unended, "0")
	}
}
