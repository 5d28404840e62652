package docs_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
)

// standIns answer for a chain with three adapters in a large network, since the example chain has no `tx` commands.
const standIns = `
appd() { echo "$@"; }
sleep() { :; }
AUTHORITY=authority
printf '%s\n' '#!/bin/sh' 'case $2 in join) printf "\\"%020000d\\"" 0;; accounts) echo one two three;; esac' > ferry
chmod +x ferry
`

func TestTheStepThatJoinsAChainPaysEachAdapterAndTheGasOfALargeNetwork(t *testing.T) {
	script := found("(?s)```sh\n(JOIN=.*?)```", read(t, "operate/cosmos.md"))[0]
	step := exec.CommandContext(t.Context(), "sh", "-ec", standIns+script)
	step.Dir, step.Stderr = t.TempDir(), os.Stderr
	output, err := step.Output()
	must(t, err)
	if paid := found(`(?m)^tx bank send authority (\w+) \d+stake `, string(output)); len(paid) != 3 {
		t.Errorf("it pays %v, by running:\n%s", paid, output)
	}
	gas, err := strconv.Atoi(found(`"gas_limit": (\d+)`, read(t, filepath.Join(step.Dir, "join.json")))[0])
	if must(t, err); gas < 600_000 {
		t.Errorf("a join of 20 kB gets %d gas", gas)
	}
}
