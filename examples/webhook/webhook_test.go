//go:build unix

package webhook_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m, nil) }

// serve runs the example with some edits, and returns the command that checks it with an order of so many pallets.
func serve(o *testnet.Operator, pallets string, edits ...string) (check string) {
	need.Tool(o, exec.Command("python3", "-c", "import sqlite3").Run() == nil, "install Python")
	source, err := os.ReadFile("desk.py")
	o.Must(err)
	dir := o.TempDir()
	secret, order := filepath.Join(dir, "secret"), filepath.Join(dir, "order")
	o.Must(os.WriteFile(secret, []byte("whsec_"+strings.Repeat("abcd", 11)), 0o600))
	o.Must(os.WriteFile(order, []byte(pallets), 0o600))
	desk := exec.CommandContext(o.Context(), "python3", "-c", strings.NewReplacer(edits...).Replace(string(source)),
		"0", secret, filepath.Join(dir, "db"))
	output, err := desk.StdoutPipe()
	o.Must(err)
	o.Must(desk.Start())
	o.Cleanup(func() { _ = desk.Wait() })
	var url string
	_, err = fmt.Fscan(output, &url)
	o.Must(err)
	return "connect check-webhook customs/desk --url " + url + " --secret-file " + secret + " --payload " + order
}

func TestTheExampleKeepsEveryRuleAndTheCheckLeavesItsStockFree(t *testing.T) {
	o := testnet.New(t)
	check := serve(o, "33")
	for range 2 {
		o.Expect(check, 0, "ok refuses a new offer below")
	}
}

func TestARefusalForLackOfStockPassesNoRule(t *testing.T) {
	o := testnet.New(t)
	o.Expect(serve(o, "50", "highest > ?", "0 > ?"), 1, "not enough stock", "--payload")
}

func TestTheCheckNamesEachRuleThatIsBroken(t *testing.T) {
	for rule, edit := range map[string][]string{
		"refuses a new offer below":      {"highest > ?", "0 > ?"},
		"refuses an offer whose verdict": {`"verdict_" +`, `"other_" +`},
		"gives a repeated offer":         {"return stored[0]", `return json.dumps(refuse("again"))`},
		"takes no request with a wrong":  {"not is_signed(self.headers, body)", "False"},
		"takes a repeated verdict":       {"return stored[0]", `assert "vote" in stored[0]; return stored[0]`},
		"takes verdicts, also":           {`apply(db, request["data"])`, `assert request["data"]["index"] > 1`},
	} {
		o := testnet.New(t)
		o.Expect(serve(o, "1", edit...), 1, "FAILED "+rule)
	}
}
