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
