package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// R14
func TestAProofVerifiesOfflineAcrossARotation(t *testing.T) {
	o := testnet.Running(t)
	file := func(name, content string) string {
		path := filepath.Join(o.TempDir(), name)
		o.Must(os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	o.Expect("admin rotate port --replace 4", 0)
	o.Expect("call port/echo customs/echo tea --key paid", 0, "executed")
	o.Expect("proof port/echo never-sent", 1, "next: ")
	proof := file("proof", "\ufeff"+o.OK("proof", "port/echo", "paid"))
	o.OK("call", "port/echo", "customs/echo", `{"a":1.5,"b":"<"}`, "--key", "as a gateway stores JSON")
	jsonProof := file("json-proof", o.OK("proof", "port/echo", "as a gateway stores JSON"))
	o.Expect("calls customs/echo --incoming", 0, "index 1 executed height")
	var decided inspect.EndedCall
	first, _, _ := strings.Cut(o.OK("calls", "customs/echo", "--incoming", "--json"), "\n")
	o.Decode(first, &decided)
	verdict := file("verdict",
		o.OK("proof", "customs/echo", "--caller", "port/echo", "--index", "1", "--height", fmt.Sprint(decided.Height)))
	o.Expect("proof customs/echo --caller port/echo --index 1", 2, "--height")
	o.Stop("port.gateway0", "port.node0", "customs.gateway0", "customs.node0")

	o.Expect("verify "+proof, 1, "nothing here shows", "--validators")
	o.Expect("verify "+proof+" --validators "+validatorsOf(o, "customs"), 1, "NOT proven")
	o.Expect("verify "+proof+" --validators "+validatorsOf(o, "port"), 1, "NOT proven", "--signatures-only")
	const offline = " --signatures-only --validators "
	named := offline + validatorsOf(o, "port")
	proof, jsonProof, verdict = proof+named, jsonProof+named, verdict+offline+validatorsOf(o, "customs")
	o.Expect("verify "+proof+" --payload "+file("sent", "tea"), 0, "proven", "verdict executed", "payload matches")
	o.Expect("verify "+proof+" --payload "+file("other", "rum"), 1, "NOT proven")
	o.Expect("verify "+jsonProof+" --payload "+file("sent.json", "{ \"b\": \"\\u003c\", \"a\": 1.50 }\n"), 0,
		"payload matches")
	o.Expect("verify "+jsonProof+" --payload "+file("other.json", `{"b": "<", "a": 1.50000000000000000001}`), 1,
		"NOT proven")
	o.Expect("verify "+verdict, 0, "port/echo -> customs/echo", "verdict executed",
		decided.Time.Format("2006-01-02T15:04:05.000"))
	o.Expect("verify "+verdict+" --payload "+file("sent", "tea"), 2, "--payload is for")
	o.Expect("verify "+file("junk", "tea"), 1, "is not a proof")
}

// validatorsOf lists a ledger's latest, as a flag takes them.
func validatorsOf(o *testnet.Operator, ledger string) string {
	var keys []string
	for _, key := range o.Network().Ledger(ledger).LatestValidators() {
		keys = append(keys, key.String())
	}
	return strings.Join(keys, ",")
}
