package offsite

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
)

// spreadLedger has a store for each of four validators.
type spreadLedger struct {
	*history
	dirs []string
	open func(own string, stores []string) *archive.Archive
	all  []*validator
}

func newSpreadLedger(t *testing.T) *spreadLedger {
	l, node := &spreadLedger{history: newHistory(t)}, identity.NewKey()
	l.dirs = []string{t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()}
	l.open = func(own string, stores []string) *archive.Archive {
		a, err := archive.Open(archive.Config{
			Dir: own, Stores: stores, Network: "test", Ledger: "port", Key: node,
			Nodes: []identity.PublicKey{identity.Public(node)},
		})
		l.must(err)
		return a
	}
	for seat, dir := range l.dirs {
		l.all = append(l.all, l.validator(seat).restart(*l.in(l.open(dir, l.dirs))))
	}
	return l
}

// recoverFrom has the history read some stores, as a command does.
func (l *spreadLedger) recoverFrom(stores []string) { l.Site = l.in(l.open(stores[0], stores).Whole()) }

func (l *spreadLedger) checkpointBy(validators ...*validator) {
	var writing sync.WaitGroup
	for _, v := range validators {
		v.schedule.blocks, v.schedule.weight = 1, leastWeight
		due := attempt{v.seat, l.last, l.export(), v.Readers()}
		writing.Go(func() { v.attempt(l.Context(), due) })
	}
	writing.Wait()
}

func TestAStopReachesEveryStoreAndARecoveryPassesOverNone(t *testing.T) {
	l := newSpreadLedger(t)
	for _, v := range l.all {
		l.must(errors.Join(v.sign(1, 0), v.CheckCurrent(t.Context())))
	}
	l.must(os.Rename(l.dirs[0], l.dirs[0]+".away"))
	if l.all[0].sign(2, 0) == nil || l.all[1].sign(2, 0) != nil || l.all[1].CheckStart(t.Context(), 2) != nil {
		t.Error("a lost store is not one lost validator")
	}
	l.recoverFrom(l.dirs)
	_, errStop := l.Stop(t.Context(), l.generation, identity.NewKey(), "a test")
	if _, errList := l.List(t.Context(), "g", false); errStop == nil || errList == nil {
		t.Errorf("a recovery has passed over a silent store: %v, %v", errStop, errList)
	}
	if l.recoverFrom(l.dirs[2:]); l.stop().Covers(l.root) {
		t.Error("two stores of four are taken for enough")
	}
	if l.recoverFrom(l.dirs[1:]); !l.stop().Covers(l.root) {
		t.Error("three stores of four are not enough")
	}
	for _, v := range l.all[1:] {
		l.want("a block after the stop", v.sign(3, 0), ErrStopped)
	}
}

func TestEachValidatorPrunesItsOwnStoreAndAnyOneMayBeLost(t *testing.T) {
	l := newSpreadLedger(t)
	count := func(dir, pattern string) int {
		found, err := filepath.Glob(filepath.Join(dir, "*/g*", pattern))
		l.must(err)
		return len(found)
	}
	for height := 1; height <= 8; height++ {
		note := catchup.Note(l.root, l.last)
		l.add(fmt.Sprint(height), 0)
		record := catchup.Alias(l.last)
		record.Attestation = note
		logged, err := l.blocks.Changes(l.last.Height, 1, 1)
		l.must(err)
		for _, v := range l.all[1:] {
			l.must(v.put(t.Context(), v.seat, Block{Record: record, Writes: [][]byte{logged[0].Writes}, Fenced: true}))
		}
		switch height {
		case 2, 3:
			l.checkpointBy(l.all[1:]...)
		case 4, 5, 6, 7: // These would not outlast the loss of a store, so they replace nothing.
			l.checkpointBy(l.all[1:3]...)
		case 8:
			l.checkpointBy(l.all[3])
		}
	}
	for _, dir := range l.dirs[1:] {
		if copies := count(dir, "b*/h*"); copies != 7 {
			t.Errorf("a store has %d copies, want those from the earlier checkpoint on", copies)
		}
	}
	for lost := range l.dirs {
		l.recoverFrom(slices.Delete(slices.Clone(l.dirs), lost, lost+1))
		l.wantRebuilt(nil, []uint64{7, 3, 3, 7}[lost], "8")
	}
	chunks, err := filepath.Glob(filepath.Join(l.dirs[1], "*/g*/s*/p*"))
	for _, path := range chunks {
		l.must(errors.Join(err, os.WriteFile(path, []byte("damaged"), 0o600)))
	}
	l.recoverFrom(l.dirs[:3])
	l.wantRebuilt(nil, 7, "8")
}
