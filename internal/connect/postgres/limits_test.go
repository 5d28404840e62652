package postgres_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
)

// differs returns an error unless a query gives what it should.
func (b *bank) differs(query, want string) error {
	if got := b.show(query); got != want {
		return fmt.Errorf("%s gives %q, and not %q", query, got, want)
	}
	return nil
}

// The trigger was failing before the backup, so it has paid nothing.
func TestAPairThatFailsInAReplayHoldsUpNoOther(t *testing.T) {
	b := south(t)
	b.prefix("settle", "IF NEW.key = 'bad' THEN RAISE 'never'; END IF;")
	b.connect()
	b.exec(insert("bad"))
	b.becomes(problems, "south/bank to north/echo lane 0 applying")
	backup := b.server.Backup()
	b.send(payment(0, "bob", 1))("executed")
	b.fallBack(backup)
	b.connect()
	b.becomes("SELECT ferry.is_replaying()", "true")
	b.keepsFailing("south/bank to north/echo lane 0")
	openbug.Shows(t, "One failing event stops a whole database in a replay",
		b.differs(accounts, "ann 1000 0, bob 1001 0"))
}

// The lost row's call has expired. A commit then collects 100 cents over that pair, which a later call takes.
func TestALostRowThatWasRolledBackHoldsUpNoReplay(t *testing.T) {
	b := south(t)
	b.prefix("commit", "IF amount = 5 THEN PERFORM bank.pay('bob', 'north/echo', '', -100); END IF;")
	b.connect()
	backup := b.server.Backup()
	b.Stop("relay-0")
	b.exec("INSERT INTO ferry.calls (key, destination, timeout) VALUES ('invoice', 'north/echo', '1 millisecond')")
	b.becomes("SELECT index FROM ferry.calls", "1")
	b.Start("relay-0")
	b.becomes("SELECT outcome FROM ferry.calls", "rolled_back")
	b.send(payment(0, "ann", 5))("executed")
	b.becomes(accounts, "ann 1005 0, bob 1100 0")
	b.send(payment(0, "bob", -1100))("executed")
	b.fallBack(backup)
	b.connect()
	const booked = "ann 1005 0, bob 0 0"
	b.Until("the replay ends, or stops", func() bool {
		return b.show(accounts) == booked || b.show("SELECT 1 FROM ferry.problems WHERE kind = 'applying'") != ""
	})
	stopped := b.differs(accounts, booked)
	b.exec("DELETE FROM ferry.strays")
	b.becomes(accounts, booked)
	openbug.Shows(t, "After a restore, a lost row that was rolled back can stop the replay", stopped)
}

func TestAReserveThatRunsAgainBooksWhatItsCallerWasTold(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE tickets (ticket text)")
	b.prefix("reserve", `INSERT INTO tickets VALUES (gen_random_uuid());
		RETURN ferry.accept(to_jsonb((TABLE tickets)));`)
	b.connect()
	backup := b.server.Backup()
	b.send(payment(0, "bob", 1))("executed")
	told := b.show("TABLE tickets")
	b.fallBack(backup)
	b.connect()
	b.becomes(accounts, "ann 1000 0, bob 1001 0")
	openbug.Shows(t, "After a restore, a whole database can wait for you to put its books right",
		b.differs("TABLE tickets", told))
}

// A teller pays out of an account before the connector has seen that a call has taken its money.
func TestTheAppsOwnWritersCannotSpendWhatARestoreHasLost(t *testing.T) {
	b := south(t)
	b.connect()
	backup := b.server.Backup()
	b.send(payment(0, "ann", -1000))("executed")
	b.fallBack(backup)
	paidOut := b.differs("UPDATE bank.accounts SET cents = 0 WHERE name = 'ann' AND cents > 0 RETURNING name", "")
	b.connect()
	b.becomes(problems, "south/bank from north/bank lane 0 applying")
	openbug.Shows(t, "After a PostgreSQL restore, the app's own transactions can spend money again", paidOut)
}
