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
	"time"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/ops/directory"
)

func TestASpareCountsForNothingInAMove(t *testing.T) {
	first, second := newSwitchedBucket(t), newSwitchedBucket(t)
	e := newEstateIn(t, first.url)
	e.addNode()
	e.awaitHealth()
	for _, m := range e.machines[2:] {
		m.Stop(m.node)
	}
	e.Expect("admin archive port "+second.url, 1, "nothing has moved")

	t.Log("a third validator is enough, though it has to start without its bucket")
	first.lost.Store(true)
	e.machines[2].Start()
	e.Eventually("admin archive port "+second.url, "now sign through")
	e.call()
}

func TestAMoveToTheSameBucketFailsOnceThatIsEmptied(t *testing.T) {
	dir := t.TempDir()
	bucket := frontedBucketIn(t, dir, func(*http.Request) {})
	e := newEstateIn(t, bucket)
	e.Expect("admin archive port "+bucket, 0)
	for _, m := range e.machines {
		m.Stop(m.node)
	}
	e.empty(dir)
	for _, m := range e.machines {
		m.Start()
	}
	e.Eventually("doctor", "lost this validator's gate")
	e.Expect("admin archive port "+bucket, 1, "nothing has moved", "a new place")
	e.Expect("admin archive port "+bucket+"/anew", 0)
	e.call()
}

// empty deletes the objects of a bucket's directory.
func (e *estate) empty(dir string) {
	e.Must(filepath.WalkDir(dir, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Remove(path)
	}))
}

// The release before refuses to start unless that file has just the network's name.
func TestAMovedNodeKeepsTheReleaseBeforeFromStarting(t *testing.T) {
	first, second := newSwitchedBucket(t), newSwitchedBucket(t)
	e := newEstateIn(t, first.url)
	m := e.machines[0]
	path := filepath.Join(m.Layout.NodeState(m.node), "network")
	expect := func(marked bool) {
		t.Helper()
		if name, err := os.ReadFile(path); err != nil || (string(name) != e.Network().Name) != marked ||
			strings.Contains(string(name), "0.8.0") != marked {
			t.Fatalf("the node has noted %q (%v)", name, err)
		}
	}
	expect(false)
	e.Expect("admin archive port "+second.url, 0)
	expect(true)

	t.Log("a kit has the note of the bucket, and not that file")
	m.Stop(m.node)
	e.Must(os.Remove(path))
	m.Start()
	e.call()
	expect(true)
}

func (e *estate) moveTo(bucket string) {
	e.Expect("admin archive port "+bucket, 0)
	e.awaitWholeArchive()
}

func (e *estate) restoreFrom(bucket string, flags ...string) {
	for _, m := range e.machines {
		e.writeSettings(m.Layout, fmt.Sprintf("archive = '%s'\noff_site = true\n", bucket))
	}
	e.restore(flags...)
	e.call()
	e.Expect("calls port/echo", 0, e.keys...)
}

func TestARestoreGoesOnFromACopyInABucketThatWasOnceLeft(t *testing.T) {
	former, present := t.TempDir(), t.TempDir()
	first := frontedBucketIn(t, former, func(*http.Request) {})
	e := newEstateIn(t, first)
	e.moveTo(frontedBucketIn(t, present, func(*http.Request) {}))
	e.loseSite()
	e.Must(errors.Join(os.RemoveAll(former), os.CopyFS(former, os.DirFS(present))))
	e.empty(present)
	e.restoreFrom(first, "--old-validators-gone")
}

func TestARestoreFromAnOldKitFollowsTheLedgerBackToItsFirstBucket(t *testing.T) {
	first, second := newSwitchedBucket(t), newSwitchedBucket(t)
	e := newEstateIn(t, first.url)
	e.moveTo(second.url)
	kits := map[string][]byte{}
	for _, m := range e.machines {
		path := filepath.Join(m.Layout.NodeState(m.node), "archive.json")
		note, err := os.ReadFile(path)
		e.Must(err)
		kits[path] = note
	}
	e.moveTo(first.url)
	e.loseSite()
	for path, note := range kits {
		e.Must(os.WriteFile(path, note, 0o600))
	}
	e.restoreFrom(first.url)
}

func TestARestorePassesOverAFormerBucketThatStillAnswers(t *testing.T) {
	first, second := newSwitchedBucket(t), newSwitchedBucket(t)
	e := newEstateIn(t, first.url)
	e.moveTo(second.url)
	e.loseSite()
	e.restoreFrom(first.url)
}

func TestANodeWithNoStoreFollowsAMoveThatGivesItOne(t *testing.T) {
	var stores []string
	for i := range 4 {
		stores = append(stores, fmt.Sprintf("port.node%d=%s", i, newSwitchedBucket(t).url))
	}
	e := newEstateIn(t, strings.Join(stores, ","))
	m := e.machines[3]
	m.Stop(m.node)
	path := filepath.Join(m.Layout.NodeState(m.node), "archive.json")
	note, err := os.ReadFile(path)
	e.Must(errors.Join(err, os.WriteFile(path, []byte(strings.ReplaceAll(string(note), ","+stores[3], "")), 0o600)))
	stores[3] = m.node + "=" + newSwitchedBucket(t).url
	e.Expect("admin archive port "+strings.Join(stores, ","), 0)
	m.Start()
	e.machines[0].Stop(e.machines[0].node)
	e.call()
}

func TestANodeThatIsBackDuringAMoveFollowsIt(t *testing.T) {
	var probed, isBack atomic.Bool
	first := newSwitchedBucket(t)
	second := frontedBucket(t, func(r *http.Request) {
		for probed.Store(true); !isBack.Load() && r.Context().Err() == nil; {
			time.Sleep(10 * time.Millisecond)
		}
	})
	e := newEstateIn(t, first.url)
	late := e.machines[3]
	late.Stop(late.node)
	move := e.Command(t.Context(), "admin", "archive", "port", second)
	e.Must(move.Start())
	e.until("the others probe the bucket", probed.Load)
	late.Start()
	e.awaitHealth()
	isBack.Store(true)
	if move.Wait() != nil {
		e.Eventually("admin archive port "+second, "now sign through") // A probe has run out of time.
	}
	e.until("the node has moved", func() bool {
		note, _ := os.ReadFile(filepath.Join(late.Layout.ProcessKeys(late.node), "archive.json"))
		return strings.Contains(string(note), second)
	})
	e.call()
}

// Two commands that overlap give the same edition.
func TestANodeTakesOneMoveOfEachEdition(t *testing.T) {
	first, second, third := newSwitchedBucket(t), newSwitchedBucket(t), newSwitchedBucket(t)
	e := newEstateIn(t, first.url)
	e.Expect("admin archive port "+second.url, 0)
	e.call()
	key, err := identity.LoadKey(e.Layout.AdminKey("port"))
	e.Must(err)
	e.until("a node answers the second order", func() bool {
		link, err := directory.Dial(e.Network().Ledger("port").Nodes[0], key)
		e.Must(err)
		defer link.Close()
		order := &memberv1.MoveArchiveRequest{Place: third.url}
		trial, err := link.MoveArchive(t.Context(), order)
		if order.Edition = trial.GetEdition(); err == nil {
			if _, err = link.MoveArchive(t.Context(), order); err == nil {
				t.Fatal("it has taken both")
			}
		}
		return strings.Contains(err.Error(), "another move")
	})
}
