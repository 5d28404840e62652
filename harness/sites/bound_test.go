package sites_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// switchedBucket counts its requests, and answers none while it is lost.
type switchedBucket struct {
	url      string
	lost     atomic.Bool
	requests atomic.Int64
}

func newSwitchedBucket(t *testing.T) *switchedBucket {
	b := new(switchedBucket)
	b.url = frontedBucket(t, func(*http.Request) {
		if b.requests.Add(1); b.lost.Load() {
			panic(http.ErrAbortHandler)
		}
	})
	return b
}

// writeSettings puts some lines in place of those for port's archive in a network file.
func (e *estate) writeSettings(layout netfile.Layout, lines string) {
	const head = "[[ledgers]]\nname = 'port'\n"
	text, err := os.ReadFile(layout.File)
	edited := strings.Replace(archiveSettings.ReplaceAllString(string(text), ""), head, head+lines, 1)
	e.Must(errors.Join(err, os.WriteFile(layout.File, []byte(edited), 0o600)))
}

func (e *estate) restartWith(lines string) {
	for _, m := range e.machines {
		m.Stop(m.node)
		e.writeSettings(m.Layout, lines)
		m.Start()
		e.call()
	}
}

// confirmsNothing makes the next call, which must wait.
func (e *estate) confirmsNothing() {
	e.Helper()
	key := fmt.Sprintf("order-%03d", len(e.keys))
	if said, _, code := e.Try("call", "port/echo", "bank/echo", "--detach", "--key", key, "--wait", "2s"); code == 0 {
		e.Fatalf("a call was confirmed without the archive: %s", said)
	}
}

func TestNoNetworkFileTakesALedgerFromItsBucket(t *testing.T) {
	own, other := newSwitchedBucket(t), newSwitchedBucket(t)
	e := newEstateIn(t, own.url)
	for _, lines := range []string{
		"", fmt.Sprintf("archive = '%s'\n", own.url), fmt.Sprintf("archive = '%s'\noff_site = true\n", other.url),
	} {
		e.restartWith(lines)
		own.lost.Store(true)
		e.confirmsNothing()
		own.lost.Store(false)
		e.call()
	}
	if requests := other.requests.Load(); requests > 0 {
		t.Errorf("the bucket that only the files name has had %d requests", requests)
	}
}

// This holds for any fence, and so under rules 7 too.
func TestAFileThatLacksTheArchiveEndsNoOffSiteBlocks(t *testing.T) {
	e := newEstate(t)
	e.moveArchive()
	e.restartWith("")
	e.Must(os.Rename(e.archive, e.archive+".away"))
	e.confirmsNothing()
	e.Must(os.Rename(e.archive+".away", e.archive))
	e.call()
}

func TestANewNodeHasOffSiteBlocksThoughItsFileNamesOnlyTheArchive(t *testing.T) {
	e := newEstate(t)
	m := e.listNode()
	e.writeSettings(m.Layout, fmt.Sprintf("archive = '%s'\n", e.archive))
	for range 2 {
		m.Start()
		e.awaitHealth()
		m.Stop(m.node)
		note, err := os.ReadFile(filepath.Join(m.Layout.NodeState(m.node), "archive.json"))
		if !strings.Contains(string(note), `"off_site":true`) {
			t.Fatalf("the new node goes by %s (%v)", note, err)
		}
	}
}

func TestTheAdminMovesALedgerWhoseBucketIsLostAndEveryNodeFollows(t *testing.T) {
	first, second := newSwitchedBucket(t), newSwitchedBucket(t)
	e := newEstateIn(t, first.url)
	founders := fmt.Sprintf("archive = '%s'\noff_site = true\n", first.url)
	e.restartWith(founders)
	away, other := e.machines[3], e.machines[0]
	away.Stop(away.node)

	second.lost.Store(true)
	e.Expect("admin archive port "+second.url, 1, "nothing has moved", "could not sign through")
	e.call()
	second.lost.Store(false)
	first.lost.Store(true)
	e.confirmsNothing()
	e.Expect("admin archive port "+second.url, 0, away.node+" follows once it is back")
	e.call()

	t.Log("the node that was away must sign, though its file and its note name the lost bucket")
	away.Start()
	other.Stop(other.node)
	e.call()
	other.Start()

	t.Log("machines that have no note of leaving the first bucket return to it")
	first.lost.Store(false)
	e.restartWith(founders)
	for _, m := range e.machines {
		m.Stop(m.node)
		e.Must(os.Remove(filepath.Join(m.Layout.NodeState(m.node), "gates.json")))
		m.Start()
		e.call()
	}
	e.Expect("admin archive port "+first.url, 0)
	second.lost.Store(true)
	e.call()
}

func TestARestoreReadsThePresentBucketThoughItsFileNamesAFormerOne(t *testing.T) {
	first, second := newSwitchedBucket(t), newSwitchedBucket(t)
	e := newEstateIn(t, first.url)
	e.Expect("admin archive port "+second.url, 0)
	e.awaitWholeArchive()
	for _, m := range e.machines {
		e.writeSettings(m.Layout, fmt.Sprintf("archive = '%s'\noff_site = true\n", first.url))
	}
	first.lost.Store(true)
	e.comeBack()
	e.call()
	e.Expect("calls port/echo", 0, e.keys...)
}

func TestAMoveTakesAsManyAdminsAsAnyChange(t *testing.T) {
	first, second := newSwitchedBucket(t), newSwitchedBucket(t)
	e := newEstateIn(t, first.url)
	as := map[string]string{}
	for name, role := range map[string]string{"ana": "admin", "ben": "admin", "eve": "reader"} {
		keys := t.TempDir()
		var made struct{ Key string }
		e.Decode(e.OK("admin", "key", "new", "port", "--keys", keys, "--json"), &made)
		e.OK("admin", "key", "add", "port", name, made.Key, "--role", role)
		as[name] = " --keys " + keys
	}
	e.OK("admin", "key", "require", "port", "2")
	move := "admin archive port " + second.url
	e.Expect(move+as["eve"], 1, "only an admin")
	for range 2 {
		e.Expect(move, 1, "nothing has moved yet", "other admins")
	}
	e.Expect(move+"/elsewhere"+as["ben"], 1, "nothing has moved yet")
	if requests := second.requests.Load(); requests > 0 {
		t.Errorf("the new bucket has had %d requests on one admin's word", requests)
	}
	e.Expect(move+as["ana"], 0, "now sign through")
	first.lost.Store(true)
	e.call()
}

// startOffLoopback gives port's only node another consensus address, which nobody has cause to dial.
func startOffLoopback(t *testing.T, rules uint32) *testnet.Operator {
	t.Parallel()
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	o.Expect("init --ledgers port,bank --engine comet --validators 1 --block-ms 50 --relays 1", 0)
	network := o.Network()
	port := network.Ledger("port")
	port.Rules, port.Nodes[0].ConsensusAddress = rules, "port.invalid:7001"
	o.Flags = func(p netfile.Process) []string {
		if p.Name != "port.node0" {
			return nil
		}
		return []string{"--consensus-listen", "127.0.0.1:0"}
	}
	o.Must(network.Write(o.Layout.File))
	o.Start()
	return o
}

func TestALedgerOffLoopbackIsUpgradedOnlyOnceItHasABucket(t *testing.T) {
	o, bucket := startOffLoopback(t, 7), newSwitchedBucket(t)
	o.Eventually("call port/echo bank/echo --key before", "executed")
	o.Expect("admin upgrade port", 1, "nothing was sent", "ferry admin archive port")
	o.Expect("admin archive port "+t.TempDir(), 2, "give a bucket")
	o.Expect("admin archive port "+bucket.url, 0)
	o.Succeeds("admin upgrade port", "rules 8")
	o.Eventually("call port/echo bank/echo --key after", "executed", "index 2")
}

func TestANewLedgerOffLoopbackMakesNoBlockWithoutABucket(t *testing.T) {
	o := startOffLoopback(t, 8)
	o.Eventually("doctor", "needs off-site blocks in a bucket")
	if said, _, code := o.Try("call", "port/echo", "bank/echo", "--detach", "--wait", "2s"); code == 0 {
		t.Errorf("a call was confirmed: %s", said)
	}
}

func TestALedgerWithNoBucketDoesNotLeaveLoopback(t *testing.T) {
	e := newEstate(t)
	e.Expect("admin node add port port.node9 "+ports.Reserve(t)+" --consensus port.invalid:7001", 1,
		"ferry admin archive port")
	e.call()
}
