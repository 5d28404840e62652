package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store/disktest"
)

func refill(t *testing.T, s *Store, from, to uint64) {
	t.Helper()
	_, err := s.Cover(to)
	must(t, err)
	var records []*ledgerv1.Block
	for height := from; height <= to; height++ {
		records = append(records, recordAt(height, "signed"))
	}
	must(t, s.Refill(records))
}

func TestPowerCutAtEveryWriteOfRefilling(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	disk := vfs.NewCrashableMem()
	s := mustOpen(t, "data", shortRuns(disk))
	fill(t, s, 50)
	must(t, s.Forget(40))
	forgotten := s.First() - 1
	must(t, s.Close())

	var cuts []*vfs.MemFS
	s = mustOpen(t, "data", shortRuns(disktest.Before(disk, func(string) error {
		cuts = append(cuts, disktest.PowerCut(disk, random))
		return nil
	})))
	refill(t, s, 20, 30)
	refill(t, s, 1, 12)
	if first, second := s.Lacking(1), s.Lacking(20); first != 13 || second != 31 {
		t.Errorf("it lacks the blocks %d and %d", first, second)
	}
	refill(t, s, 1, forgotten)
	checkScriptedAfter(t, s, 50, 0)
	must(t, s.Close())

	for _, cut := range cuts {
		s := mustOpen(t, "data", shortRuns(cut))
		checkScriptedAfter(t, s, 50, forgotten)
		refill(t, s, 1, forgotten)
		checkScriptedAfter(t, s, 50, 0)
		must(t, s.Close())
	}
}

// cramped is a disk that has only twice the reserve free.
type cramped struct{ vfs.FS }

func (cramped) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 2 * minReserveBytes}, nil
}

func TestOldBlocksTakeNoRoomThatTheLedgerNeeds(t *testing.T) {
	s := mustOpen(t, "data", shortRuns(cramped{vfs.NewMem()}))
	defer s.Close()
	fill(t, s, 50)
	must(t, s.Forget(40))
	if err := s.Refill([]*ledgerv1.Block{recordAt(1, "signed")}); !errors.Is(err, ErrNoRoom) {
		t.Errorf("got %v", err)
	}
	fill(t, s, 51)
}

func TestAHoleReadsAsDamageAndItsFileOutlastsForget(t *testing.T) {
	disk := vfs.NewMem()
	s := mustOpen(t, "data", shortRuns(disk))
	fill(t, s, 50)
	must(t, s.Forget(40))
	must(t, s.Refill([]*ledgerv1.Block{recordAt(1, "signed"), {Height: 2}}))
	must(t, s.Close())

	s = mustOpen(t, "data", shortRuns(disk))
	defer s.Close()
	refill(t, s, 3, s.Height())
	checkScriptedAfter(t, s, 50, 2)
	if block, err := s.Block(2); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the hole is %v: %v", block, err)
	}
	must(t, s.Forget(40))
	if _, err := disk.Stat("data/" + damagedPrefix + historyName); err != nil {
		t.Errorf("%v:\n%s", err, disk)
	}
}
