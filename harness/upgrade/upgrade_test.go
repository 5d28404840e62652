package upgrade_test

import (
	"regexp"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// The steps are those of docs/operate/upgrades.md. One of north's gateways and south's relay are overlooked.
func (r release) upgradeUnderLoad(t *testing.T) {
	n := r.found(t)
	for _, service := range []string{
		"north/yard", "south/yard", "east/yard", "north/bank", "south/desk", "east/warehouse",
	} {
		n.old.OK("admin", "caller", "add", service, "*")
		n.old.OK("admin", "service", "set", service, "--stall-limit", "1h")
	}
	second := n.requireTwoAdmins("east")
	waiting := n.propose(n.old, "admin service set east/warehouse --stall-limit 2h")
	l := n.newLoad()
	l.useYards()
	checks := []func(){l.useBank(r), l.useDesk(), l.useWarehouse(r), l.checkYards}
	l.settleSome()

	t.Log("each member tries this build, and puts the old one back")
	tried := []string{"north.node0", "north.node1", "north.gateway1", "south.node0", "south.gateway0", "desk"}
	l.replace(n.Operator, tried...)
	l.replace(n.old, tried...)

	t.Log("north upgrades")
	l.replace(n.Operator, northNodes...)
	l.replace(n.Operator, "north.gateway1", "north.relay-0")
	n.Succeeds("admin upgrade north")
	n.awaitNewestRules("north")
	l.settleSome()
	l.replace(n.Operator, "bank")

	t.Log("east upgrades, with the release's program for its second admin")
	l.replace(n.Operator, "east.node0", "east.gateway0")
	n.old.OK("admin", "approve", "east", n.propose(n.Operator, "admin upgrade east"), "--keys", second)
	n.awaitNewestRules("east")
	n.OK("admin", "approve", "east", waiting, "--keys", second)
	n.Expect("admin show east", 0, "2h0m0s")
	l.settleSome()

	t.Log("north comes back from a bucket that both builds wrote, and south upgrades")
	nodes := n.loseDisks()
	n.OK("restore", "north")
	n.launch(n.Operator, nodes...)
	l.replace(n.Operator, "desk", "south.gateway0", "south.node0")
	n.old.Succeeds("admin upgrade south")
	n.awaitNewestRules("south")
	l.settleSome()
	l.stop()
	for _, check := range checks {
		check()
	}
}

// replace kills one process after another, runs it with an operator's build, and sees every app go on.
func (l *load) replace(build *testnet.Operator, names ...string) {
	l.Helper()
	for _, name := range names {
		l.launch(build, l.kill(name)...)
		l.settleSome()
	}
}

// requireTwoAdmins returns the directory of the second one's keys.
func (n *network) requireTwoAdmins(member string) (keys string) {
	for _, name := range []string{"third", "second"} {
		keys = n.TempDir()
		var made struct{ Key string }
		n.Decode(n.old.OK("admin", "key", "new", member, "--keys", keys, "--json"), &made)
		n.old.OK("admin", "key", "add", member, name, made.Key, "--role", "admin")
	}
	n.old.OK("admin", "key", "require", member, "2")
	return keys
}

var approval = regexp.MustCompile(`admin approve \S+ (\d+)`)

// propose returns the number of the change that a command leaves waiting.
func (n *network) propose(build *testnet.Operator, line string) string {
	n.Helper()
	var found []string
	n.until(line+" waits for an approval", func() bool {
		stdout, stderr, _ := build.Try(append(strings.Fields(line), "--wait", "3s")...)
		found = approval.FindStringSubmatch(stdout + stderr)
		return found != nil
	})
	return found[1]
}
