package runaway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// jumble ranges over a map that has too many orders for two validators to meet the same one.
func jumble(ctx contract.Context, _ contract.Call) ([]byte, error) {
	items, listed := map[byte]bool{}, []byte{}
	for item := range byte(200) {
		items[item] = true
	}
	for item := range items {
		listed = append(listed, item)
	}
	if os.Getenv(corrected) != "" {
		listed = []byte("sorted")
	}
	ctx.Set("list", listed)
	return []byte("listed"), nil
}

func TestAHandlerThatRangesOverAMapIsNamedAndTheLedgerResumes(t *testing.T) {
	o := running(t, "comet")
	const blamed = "the results differ in the handlers of service desk"
	send(o, "jumble")
	o.Eventually("doctor", "unreachable ledger: customs", blamed+`"`, "Validators that disagree")
	all := nodes(o)
	for _, node := range all {
		until(o, "its log", func() string { return logOf(o, node) }, blamed)
		until(o, "its readiness", func() string { return readiness(o, node) }, blamed)
	}

	// The runbook's way out.
	aside := t.TempDir()
	for _, node := range all {
		o.Stop(node.Name)
		o.Must(os.Rename(o.Layout.NodeData(node.Name), filepath.Join(aside, node.Name)))
		o.Must(os.Rename(o.Layout.Watermark(node.Name), filepath.Join(aside, node.Name+".watermark")))
	}
	o.Expect("restore customs "+filepath.Join(aside, all[0].Name), 0, "Restored customs")
	restartCorrected(o)
	o.Eventually("trace behind", "executed")
	o.Eventually("trace culprit", "executed", "listed")
	o.Expect("call port/echo customs/desk jumble", 0, "executed", "index 4")
}

func TestAHandlerThatRangesOverAMapHoldsUpOnlyItsService(t *testing.T) {
	o := running(t, "comet")
	send(o, "jumble")
	for _, node := range nodes(o) {
		until(o, "its log", func() string { return logOf(o, node) }, "differ in the handlers of service desk")
	}
	var wrong error
	if _, stderr, code := o.Try("call", "port/echo", "customs/echo", "x", "--wait", "5s"); code != 0 {
		wrong = fmt.Errorf("a call to another service: %s", stderr)
	}
	openbug.Shows(t, "A contract that is not deterministic halts its ledger", wrong)
}
