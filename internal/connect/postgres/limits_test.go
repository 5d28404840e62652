package postgres_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// differs returns an error unless a query gives what it should.
func (b *bank) differs(query, want string) error {
	if got := b.show(query); got != want {
		return fmt.Errorf("%s gives %q, and not %q", query, got, want)
	}
	return nil
}

// The call is offered early, and arrives only after the restore. So no block has a place for its first reserve.
func TestARowThatReserveMakesAgainHasItsOutcomeInTurn(t *testing.T) {
	t.Parallel()
	b := open(testnet.Start(t, ledger("north"), ledger("south"), ledger("east")), "south")
	const call = "INSERT INTO ferry.calls (key, destination) VALUES ('%s', 'east/echo');"
	b.exec("CREATE TABLE steps (n serial, index bigint); INSERT INTO bank.accounts VALUES ('bob', 0)")
	b.prefix("settle", "INSERT INTO steps (index) VALUES (NEW.index);")
	b.prefix("reserve", "IF call.lane = 1 THEN "+fmt.Sprintf(call, "a")+" END IF;")
	b.connect()
	b.send(payment(0, "bob", 1))("executed")
	backup := b.server.Backup()
	var ends func(string)
	b.LoseDelivery("south", func() {
		ends = b.send(payment(1, "bob", 1))
		b.becomes("SELECT key FROM ferry.calls", "a")
	})
	b.Stop("north.node0")
	b.Start("relay-0")
	b.exec(fmt.Sprintf(call, "b"))
	b.becomes(written, "1, 2")
	b.fallBack(backup)
	b.exec(fmt.Sprintf(call, "b"))
	b.connect()
	b.becomes("SELECT checked AND NOT ferry.is_replaying() FROM ferry.copies", "true")
	b.Start("north.node0")
	ends("executed")
	b.becomes("SELECT key FROM ferry.overtaken", "a")
	b.is(written, "2")
	b.writeOvertaken("south/bank to east/echo lane 0")
	b.becomes("SELECT count(*) FROM steps", "2")
	openbug.Shows(t, "After a PostgreSQL restore, a row that `reserve` makes again can get its outcome out of turn",
		b.differs(written, "1, 2"))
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
	openbug.Shows(t, "After a PostgreSQL restore, the books can differ from what a caller was told",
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
