package postgres_test

import "testing"

// staysHeld returns once the end of the replay has been refused for a reason, and no call has been reserved.
func (b *bank) staysHeld(pair, why string) {
	b.Helper()
	b.keepsFailing(pair)
	b.is("SELECT count(*) FROM reserved", "0")
	b.Eventually("doctor", why)
}

func TestANewCallCannotSpendWhatAnEventThatIsPassedOverHasPaid(t *testing.T) {
	const pair = "south/bank to north/echo lane 1"
	for payee, why := range map[string]string{"north/bank": "ferry.open_calls", "north/echo": "ferry.strays"} {
		t.Run(payee, func(t *testing.T) {
			b := south(t)
			ends := b.loseAllOfAnns("outcome", ownKey, payee, "RAISE 'not yet'")
			b.connect()
			b.passOver(pair)
			b.staysHeld(pair, why)
			b.exec("DELETE FROM restored")
			ends(uncovered)
			b.is(accounts, "ann 0 0, bob 1000 0")
		})
	}
}

func TestANewCallCannotSpendALostReservationThatIsPassedOver(t *testing.T) {
	const pair = "south/bank from north/bank lane 1"
	b := south(t)
	b.exec("CREATE TABLE restored (); CREATE TABLE reserved ()")
	b.prefix("reserve", `IF call.lane = 1 AND EXISTS (TABLE restored) THEN RAISE lock_not_available; END IF;
		INSERT INTO reserved DEFAULT VALUES;`)
	b.connect()
	backup := b.server.Backup()
	b.send(payment(1, "ann", -1000))("executed")
	b.fallBack(backup)
	b.exec("INSERT INTO restored DEFAULT VALUES")
	ends := b.send(payment(0, "ann", -1000))
	b.connect()
	b.passOver(pair)
	b.staysHeld(pair, "waits in ferry.inbox")
	b.exec("DELETE FROM restored")
	ends(uncovered)
}
