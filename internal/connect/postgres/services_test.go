package postgres_test

import (
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// connectCaller runs a copy for a further service of the bank's database, which only calls.
func (b *bank) connectCaller(service string) *launch.Process {
	p, err := b.Group.Start(launch.Spec{
		Name: "caller", Log: filepath.Join(b.Layout.Dir, "caller.log"),
		Args: []string{"connect", "postgres", service, "--dir", b.Layout.Dir, "--database", b.server.Database()},
	})
	b.Must(err)
	b.Must(p.WaitReady(b.Ctx))
	return p
}

// A trigger pays north/echo as south/bank on the outcome of a, which is another service's, and then on that of b.
func TestOutcomesKeepTheirOrderWhenAnotherServicesCodeMakesARowAgain(t *testing.T) {
	for _, other := range []string{"south/till", "east/bank"} {
		t.Run(other, func(t *testing.T) {
			t.Parallel()
			own := testnet.Ledger("south", [2]string{"bank", "worker"}, [2]string{"till", "worker"})
			b := open(testnet.Start(t, ledger("north"), own, ledger("east")), "south")
			b.exec("CREATE TABLE steps (n serial, index bigint); CREATE TABLE restored ()")
			b.exec("INSERT INTO bank.accounts VALUES ('ann', 1000)")
			b.prefix("settle", `IF NEW.key = 'a' AND EXISTS (TABLE restored) THEN RAISE 'not yet'; END IF;
				IF NEW.lane = 0 THEN INSERT INTO steps (index) VALUES (NEW.index); ELSE
				INSERT INTO ferry.calls (source, key, destination) VALUES ('south/bank', `+ownKey+`, 'north/echo');
				END IF;`)
			b.connect()
			caller := b.connectCaller(other)
			b.becomes("SELECT count(*) FROM ferry.services", "2")
			b.exec(`INSERT INTO ferry.calls (source, key, destination, lane)
				VALUES ($1, 'a', 'north/bank', 1), ('south/bank', 'b', 'north/bank', 2)`, other)
			b.becomes("SELECT count(index) FROM ferry.calls", "2")
			backup := b.server.Backup()
			for _, step := range [][2]string{{"a", "1"}, {"b", "1, 2"}} {
				b.exec("UPDATE ferry.calls SET cancel = true WHERE key = $1", step[0])
				b.becomes(written, step[1])
			}
			caller.Kill()
			b.fallBack(backup)
			b.exec("INSERT INTO restored DEFAULT VALUES")
			ends := b.send(payment(0, "ann", -1))
			b.connect()
			b.connectCaller(other)
			b.keepsFailing(other + " to north/bank lane 1")
			b.is(written, "")
			b.is("SELECT key FROM ferry.strays UNION ALL SELECT name FROM bank.accounts WHERE cents - held < 1000", "")
			b.exec("DELETE FROM restored")
			b.becomes(written, "1, 2")
			ends("executed")
			b.becomes(problems, "")
		})
	}
}
