package postgres_test

import "testing"

// The trigger of a holds the replay until all has come. That of b makes a row whose outcome lies among the invoices'.
func TestAReplaySetsARunOfStraysAsideAtOnce(t *testing.T) {
	b := south(t)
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
		b.exec("INSERT INTO ferry.calls (destination, lane) SELECT 'north/echo', i % 4 FROM generate_series(1, 100) i")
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
	b.is("SELECT outcome FROM ferry.calls WHERE key = 'fee'", "executed")
	b.becomes("SELECT kind, count(*) FROM ferry.problems GROUP BY kind", "stray 4")
}
