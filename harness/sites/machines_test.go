package sites_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// estate is the member port, with off-site blocks and a directory for each node, as its machine would have. A shared
// network file would tell every node of every rotation. The admin's machine runs the gateway, the relay and bank.
type estate struct {
	*testnet.Operator
	machines []*machine
	archive  string
	// named counts the nodes that there have been, and keys are those of the calls that have settled.
	named int
	keys  []string
	// rotation is the result of the last.
	rotation struct{ Changes []struct{ Height uint64 } }
}

type machine struct {
	*testnet.Operator
	node, validator string
}

func (e *estate) newMachine() *machine {
	m := &machine{Operator: testnet.New(e.TB), node: fmt.Sprint("port.node", e.named)}
	m.OwnMemory, e.named = true, e.named+1
	e.Cleanup(m.LogOnFailure)
	return m
}

func newEstate(t *testing.T) *estate {
	return newEstateIn(t, filepath.Join(t.TempDir(), "archive"))
}

func newEstateIn(t *testing.T, archive string) *estate {
	t.Parallel()
	e := &estate{archive: archive, Operator: testnet.New(t)}
	t.Cleanup(e.LogOnFailure)
	e.OK("member", "init", "port", "--engine", "comet", "--archive", e.archive, "--block-ms", "50", "--relays", "1")
	e.OK(append([]string{"member", "init", "bank", "--relays", "0"}, testnet.Quick...)...)
	e.OK("member", "assemble", filepath.Join(e.Layout.Dir, "port.member.toml"),
		filepath.Join(e.Layout.Dir, "bank.member.toml"))
	for _, key := range e.Network().Ledger("port").Validators {
		m := e.newMachine()
		m.validator, e.machines = key.String(), append(e.machines, m)
		e.Must(errors.Join(os.MkdirAll(filepath.Dir(m.Layout.ProcessKeys(m.node)), 0o700),
			os.Rename(e.Layout.ProcessKeys(m.node), m.Layout.ProcessKeys(m.node))))
	}
	e.handOutFile()
	e.startAll()
	e.call()
	return e
}

func (e *estate) handOutFile() {
	text, err := os.ReadFile(e.Layout.File)
	for _, m := range e.machines {
		e.Must(errors.Join(err, os.WriteFile(m.Layout.File, text, 0o600)))
	}
}

func (e *estate) startAll() {
	for _, m := range e.machines {
		m.Start()
	}
	e.Start()
}

func (e *estate) killPort() {
	for _, m := range e.machines {
		m.Group.Process(m.node).Kill()
	}
	e.Group.Process("port.gateway0").Kill()
}

// killPortToRestore is killPort for machines that keep their disks, and go on from the archive. A node may have run a
// block that none has copied yet. It then takes no such restore, and follows none, until its operator has chosen.
func (e *estate) killPortToRestore(restored ...*machine) {
	e.Helper()
	e.until("the archive has every block at a kill", func() bool {
		if e.killPort(); !slices.ContainsFunc(restored, (*machine).isAheadOfArchive) {
			return true
		}
		e.startAll()
		e.awaitHealth()
		return false
	})
}

// isAheadOfArchive reads a copy of the stopped node's data, since a read completes what a kill has cut short.
func (m *machine) isAheadOfArchive() bool {
	data := m.TempDir()
	m.Must(os.CopyFS(data, os.DirFS(m.Layout.NodeData(m.node))))
	return lastBlock(m.Operator, data) > lastBlock(m.Operator, "archive")
}

// lastBlock takes a directory, or "archive".
func lastBlock(o *testnet.Operator, from string) (height int) {
	o.Helper()
	_, said, _ := o.Try("calls", "port/echo", "--from", from)
	if _, err := fmt.Sscanf(said, "This copy of port ends at block %d", &height); err != nil {
		o.Fatalf("read %s: %s", from, said)
	}
	return height
}

// call settles one more, which must get the next index.
func (e *estate) call() {
	e.Helper()
	e.keys = append(e.keys, fmt.Sprintf("order-%03d", len(e.keys)))
	e.Eventually("call port/echo bank/echo --key "+e.keys[len(e.keys)-1], "executed", fmt.Sprint("index ", len(e.keys)))
}

// rotateAndCheckpoint makes calls until two of the new set have signed a checkpoint.
func (e *estate) rotateAndCheckpoint() {
	e.Helper()
	e.rotate()
	for range 2000 {
		signers := map[string]int{}
		for _, path := range objects(e.archive, "port.recovery/*/c*") {
			name, _, _ := strings.Cut(filepath.Base(path), ".")
			if signers[name]++; signers[name] > 1 && name > fmt.Sprintf("c%012d", e.rotation.Changes[0].Height) {
				return
			}
		}
		e.call()
	}
	e.Fatal("the validators write no checkpoint")
}

func (e *estate) validators() string {
	var keys []string
	for _, m := range e.machines {
		keys = append(keys, m.validator)
	}
	return strings.Join(keys, ",")
}

func (m *machine) keyFile() string {
	return filepath.Join(m.Layout.ProcessKeys(m.node), "validators", m.validator+".key")
}

func (m *machine) newKey() {
	var made struct{ Key string }
	m.Decode(m.OK("member", "key", m.node, "--json"), &made)
	m.validator = made.Key
}

func (e *estate) rotate() {
	retired := e.machines[0].keyFile()
	e.machines[0].newKey()
	e.Decode(e.OK("admin", "rotate", "port", "--validators", e.validators(), "--json"), &e.rotation)
	e.call()
	e.Must(os.RemoveAll(retired)) // Its node may have been quicker.
}

// addNode starts one on a new machine, which has a validator's key and no seat.
func (e *estate) addNode() *machine {
	m := e.listNode()
	m.Start()
	return m
}

func (e *estate) listNode() *machine {
	m := e.newMachine()
	fetch := func() {
		var roll struct{ Address, Fingerprint string }
		e.Decode(e.OK("member", "list", "port", "--json"), &roll)
		m.OK("member", "fetch", roll.Address, roll.Fingerprint, "--validators", e.validators())
	}
	fetch()
	key := strings.TrimSpace(m.OK("member", "key", m.node, "--node"))
	e.OK("admin", "node", "add", "port", m.node, ports.Reserve(e), "--consensus", ports.Reserve(e), "--key", key)
	fetch()
	m.newKey()
	return m
}

func (e *estate) replace() {
	old, m := e.machines[0], e.addNode()
	e.awaitHealth()
	e.machines[0] = m
	e.OK("admin", "rotate", "port", "--validators", e.validators())
	e.OK("admin", "node", "remove", "port", old.node)
	old.Group.Process(old.node).Kill()
}

// restore runs that on two machines of four.
func (e *estate) restore(flags ...string) {
	e.Helper()
	for _, m := range e.machines[:2] {
		args := append([]string{"restore", "port", "--json"}, flags...)
		var done struct{ Generation string }
		m.Decode(m.OK(args...), &done)
		flags = append(flags, "--generation", done.Generation)
	}
	e.startAll()
}

// loseSite leaves each machine only what the manual says to keep elsewhere.
func (e *estate) loseSite() {
	e.killPort()
	for _, m := range e.machines {
		e.keepOnlyTheKit(m)
	}
}

func (e *estate) keepOnlyTheKit(m *machine) {
	for dir, kept := range map[string][]string{
		m.Layout.Dir:                 {"network.toml", "network.records", "keys", "logs"},
		m.Layout.ProcessKeys(m.node): {"identity.key", "archive.json", "validators"},
	} {
		entries, err := os.ReadDir(dir)
		e.Must(err)
		for _, entry := range entries {
			if !slices.Contains(kept, entry.Name()) {
				e.Must(os.RemoveAll(filepath.Join(dir, entry.Name())))
			}
		}
	}
}

func (e *estate) comeBack() {
	e.loseSite()
	e.restore()
}

// reseat follows the loss of the site and of two validators' keys.
func (e *estate) reseat() {
	e.loseSite()
	for _, m := range e.machines[2:] {
		e.Must(os.Remove(m.keyFile()))
		m.newKey()
	}
	e.restore("--order", e.order())
	e.reconnect()
}

// order writes one for the machines' present keys.
func (e *estate) order() (path string) {
	path = filepath.Join(e.TempDir(), "order.json")
	e.OK("admin", "reseat", "port", path, "--validators", e.validators())
	e.handOutFile()
	return path
}

func (e *estate) reconnect() {
	e.OK("admin", "peer", "trust", "bank", "port", "--validators", e.validators())
	e.OK("admin", "peer", "reseal", "port", "bank")
}

var archiveSettings = regexp.MustCompile(`(?m)^(archive|off_site) = .*\n`)

func (e *estate) setArchive(layout netfile.Layout) {
	e.writeSettings(layout, fmt.Sprintf("archive = '%s'\noff_site = true\n", e.archive))
}

func (e *estate) moveArchive() {
	e.archive += "-moved"
	e.Must(os.Mkdir(e.archive, 0o700))
	e.setArchive(e.Layout)
	for _, m := range e.machines {
		m.Stop(m.node)
		e.setArchive(m.Layout)
		m.Start()
		e.call()
	}
	e.awaitWholeArchive()
}

// awaitWholeArchive makes calls, since validators write a checkpoint only as they make blocks.
func (e *estate) awaitWholeArchive() {
	for tries := 0; ; tries++ {
		e.call()
		if _, said, code := e.machines[0].Try("calls", "port/echo", "--from", "archive"); code == 0 {
			return
		} else if tries > 500 {
			e.Fatalf("the new place never has the whole ledger: %s", said)
		}
	}
}

func (e *estate) awaitHealth() {
	e.Helper()
	e.Eventually("doctor", "Found 0 problems")
}

// check wants every call from the ledger, from the archive and from a new backup, which verifies every block.
func (e *estate) check() {
	e.Helper()
	e.call()
	e.awaitHealth()
	m, backup := e.machines[3], filepath.Join(e.TempDir(), "backup")
	m.OK("backup", "port", backup)
	e.Expect("calls port/echo", 0, e.keys...)
	m.Expect("calls port/echo --from archive", 0, e.keys...)
	m.Expect("calls port/echo --from "+backup, 0, e.keys[:len(e.keys)-1]...)
	e.OK("proof", "port/echo", e.keys[len(e.keys)-1])
}
