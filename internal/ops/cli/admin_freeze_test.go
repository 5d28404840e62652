package cli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/proof"
)

// R15
func TestEvidenceVerifiesOfflineAndOutlivesAThaw(t *testing.T) {
	o := testnet.Running(t)
	o.Expect("admin evidence customs port", 1, "never was")
	o.Expect("admin rotate port", 0)
	o.Expect("admin rotate customs", 0)
	o.Expect("call port/echo customs/echo", 0, "executed")
	o.Freeze("k")
	path := filepath.Join(o.TempDir(), "evidence")
	o.Expect("admin evidence customs port --disclose --out "+path, 0, "ferry verify")
	o.Stop("relay-0")
	o.Expect("admin thaw customs port", 0)
	var evidence, redacted proof.Evidence
	o.Decode(o.OK("admin", "evidence", "customs", "port", "--disclose"), &evidence)
	o.Decode(o.OK("admin", "evidence", "customs", "port"), &redacted)
	o.Stop("port.gateway0", "port.node0", "customs.gateway0", "customs.node0")

	port, customs := "--validators="+validatorsOf(o, "port"), "--frozen-by-validators="+validatorsOf(o, "customs")
	offline := "verify " + path + " --signatures-only " + port + " " + customs
	o.Expect(offline, 0, `the validators of port attested this for "customs"`, "attested fork of the route")
	o.Expect("verify "+path+" --validators "+o.Network().Ledger("port").Validators[0].String(), 1, "NOT proven")
	var shown struct {
		Head, Taken map[string]any
	}
	o.Decode(o.OK("verify", path, port, customs, "--signatures-only", "--json"), &shown)
	if head, taken := shown.Head, shown.Taken; head["segment"] != taken["segment"] || head["link"] == taken["link"] {
		t.Errorf("the evidence seals %v and customs took %v: want two links for one segment", head, taken)
	}

	for _, flag := range []string{"--validators=", "--frozen-by-validators=", "--payload="} {
		o.Expect("verify "+path+" --trust-retired "+flag, 2)
	}
	o.Expect("verify "+path+" "+port+" --frozen-by-validators "+o.Network().Ledger("port").Validators[0].String(), 1,
		"NOT proven")
	bare := evidence
	bare.Freeze = nil
	encoded, err := json.Marshal(bare)
	o.Must(err)
	o.Must(os.WriteFile(path, encoded, 0o600))
	o.Expect(offline, 1, "NOT proven", "no proof that a ledger froze")

	for _, wantCode := range []int{0, 1} {
		encoded, err := json.Marshal(evidence)
		o.Must(err)
		o.Must(os.WriteFile(path, encoded, 0o600))
		o.Expect(offline, wantCode)
		evidence.Delivery[len(evidence.Delivery)-1] ^= 1
	}

	// R18: by default the file is fit for a third party.
	if redacted.Delivery != nil || redacted.Accusation.Reason != "" ||
		bytes.Contains(slices.Concat(redacted.Seal, redacted.Freeze), []byte("echo")) {
		t.Errorf("the evidence discloses calls: %+v", redacted)
	}
	verifyRedacted := func(wantCode int, want ...string) {
		encoded, err := json.Marshal(redacted)
		o.Must(err)
		o.Must(os.WriteFile(path, encoded, 0o600))
		o.Expect(offline, wantCode, want...)
	}
	verifyRedacted(0, "customs froze port", fmt.Sprint(shown.Head["link"]), fmt.Sprint(shown.Taken["link"]))
	redacted.Seal[len(redacted.Seal)/4] ^= 1
	verifyRedacted(1, "NOT proven")
}
