//go:build unix

package python_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/pgtest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// python is Debian's, which has Debian's psycopg.
const python = "/usr/bin/python3"

func TestMain(m *testing.M) { testnet.Main(m, nil) }

// harbour runs the two ledgers and a database with the schema. start runs a program until kill or the test's end.
func harbour(t *testing.T) (
	n *testnet.Net, psql func(args ...string) string, start func(script, ledger string) (kill func()),
) {
	need.Tool(t, exec.Command(python, "-c", "import psycopg").Run() == nil, "install Debian's python3-psycopg")
	n = testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("customs", [2]string{"clearance", "worker"}))
	server := pgtest.New(t)
	database := server.Database()
	psql = func(args ...string) string {
		output, err := exec.Command(filepath.Join(server.Programs, "psql"),
			append(args, "-XAt", "-v", "ON_ERROR_STOP=1", database)...).CombinedOutput()
		if err != nil {
			t.Fatalf("psql %q: %v\n%s", args, err, output)
		}
		return strings.TrimSpace(string(output))
	}
	psql("-f", "schema.sql")
	start = func(script, ledger string) (kill func()) {
		cmd := exec.Command(python, "-B", script, n.Gateways(ledger)[0].Address,
			n.Layout.Certificate(ledger+".gateway0"), n.Layout.Token(ledger, netfile.AppToken), database)
		cmd.Stderr = t.Output()
		n.Must(cmd.Start())
		kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
		t.Cleanup(kill)
		return kill
	}
	return n, psql, start
}

func TestEachShipmentIsClearedOnceThroughCrashes(t *testing.T) {
	n, psql, start := harbour(t)
	killCaller, killWorker := start("caller.py", "port"), start("worker.py", "customs")
	const wave = 1000
	faults := []func(){
		func() { killCaller(); start("caller.py", "port") },
		func() { killWorker(); start("worker.py", "customs") },
		func() { n.Revive("port.gateway0") },
		func() { n.Revive("customs.gateway0") },
		func() { start("worker.py", "customs") },
		func() {},
	}
	for i, fault := range faults {
		// A fifth of the shipments are too heavy.
		psql("-c", fmt.Sprintf("INSERT INTO declarations SELECT 's-' || i, i %% 50 + 1 FROM generate_series(%d, %d) i",
			i*wave+1, (i+1)*wave))
		n.Until("the wave is being cleared", func() bool {
			return psql("-c", fmt.Sprintf("SELECT count(*) > %d FROM cleared", i*wave*4/5)) == "t"
		})
		fault()
	}
	total := len(faults) * wave
	n.Until("every declaration has its outcome, and the worker has caught up", func() bool {
		return psql("-c", fmt.Sprintf(`SELECT count(*) = 0 AND (SELECT count(DISTINCT shipment) FROM cleared) >= %d
			FROM declarations WHERE state IN ('new', 'saved')`, total*4/5)) == "t"
	})
	for query, want := range map[string]int{
		"declarations WHERE tonnes <= 40 AND state = 'cleared' AND answer->>'cleared' = shipment":      total * 4 / 5,
		"declarations WHERE tonnes > 40 AND state = 'rolled back' AND answer::text LIKE '%40 tonnes%'": total / 5,
		"cleared JOIN declarations USING (shipment, tonnes) WHERE state = 'cleared'":                   total * 4 / 5,
		"cleared": total * 4 / 5,
	} {
		if got := psql("-c", "SELECT count(*) FROM "+query); got != strconv.Itoa(want) {
			t.Errorf("%s rows, want %d, in %s", got, want, query)
		}
	}
}

func TestTheCallerOutlivesOutcomesThatPostgreSQLCannotHold(t *testing.T) {
	n, psql, start := harbour(t)
	psql("-c", "INSERT INTO declarations VALUES ('text', 1, 'saved'), ('json', 1, 'saved'), ('last', 1, 'saved')")
	port := n.Client("port")
	for _, call := range [][2]string{{"text", "a\x00"}, {"json", `{"a": "\u0000"}`}, {"\x00", ""}, {"last", "0"}} {
		key, result := call[0], []byte(call[1])
		_, err := port.Call(n.Ctx, client.Call{From: "echo", To: "customs/echo", Key: key, Payload: result})
		n.Must(err)
	}
	start("caller.py", "port")
	n.Until("the outcomes are written back", func() bool {
		return psql("-c", "SELECT count(*) FROM declarations WHERE state = 'cleared'") == "3"
	})
	const want = `{"a": "\u0000"} 0 "a\u0000"`
	if got := psql("-c", "SELECT string_agg(answer #>> '{}', ' ' ORDER BY shipment) FROM declarations"); got != want {
		t.Errorf("the answers are %s, want %s", got, want)
	}
}

func TestARowIsNotClearedByAnotherCallThatHasItsKey(t *testing.T) {
	n, psql, start := harbour(t)
	for _, key := range []string{"taken", "refused", "last"} {
		_, err := n.Client("port").Call(n.Ctx, client.Call{From: "echo", To: "customs/echo", Key: key})
		n.Must(err)
	}
	psql("-c", "INSERT INTO declarations VALUES ('taken', 45, 'new'), ('refused', 45, 'refused'), ('last', 1, 'saved')")
	start("caller.py", "port")
	n.Until("the outcomes have come", func() bool {
		return psql("-c", "SELECT count(*) FROM declarations WHERE state IN ('new', 'saved')") == "0"
	})
	if got := psql("-c", "SELECT shipment FROM declarations WHERE state <> 'refused'"); got != "last" {
		t.Errorf("these are cleared: %s", got)
	}
}
