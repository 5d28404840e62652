package cli_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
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
	for _, source := range []string{"port", "bank"} {
		t.Run("fetched from "+source, func(t *testing.T) { learnsTheArchive(t, source) })
	}
}

func learnsTheArchive(t *testing.T, source string) {
	t.Parallel()
	o, machine := testnet.New(t), testnet.New(t)
	t.Cleanup(machine.LogOnFailure)
	o.OK("member", "assemble", initMember(o, "port", "--relays", "1", "--engine", "comet"),
		initMember(o, "bank", "--relays", "0"))
	place := t.TempDir()
	network := o.Network()
	network.Ledger("port").Archive = place
	o.Must(network.Write(o.Layout.File))
	o.Start()
	awaitNodes(o)
	machine.Expect("member fetch "+fetchLine(o, source), 0)
	var made struct{ Key string }
	machine.Decode(machine.OK("member", "key", "port.node4", "--node", "--json"), &made)
	o.OK("admin", "node", "add", "port", "port.node4", spareAddress(o), "--consensus", spareAddress(o),
		"--key", made.Key)
	machine.Eventually("member fetch "+fetchLine(o, "port"), "2 members")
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

// Release 0.4.0 put the archive into a member's record, and only that member can sign another.
func withArchiveInRecord(t *testing.T) (o *testnet.Operator, place string) {
	o, place = soleMember(t), t.TempDir()
	part := o.Network().Part("port")
	record := part.Describe("port")
	record.Number = 1
	record.Description = bytes.Replace(record.Description, []byte("[[ledgers]]\n"),
		[]byte("[[ledgers]]\narchive = '"+place+"'\n"), 1)
	key, err := identity.LoadKey(o.Layout.RecordKey("port"))
	o.Must(err)
	record.Sign(key)
	enter(o, record)
	return o, place
}

func strangerSees(t *testing.T, o *testnet.Operator, place string) bool {
	stranger := testnet.New(t)
	stranger.Expect("member fetch "+rollOf(o), 0)
	return bytes.Contains(netfile.Kept(stranger.Layout.File, "port").Description, []byte(place))
}

func TestAnUpgradeReplacesARecordThatShowsTheArchive(t *testing.T) {
	o, place := withArchiveInRecord(t)
	if o.Expect("admin upgrade port", 0, "take the archive out"); strangerSees(t, o, place) {
		t.Error("a stranger has fetched the archive's address")
	}
}

func TestPublishingReplacesARecordThatShowsTheArchive(t *testing.T) {
	o, place := withArchiveInRecord(t)
	for _, shown := range []bool{true, false} {
		if got := strangerSees(t, o, place); got != shown {
			t.Errorf("that a stranger sees the archive is %v", got)
		}
		o.Expect("member publish port", 0)
	}
}
