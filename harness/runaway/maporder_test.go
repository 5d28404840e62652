package runaway_test

import (
	"os"
	"regexp"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/testnet"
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

const differs = "whose result differs between validators"

func TestAHandlerThatRangesOverAMapIsNamedAndRunsOnACorrectedBuild(t *testing.T) {
	o := running(t, "comet")
	send(o, "jumble")
	o.Eventually("doctor", "stuck handler: customs", culprit, differs, "Validators that disagree")
	restartCorrected(o)
	o.Eventually("trace behind", "executed")
	o.Eventually("trace culprit", "executed", "listed")
	o.Expect("call port/echo customs/desk jumble", 0, "executed", "index 4")
}

func TestAHandlerThatRangesOverAMapHoldsUpOnlyItsPairUntilItIsSkipped(t *testing.T) {
	o := running(t, "comet")
	send(o, "jumble")
	o.Eventually("doctor", "stuck handler: customs", culprit, differs)
	o.Expect("call port/echo customs/echo x --wait 80s --timeout 10m", 0, "executed")
	o.Expect("call port/clerk customs/desk behave --wait 80s --timeout 10m", 0, "executed")
	obey(o, "Execute port/echo customs/desk 2")
	o.Eventually("trace behind", "executed")
	o.Expect("trace culprit", 0, "failed", "skipped")
}

func TestAHandlerThatRangesOverAMapHoldsUpOnlyItsServiceUnderRules7(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	o.OK("init", "--engine", "comet", "--relays", "1", "--block-ms", "200", "--service", "customs/desk=unruly")
	file, err := os.ReadFile(o.Layout.File)
	o.Must(err)
	o.Must(os.WriteFile(o.Layout.File, regexp.MustCompile(`rules = \d+`).ReplaceAll(file, []byte("rules = 7")), 0o600))
	o.Start()
	o.Expect("admin show customs", 0, "rules 7")
	send(o, "jumble")
	o.Eventually("doctor", "stuck handler: customs", culprit, differs)
	o.Expect("call port/echo customs/echo x --wait 80s --timeout 10m", 0, "executed")
}
