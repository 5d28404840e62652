package comet

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/storage/store/disktest"
)

func (r *recent) keep(c *content) error {
	r.list(c)
	return r.syncEarly()
}

type runningRecent struct {
	*recent
	stop func()
}

func recentOn(t *testing.T, disk vfs.FS, rules uint32) runningRecent {
	r, blocks := must(openRecent(disk, "consensus")), must(store.Open("ledger", store.Options{FS: disk}))
	must(0, r.attach(blocks))
	r.follow(rules)
	stop := sync.OnceFunc(func() { must(0, errors.Join(r.close(), blocks.Close())) })
	t.Cleanup(stop)
	return runningRecent{r, stop}
}

func (r runningRecent) storeNext() {
	r.store.Begin().Seal()
	must(0, r.store.Commit(&ledgerv1.Block{Height: r.store.Height() + 1}))
}

func underEachRules(t *testing.T, test func(t *testing.T, rules uint32)) {
	for _, rules := range []uint32{journalRules - 1, journalRules} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) { test(t, rules) })
	}
}

func numberedContent(height int64) *content {
	return contentOf(height, bytes.Repeat([]byte{byte(height)}, 5000))
}

func (r runningRecent) has(height int64) bool {
	want := numberedContent(height)
	got := r.content(height, want.id)
	return got != nil && slices.EqualFunc(got.bodies, want.bodies, bytes.Equal)
}

func TestR11PowerCutAtEveryWriteOfRecentBlocksThroughAnUpgrade(t *testing.T) {
	const upgradeAt, last = 6, 10
	type cut struct {
		disk            *vfs.MemFS
		locked, decided int64
	}
	var cuts []cut
	var done cut
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	r := recentOn(t, disktest.Before(disk, func(string) error {
		for range 3 {
			cuts = append(cuts, cut{disktest.PowerCut(disk, random), done.locked, done.decided})
		}
		return nil
	}), journalRules-1)
	lock := func(height int64) []byte { return fmt.Appendf(nil, "the lock of block %02d", height) }
	must(0, r.ReplaceLog(1, nil))
	for height := int64(1); height <= last; height++ {
		if height == upgradeAt {
			if format := must(files.Read(disk, "ledger/format")); !bytes.HasPrefix(format, []byte("ferry store 3 ")) {
				t.Errorf("before the upgrade, the last release cannot open %s", format)
			}
			r.follow(journalRules)
		}
		r.list(numberedContent(height))
		must(0, errors.Join(r.ExtendLog(height, 0, lock(height)[:5]),
			r.ExtendLog(height, 5, lock(height)[5:])))
		done.locked = height
		must(0, r.decide(decisionOf(numberedContent(height).manifest)))
		done.decided = height
		r.storeNext()
	}
	r.stop()
	if left := must(disk.List("consensus")); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
	for _, c := range cuts {
		r := recentOn(t, c.disk, journalRules-1)
		if c.decided > 0 && (r.reach(r.store.Height()) < uint64(c.decided) || !r.has(c.decided)) {
			t.Fatalf("block %d was decided, and cannot be run", c.decided)
		}
		locked := bytes.Equal(must(r.ReadLog(c.decided+1)), lock(c.decided+1))
		if c.locked > c.decided && !locked || locked && !r.has(c.decided+1) {
			t.Fatalf("block %d lacks its lock, or its transactions", c.decided+1)
		}
		r.stop()
	}
}

func TestAUsualBlockTakesOneSyncBeforeItsPrecommitAndOneBeforeItsSignature(t *testing.T) {
	syncs := 0
	r := recentOn(t, disktest.NewWriteback(func(string) bool { syncs++; return false }), journalRules)
	must(0, r.keep(numberedContent(1)))
	syncs = 0
	must(0, r.ReplaceLog(2, nil))
	early := r.list(numberedContent(2))
	must(0, errors.Join(r.ExtendLog(2, 0, []byte("lock")), r.decide(decisionOf(numberedContent(2).manifest))))
	if syncs != 2 || early {
		t.Errorf("it took %d, and wanted another: %v", syncs, early)
	}
}

func TestALockOfAnotherGenerationIsNotReplayed(t *testing.T) {
	r := recentOn(t, vfs.NewMem(), journalRules)
	must(0, r.ReplaceLog(1, []byte("lock")))
	r.settings = hash{1}
	if log := must(r.ReadLog(1)); len(log) > 0 {
		t.Errorf("the log is %q", log)
	}
}

func TestAPeerIsGivenEarlierTransactionsFromTheJournal(t *testing.T) {
	const last = recentHeights + 4
	r := recentOn(t, vfs.NewMem(), journalRules)
	for height := int64(1); height <= last; height++ {
		must(0, errors.Join(r.keep(numberedContent(height)), r.decide(decisionOf(numberedContent(height).manifest))))
		r.storeNext()
	}
	if oldest := r.oldest(last); oldest != 5 {
		t.Errorf("it offers the blocks from %d", oldest)
	}
	for height := int64(5); height < last; height++ {
		if inMemory := len(r.heights[height].contents); inMemory > 0 || !r.has(height) {
			t.Errorf("block %d has %d contents in memory, and can be read: %v", height, inMemory, r.has(height))
		}
	}
}

func TestADecisionThatAStartFindsAfterAFailedSyncIsOnTheDisk(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules uint32) {
		failing := false
		disk := disktest.NewWriteback(func(string) bool { return failing })
		r, block := recentOn(t, disk, rules), contentOf(1, []byte("call"))
		kept := r.keep(block)
		failing = true
		if kept != nil || r.decide(decisionOf(block.manifest)) == nil {
			t.Fatal("the wrong write failed: ", kept)
		}
		failing = false
		for _, when := range []string{"a restart", "a remount"} {
			if r.stop(); when == "a remount" && disk.Remount() != nil {
				t.Fatal("cannot prepare ", when)
			}
			if r = recentOn(t, disk, rules); r.reach(0) != 1 {
				t.Fatalf("after %s the block is gone", when)
			}
		}
	})
}
