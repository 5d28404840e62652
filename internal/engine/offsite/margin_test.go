package offsite

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// moveTo restarts the validators with some stores, one for each.
func (l *shardedLedger) moveTo(dirs []string) {
	l.dirs = dirs
	for seat, v := range l.all {
		v.restart(*l.in(l.open(dirs[seat], dirs)))
	}
}

// attemptBy has some validators write a checkpoint of the last block, if they find one due.
func (l *shardedLedger) attemptBy(validators ...*validator) {
	var writing sync.WaitGroup
	for _, v := range validators {
		due := attempt{v.seat, l.last, l.export(), v.Readers()}
		writing.Go(func() { v.attempt(l.Context(), due) })
	}
	writing.Wait()
}

// rest lets the validators of an idle ledger look at the archive, and makes the blocks that they ask for.
func (l *shardedLedger) rest(value string) (blocks int) {
	for asked := true; asked; {
		asked = false
		for _, v := range l.all {
			v.Seated(v.seat)
			v.config.WantBlock, v.schedule.seen.at = func() { asked = true }, time.Time{}
			v.mend(l.Context())
		}
		if asked {
			if blocks++; blocks > promptAsks {
				l.Fatal("the validators go on asking for blocks")
			}
			l.addBy(value, l.all...)
			l.attemptBy(l.all...)
		}
	}
	return blocks
}

func (l *shardedLedger) wantRestoredWithout(lost []int, value string) {
	l.Helper()
	l.recoverFrom(slices.DeleteFunc(slices.Clone(l.dirs), func(dir string) bool {
		return slices.Contains(lost, slices.Index(l.dirs, dir))
	}))
	done, err := l.rebuild(l.read(l.root))
	if err != nil || done.Doubt != nil || done.Height != l.last.GetHeight() {
		l.Fatalf("without the stores %v, it has rebuilt %+v: %v", lost, done, err)
	}
	l.wantRebuilt(nil, done.Checkpoint, value)
}

func TestAnIdleLedgerWinsBackItsMarginOnceStoresAreReplaced(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	for _, seats := range []int{4, 7} {
		l, faulty := newShardedLedger(t, seats, true), quorum.Faulty(seats)
		l.addBy("second", l.all...)
		l.attemptBy(l.all...)
		for round := range 2 {
			// The first seats of the order are the only signers, and the very first of those get new stores.
			order, value, dirs := random.Perm(seats), l.large(1+round), slices.Clone(l.dirs)
			var signers []*validator
			for _, seat := range order[:quorum.Threshold(seats)] {
				signers = append(signers, l.all[seat])
			}
			if l.addBy(value, signers...); l.rest(value) > 0 {
				t.Fatal("a quorum's shards are taken for too few")
			}
			for _, seat := range order[:faulty] {
				dirs[seat] = t.TempDir()
			}
			l.moveTo(dirs)
			mover, trouble := l.all[order[0]], ""
			mover.config.Trouble = func(reason string) { trouble = reason }
			if mover.mend(t.Context()); mover.HasArrived() || trouble == "" {
				t.Errorf("one more lost store would lose a block, and the trouble is %q", trouble)
			}
			if l.rest(value); !mover.HasArrived() || trouble != "" {
				t.Errorf("the move does not end, and the trouble is %q", trouble)
			}
			l.wantRestoredWithout(order[faulty:2*faulty], value)
		}
	}
}

func TestAStoreThatHasEveryValidatorsCopiesIsStillOneStore(t *testing.T) {
	l := newShardedLedger(t, 4, false)
	l.addBy("second", l.all...)
	l.checkpoint(4)
	l.moveTo([]string{l.dir, t.TempDir(), t.TempDir(), t.TempDir()})
	l.rest("second")
	l.wantRestoredWithout([]int{0}, "second")
}

func TestAnIdleLedgerThatMovesWritesACheckpointAndOneThatStaysNeedsNone(t *testing.T) {
	l := newShardedLedger(t, 4, false)
	l.addBy("second", l.all...)
	if l.moveTo(l.dirs); l.rest("second") > 0 || !l.all[0].HasArrived() {
		t.Error("an archive with every block is not enough")
	}
	if l.moveTo(slices.Repeat([]string{t.TempDir()}, 4)); l.all[0].HasArrived() {
		t.Error("an empty archive is enough")
	}
	l.rest("second")
	l.wantRestoredWithout(nil, "second")
}

func TestAFormerValidatorDoesNotMissTheCheckpointsOfItsOwnSet(t *testing.T) {
	l := newShardedLedger(t, 4, false)
	l.checkpoint(4)
	spare, trouble := l.all[0], ""
	seen, err := spare.look(t.Context(), l.root, 1)
	if err != nil || !seen.whole {
		t.Fatalf("the validator has seen no checkpoint: %v", err)
	}
	spare.schedule.learn(seen, 0)
	pruned, _ := filepath.Glob(filepath.Join(l.dir, "*", "*", "c*"))
	l.keys, l.root = newSeats(4)
	l.addBy("second")
	l.checkpoint(4)
	l.remove(pruned)

	spare.Fence(Seat{Root: l.root})
	spare.config.Trouble, spare.schedule.seen.at = func(reason string) { trouble = reason }, time.Time{}
	if spare.mend(t.Context()); trouble != "" || !spare.schedule.last().whole {
		t.Errorf("its checkpoint is of block %d, and the trouble is %q", spare.schedule.last().height, trouble)
	}
}

func TestAHeadThatLacksAPieceIsNoCopy(t *testing.T) {
	for _, lacking := range []int{1, 2} {
		t.Run(fmt.Sprint(lacking), func(t *testing.T) {
			l := newShardedLedger(t, 4, false)
			l.checkpoint(2)
			l.addBy(l.large(3), l.all[:2]...)
			l.remove(l.files(l.all[1], "p", 2)[:lacking])
			for _, want := range []bool{false, true} {
				if seen, err := l.all[0].look(t.Context(), l.root, 2); err != nil || seen.whole != want {
					t.Errorf("it has seen %+v: %v", seen, err)
				}
				l.all[1].copyShard(l.lastBlock())
			}
		})
	}
}

func TestABlockBeforeACheckpointIsOwedItsRecordOnceItsShardsHaveNoMargin(t *testing.T) {
	l := newShardedLedger(t, 4, true)
	l.addBy(l.large(2), l.all[:3]...)
	large := l.last
	l.addBy("third", l.all...)
	l.remove(l.files(l.all[0], "p", 2))
	for _, v := range l.all[:3] {
		v.config.Archived = func() uint64 { return 0 }
		v.arrears.beginAt(3)
		l.must(v.putRecords(t.Context(), v.seat, 3))
	}
	l.recoverFrom([]string{l.dirs[0], l.dirs[2], l.dirs[3]})
	l.wantRecord(large)
}
