package postgres_test

import "testing"

const feesOutcome = "SELECT outcome FROM ferry.calls WHERE key = 'fee'"

func TestAReplaySetsARunOfStraysAsideAtOnce(t *testing.T) {
	b := south(t)
	b.replayStrays(func(string) {
		b.exec("INSERT INTO ferry.calls (destination, lane) SELECT 'north/echo', i % 4 FROM generate_series(1, 100) i")
	})
	b.is(feesOutcome, "executed")
	b.becomes("SELECT kind, count(*) FROM ferry.problems GROUP BY kind", "stray 4")
}

// Code may yet make these rows, so the fee's outcome waits for the earlier ones of its pair.
func TestAReplaySetsARunOfStraysWithTheAppsKeysAsideAtOnce(t *testing.T) {
	b := south(t)
	b.replayStrays(func(prefix string) {
		b.exec(`INSERT INTO ferry.calls (key, destination, lane)
			SELECT $1::text || i, 'north/echo', i % 4 FROM generate_series(1, 100) i`, prefix)
	})
	b.is("SELECT key FROM ferry.deferred", "fee")
	b.becomes("SELECT kind, count(*) FROM ferry.problems GROUP BY kind ORDER BY kind", "order 1, stray 4")
	b.exec("DELETE FROM ferry.strays WHERE key LIKE 'a%'")
	b.becomes(feesOutcome, "executed")
}

// The trigger of a holds the replay until all has come. That of b makes a row whose outcome lies among the invoices'.
func (b *bank) replayStrays(sendInvoices func(prefix string)) {
	b.exec("CREATE TABLE restored (); ALTER TABLE ferry.strays ADD writer bigint DEFAULT txid_current()")
	b.prefix("settle", `WHILE EXISTS (TABLE restored) LOOP PERFORM pg_sleep(0.05); END LOOP;
		IF NEW.key = 'b' THEN `+insert("fee")+` END IF;`)
	b.connect()
	b.exec("INSERT INTO ferry.calls (key, destination, lane) VALUES ('a', 'north/bank', 1), ('b', 'north/bank', 2)")
	b.becomes("SELECT count(index) FROM ferry.calls", "2")
	backup := b.server.Backup()
	for _, key := range []string{"a", "b"} {
		b.exec("UPDATE ferry.calls SET cancel = true WHERE key = $1", key)
		b.becomes(unended+" AND key IN ('fee', '"+key+"')", "0")
		sendInvoices(key)
		b.becomes(unended+" AND destination = 'north/echo'", "0")
	}
	b.fallBack(backup)
	b.exec("INSERT INTO restored DEFAULT VALUES")
	b.connect()
	b.becomes("SELECT count(*) FROM ferry.inbox WHERE lost", "201")
	b.reconnect() // A step that began while outcomes still came would end its run at the last block that it knew.
	b.exec("DELETE FROM restored")
	b.becomes("SELECT count(*) FROM ferry.pairs WHERE applied < queued", "0")
	b.is("SELECT count(*), count(DISTINCT writer) FROM ferry.strays", "200 2")
}
