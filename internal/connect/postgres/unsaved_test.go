package postgres_test

import "testing"

// The ledger has no event for a row that it never saved, and so no place for that row's trigger. The row a is refused,
// or is cancelled on the pair of the rows that follow it.
func TestARowThatATriggerOnAnUnsavedRowMakesAgainHasItsOutcomeInTurn(t *testing.T) {
	for name, c := range map[string]struct{ destination, lost string }{
		"refused":   {"nowhere/bank", "SELECT"},
		"cancelled": {"north/echo", "UPDATE ferry.calls SET cancel = true"},
	} {
		t.Run(name, func(t *testing.T) {
			b := south(t)
			b.exec("CREATE TABLE steps (n serial, index bigint); CREATE TABLE restored ()")
			b.prefix("settle", `IF NEW.key = 'a' AND EXISTS (TABLE restored) THEN `+linger("steps")+`; END IF;
				IF NEW.key = 'a' THEN INSERT INTO ferry.calls (key, destination) VALUES (`+ownKey+`, 'north/echo');
				ELSE INSERT INTO steps (index) VALUES (NEW.index); END IF;`)
			b.connect().Kill()
			b.exec("INSERT INTO ferry.calls (key, destination) VALUES ('a', $1)", c.destination)
			backup := b.server.Backup()
			b.exec(c.lost)
			b.connect()
			b.becomes(written, "1")
			b.exec(insert("b"))
			b.becomes(written, "1, 2")
			b.fallBack(backup)
			b.exec("INSERT INTO restored DEFAULT VALUES;" + insert("b"))
			b.connect()
			b.becomes("SELECT count(*) > 0 FROM steps", "true")
			b.is("SELECT index FROM steps ORDER BY n LIMIT 1", "1")
			b.exec(insert("c"))
			b.becomes(written, "1, 2, 3")
		})
	}
}

func TestANewCallCannotSpendWhatATriggerOnAnUnsavedRowHasPaid(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE restored (); CREATE TABLE reserved ()")
	b.prefix("reserve", "INSERT INTO reserved DEFAULT VALUES;")
	b.prefix("settle", `IF NEW.key = 'a' THEN
		IF EXISTS (TABLE restored) THEN `+linger("reserved")+`; END IF;
		PERFORM bank.pay('ann', 'north/bank', '', 1000); END IF;`)
	b.connect().Kill()
	b.exec("INSERT INTO ferry.calls (key, destination) VALUES ('a', 'nowhere/bank')")
	backup := b.server.Backup()
	b.connect()
	b.becomes("SELECT count(index) FROM ferry.calls", "1")
	b.fallBack(backup)
	b.exec("INSERT INTO restored DEFAULT VALUES")
	ends := b.send(payment(0, "ann", -1000))
	b.connect()
	ends(uncovered)
}
