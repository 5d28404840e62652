package sites_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// Promise 1: port may be the only witness of the newcomer's last blocks.
func TestAKitFromBeforeAMemberJoinedStillRestoresItsWitness(t *testing.T) {
	e := newEstate(t)
	m := e.machines[0]
	records, kept := filepath.Join(m.Layout.Dir, "network.records"), filepath.Join(t.TempDir(), "records")
	m.Stop(m.node)
	e.Must(os.CopyFS(kept, os.DirFS(records)))
	m.Start()

	e.admit("bank,port")
	lists := func(m *machine) []string { return objects(m.Layout.NodeData(m.node), "handovers/ins/*") }
	e.until("port keeps the newcomer's blocks", func() bool {
		e.Try("call", "port/echo", "ins/echo", "--wait", "2s")
		return !slices.ContainsFunc(e.machines, func(m *machine) bool { return len(lists(m)) == 0 })
	})
	since := time.Now().Add(time.Second) // A write may have begun before.
	e.until("the archive has them", func() bool {
		e.Try("call", "port/echo", "ins/echo", "--wait", "2s")
		return slices.ContainsFunc(objects(e.archive, "port.recovery/w*"), func(path string) bool {
			info, err := os.Stat(path)
			return err == nil && filepath.Ext(path) == "" && info.ModTime().After(since)
		})
	})
	e.loseSite()
	e.Must(errors.Join(os.RemoveAll(records), os.CopyFS(records, os.DirFS(kept))))
	m.OK("restore", "port")
	if len(lists(m)) == 0 {
		t.Error("the restored node has nothing of ins")
	}
}

// admit starts the member ins, and has some ledgers approve it.
func (e *estate) admit(by string) {
	ins := testnet.New(e.TB)
	e.Cleanup(ins.LogOnFailure)
	var bank, joined struct{ Address, Fingerprint string }
	e.Decode(e.OK("member", "list", "bank", "--json"), &bank)
	join := []string{"member", "join", "ins", bank.Address, bank.Fingerprint, "--relays", "1", "--json"}
	ins.Decode(ins.OK(append(join, testnet.Quick...)...), &joined)
	ins.Start()
	e.OK("member", "approve", joined.Address, joined.Fingerprint, "--ledger", by)
}

func TestARestoreHearsAMemberThatOnlyItsPeerKnows(t *testing.T) {
	t.Parallel()
	e, m := &estate{Operator: testnet.New(t)}, testnet.New(t)
	t.Cleanup(e.LogOnFailure)
	e.OK("member", "init", "port", "--engine", "comet", "--validators", "1", "--archive", t.TempDir(),
		"--block-ms", "50", "--relays", "1")
	e.OK(append([]string{"member", "init", "bank", "--relays", "0"}, testnet.Quick...)...)
	e.OK("member", "assemble", filepath.Join(e.Layout.Dir, "port.member.toml"),
		filepath.Join(e.Layout.Dir, "bank.member.toml"))
	e.Start()
	e.call()
	kit := filepath.Join(t.TempDir(), "kit.tar")
	e.OK("kit", kit)
	e.admit("bank")
	e.Stop("port.node0")
	e.Must(errors.Join(os.MkdirAll(m.Layout.Dir, 0o700), untar(t.Context(), kit, m.Layout.Dir)))
	m.OK("restore", "port")
}

// The first site's nodes have started, and have made no block.
func TestASecondRestoreOfTheSameDataStopsTheFirst(t *testing.T) {
	t.Parallel()
	w, archive := lostWithGates(t)
	var first, second process.Restored
	w.Decode(w.OK("restore", "port", "--json"), &first)
	w.Start("port.node0")
	w.Until("its gate is open", func() bool {
		return len(objects(archive, "port.recovery/f*."+first.Generation.String()+"/v????????????????")) > 0
	})
	w.destroy(false)
	if w.Decode(w.OK("restore", "port", "--json"), &second); second.Generation == first.Generation {
		t.Error("both restores have begun one generation")
	}
	w.wantStops(archive, 2)
}

func TestTheArchiveShowsThatAnOrderWasUsedThoughNoMemberDoes(t *testing.T) {
	e := newEstate(t)
	m, before := e.machines[0], filepath.Join(t.TempDir(), "before")
	e.killPortToRestore(m)
	e.Must(os.CopyFS(before, os.DirFS(m.Layout.NodeData(m.node))))
	e.machines = e.machines[:1]
	order := e.order()
	m.OK("restore", "port", "--order", order, "--without", "bank", "--old-validators-gone")
	e.startAll()
	e.Eventually("call port/echo bank/echo --detach --key given-up", "index 2")
	e.Stop("bank.node0")
	e.loseSite()

	data := m.Layout.NodeData(m.node)
	e.Must(os.CopyFS(data, os.DirFS(before)))
	m.OK("vouch", "port", "--old-validators-gone", "--accept-loss")
	m.Expect("restore port "+data+" --order "+order+" --without bank --old-validators-gone", 1,
		"the archive shows that this order was carried out")
}

func TestABackupThatIsMadeWithAKitNamesItsGeneration(t *testing.T) {
	t.Parallel()
	w, _ := lostWithGates(t)
	var done process.Restored
	w.Decode(w.OK("restore", "port", "--json"), &done)
	w.Start()
	w.Eventually("call bank/echo port/echo --key second --wait 5s", "executed")
	backup := filepath.Join(t.TempDir(), "backup")
	w.kitMachine(nil, "port.node0").OK("backup", "port", backup)
	if got, err := generation.Read(vfs.Default, backup); got != done.Generation {
		t.Errorf("the backup is of generation %s, and the ledger of %s: %v", got, done.Generation, err)
	}
}
