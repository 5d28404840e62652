package postgres_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestASilentFirstHostHoldsUpNoConnection(t *testing.T) {
	b := south(t)
	// It takes connections and never answers. Each would wait for 15 s, and the call's stall limit is 30.
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	b.Must(err)
	defer silent.Close()
	_, port, _ := net.SplitHostPort(silent.Addr().String())
	hosts := fmt.Sprintf("%s host=127.0.0.1,127.0.0.1,%s port=%s,%[3]s,5432", b.server.Database(), b.server.Dir, port)
	ends := b.send(payment(0, "bob", 1))
	b.start("copy0", "--database", hosts)
	ends("executed")
}

func TestARenewedPasswordIsReadForEachConnection(t *testing.T) {
	b := south(t)
	file := filepath.Join(b.TempDir(), "passwords")
	renew := func(password string) {
		b.exec("ALTER ROLE clerk PASSWORD '" + password + "'")
		b.Must(os.WriteFile(file, []byte("*:*:*:clerk:"+password+"\n"), 0o600))
	}
	b.exec("CREATE ROLE clerk LOGIN SUPERUSER")
	renew("first")
	b.Must(os.WriteFile(b.show("SHOW hba_file"), []byte("local all clerk scram-sha-256\nlocal all all trust\n"), 0o600))
	b.exec("SELECT pg_reload_conf()")
	b.connect("--database", b.server.Database()+" user=clerk passfile="+file)
	b.send(payment(0, "bob", 1))("executed")

	// The first session stays, so only the pools connect again.
	renew("second")
	const end = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'clerk'"
	b.exec(end + " AND pid NOT IN (SELECT pid FROM ferry.copies)")
	b.send(payment(0, "bob", 1))("executed")
	renew("third")
	b.exec(end)
	b.send(payment(0, "bob", 1))("executed")
}

func TestAnnouncementsPassNoDeadNoticesAndMissNoLateOne(t *testing.T) {
	b := south(t)
	b.exec("SELECT ferry.enlist('copy', 'south/bank', '')")
	b.begin("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE bank.accounts")
	const notices = `INSERT INTO ferry.notices
		SELECT 'south/bank to north/bank lane %d', n, n FROM generate_series(1, %d) n`
	since := "0"
	announce := func() {
		for more := "true"; more == "true"; {
			since, more, _ = strings.Cut(
				b.show("SELECT since::text, more FROM ferry.announce('copy', 'south/bank', '"+since+"')"), " ")
		}
	}
	late := b.begin(fmt.Sprintf(notices, 1, 1))
	b.exec(fmt.Sprintf(notices, 0, 20_000))
	announce()
	b.Must(late.Commit(b.Ctx))
	announce()
	b.is("SELECT count(*) FROM ferry.notices", "0")

	if read := b.pagesOf("notices", "SELECT ferry.announce('copy', 'south/bank', '"+since+"')"); read > 5 {
		t.Errorf("with nothing to announce, it read %d pages", read)
	}
}

// pagesOf counts a statement's reads of one of the connector's tables.
func (b *bank) pagesOf(table, statement string) int {
	reading := b.begin("SET LOCAL enable_seqscan = off")
	defer func() { b.Must(reading.Rollback(b.Ctx)) }()
	pages := func() (count int) {
		query := "SELECT pg_stat_get_xact_blocks_fetched('ferry." + table + "'::regclass)"
		b.Must(reading.QueryRow(b.Ctx, query).Scan(&count))
		return count
	}
	before := pages()
	_, err := reading.Exec(b.Ctx, statement)
	b.Must(err)
	return pages() - before
}

func TestAPairsRowCostsNoMoreWhileASnapshotIsOpen(t *testing.T) {
	b := south(t)
	b.exec("INSERT INTO ferry.pairs (pair, decided, queued) VALUES ('line', 0, 0)")
	b.begin("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE bank.accounts")
	const read = "SELECT decided FROM ferry.pairs WHERE pair = 'line'"
	first := b.pagesOf("pairs", read)
	b.exec("DO $$ BEGIN FOR n IN 1..2000 LOOP UPDATE ferry.pairs SET decided = n; END LOOP; END $$")
	var wrong error
	if last := b.pagesOf("pairs", read); last > 2*first {
		wrong = fmt.Errorf("the pages went from %d to %d", first, last)
	}
	openbug.Shows(t, "A snapshot that stays open slows the connector", wrong)
}

func TestDoctorNamesALagAndAnOldSnapshot(t *testing.T) {
	b := south(t)
	b.prefix("commit", "PERFORM pg_sleep(20);")
	b.connect()
	b.begin("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE bank.accounts")
	for range 3 {
		b.send(payment(0, "bob", 1))
	}
	b.Eventually("doctor", "south/bank from north/bank lane 0: lag: its next event has waited for over")
	b.exec(`DO $$ BEGIN FOR n IN 1..200001 LOOP
		PERFORM set_config('synchronous_commit', 'off', true), pg_current_xact_id(); COMMIT; END LOOP; END $$`)
	b.Eventually("doctor", "has kept a snapshot")
}
