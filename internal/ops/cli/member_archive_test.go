package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func setArchive(o *testnet.Operator, plain, place string) {
	edited := strings.Replace(plain, "[[ledgers]]\n", "[[ledgers]]\narchive = '"+place+"'\n", 1)
	o.Must(os.WriteFile(o.Layout.File, []byte(edited), 0o600))
}

func TestAStrangerIsNotToldWhereTheArchiveIs(t *testing.T) {
	t.Parallel()
	o, place := testnet.New(t), t.TempDir()
	o.OK("member", "assemble", initMember(o, "port", "--relays", "1"))
	setArchive(o, readFile(o, o.Layout.File), place)
	o.Start()
	awaitNodes(o)
	joiner, fetcher := testnet.New(t), testnet.New(t)
	joiner.OK(append(strings.Fields("member join customs "+rollOf(o)), testnet.Quick...)...)
	fetcher.Expect("member fetch "+rollOf(o), 0)
	exported := filepath.Join(t.TempDir(), "port.toml")
	o.OK("member", "export", exported)
	told := []string{readFile(o, exported)}
	for _, stranger := range []*testnet.Operator{joiner, fetcher} {
		told = append(told, readFile(o, stranger.Layout.File),
			readFile(o, filepath.Join(stranger.Layout.Dir, "network.records", "port.record")))
	}
	for _, text := range told {
		if strings.Contains(text, place) || !strings.Contains(text, "port.node0") {
			t.Errorf("a stranger has this:\n%s", text)
		}
	}
}

func TestANewNodeLearnsTheArchiveFromTheOthers(t *testing.T) {
	t.Parallel()
	o, machine := testnet.New(t), testnet.New(t)
	t.Cleanup(machine.LogOnFailure)
	o.OK("member", "assemble", initMember(o, "port", "--relays", "1", "--engine", "comet"))
	place := t.TempDir()
	setArchive(o, readFile(o, o.Layout.File), place)
	o.Start()
	awaitNodes(o)
	machine.Expect("member fetch "+rollOf(o), 0)
	var made struct{ Key string }
	machine.Decode(machine.OK("member", "key", "port.node4", "--node", "--json"), &made)
	o.OK("admin", "node", "add", "port", "port.node4", spareAddress(o), "--consensus", spareAddress(o),
		"--key", made.Key)
	machine.Eventually("member fetch "+rollOf(o), "1 member")
	machine.Start("port.node4")
	awaitNodes(o)

	sibling, err := identity.LoadKey(o.Layout.ProcessKey("port.node0"))
	o.Must(err)
	added := directory.Ledger{Nodes: o.Network().Ledger("port").Nodes[4:]}
	archive, err := directory.AskArchive(t.Context(), added, sibling)
	kept := readFile(o, filepath.Join(machine.Layout.NodeState("port.node4"), "archive.json"))
	if archive.Place != place || !strings.Contains(kept, place) {
		t.Errorf("the others run with %s; the new node has %q (%v), and keeps %s", place, archive.Place, err, kept)
	}
}
