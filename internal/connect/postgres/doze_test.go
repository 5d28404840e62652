package postgres_test

import (
	"fmt"
	"testing"
)

const asleep = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"

func enter(key string) string {
	return "INSERT INTO ferry.calls (source, key, destination) VALUES ('south/bank', '" + key + "', 'north/echo');"
}

func TestAnIdleConnectorDozesAndStillSends(t *testing.T) {
	b := south(t)
	b.connect()
	b.start("copy1")
	for i := range 3 {
		b.becomes(asleep, "2")
		b.exec(enter(fmt.Sprint(i)))
		b.becomes("SELECT count(outcome) FROM ferry.calls", fmt.Sprint(i+1))
	}
}

// doze is one that would outlast the test, so only a row ends it.
const doze = "SELECT ferry.doze('dozer', 'south/bank', '1 hour')"

func TestEveryRowEndsADozeOrKeepsItFromBeginning(t *testing.T) {
	b := south(t)
	b.exec("CREATE ROLE app; GRANT USAGE ON SCHEMA ferry TO app; GRANT INSERT ON ferry.calls TO app")
	for name, statements := range map[string]string{
		"an app's":     "BEGIN; SET LOCAL ROLE app;" + enter("app") + "COMMIT",
		"a loader's":   "BEGIN; SET LOCAL session_replication_role = replica;" + enter("loader") + "COMMIT",
		"a prepared's": "BEGIN;" + enter("prepared") + "PREPARE TRANSACTION 'xa'",
	} {
		b.exec("DELETE FROM ferry.outbox; DELETE FROM ferry.copies; SELECT ferry.enlist('dozer', 'south/bank', '')")
		ended := make(chan string, 2)
		for range cap(ended) {
			go func() { ended <- b.show(doze) }()
		}
		b.becomes(asleep, "2")
		b.exec("BEGIN; LOCK ferry.outbox, ferry.copies NOWAIT; COMMIT")
		b.exec(statements)
		if first, second := <-ended, <-ended; first != "false" || second != "false" {
			t.Fatalf("after %s row, the dozes gave %q and %q", name, first, second)
		}
		if b.is(doze, "false"); name == "a prepared's" {
			b.exec("COMMIT PREPARED 'xa'")
		}
	}
}

func TestACopyThatNoRowCouldRouseDoesNotDoze(t *testing.T) {
	b := south(t)
	b.exec("SELECT ferry.enlist('dozer', 'south/bank', '')")
	b.is("SELECT ferry.doze('dozer', 'south/bank', '0')", "true")
	b.exec("CREATE ROLE keeper; ALTER TABLE ferry.outbox OWNER TO keeper")
	b.is(doze, "false")
}
