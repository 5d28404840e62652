package main

import (
	"slices"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
)

// withAbsentAdapter starts a member's chain with so many adapters. It lists one more, bank.gone, which never runs.
func withAbsentAdapter(t *testing.T, running int) *network {
	n := generateEchoes(t, running)
	present := launch.Specs(n.layout, n.Processes())
	l := n.Ledger("bank")
	l.Nodes = append(l.Nodes,
		netfile.Node{Name: "bank.gone", Address: "127.0.0.1:1", Key: identity.Public(identity.NewKey())})
	key, err := identity.CreateKey(n.layout.RecordKey("bank"))
	must(t, err)
	n.Members = append(n.Members, netfile.Member{Name: "bank", Key: key})
	must(t, n.Write(n.layout.File))
	t.Cleanup(func() { must(t, n.group.Stop()) })
	// The gateway may wait for the absent adapter, so nothing waits here for a process to be ready.
	for _, spec := range present {
		_, err := n.group.Start(spec)
		must(t, err)
	}
	return n
}

func TestOneOfTwoAdaptersThatIsGoneCanBeRemoved(t *testing.T) {
	n := withAbsentAdapter(t, 1)
	n.await("the removal", func() bool { return n.complaint("admin", "node", "remove", "bank", "bank.gone") == "" })
	n.ferry("call", "bank/echo", "port/echo", "again", "--wait", "2m")
}

func TestNoChangeRisksTheSecondOfThreeAdaptersWhileTheThirdIsDown(t *testing.T) {
	n := withAbsentAdapter(t, 2)
	n.ferry("call", "bank/echo", "port/echo", "first", "--wait", "2m")
	second, mistyped := n.Ledger("bank").Nodes[1], identity.Public(identity.NewKey())
	for _, change := range [][]string{
		{"move", "bank", second.Name, second.Address, "--key", mistyped.String()}, {"remove", "bank", second.Name},
	} {
		if n.complaint(slices.Concat([]string{"admin", "node"}, change, []string{"--wait", "8s"})...) == "" {
			t.Fatalf("%v was made", change)
		}
	}
	n.ferry("admin", "node", "remove", "bank", "bank.gone")
	n.ferry("call", "bank/echo", "port/echo", "again", "--wait", "2m")
}
