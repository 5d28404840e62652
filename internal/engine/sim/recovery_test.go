package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store/disktest"
	"tidewater.example/ferry/internal/wire/event"
)

// R11: wherever the power fails, the ledger starts again, and every block that may have been signed
// is both still there and covered by the watermark.
func TestPowerCutNeverLeadsToASecondBlockAtAHeight(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	type cut struct {
		disk   *vfs.MemFS
		signed uint64
	}
	var cuts []cut
	var signed atomic.Uint64
	disk := vfs.NewCrashableMem()
	f := newFixture(t)
	cutting := disktest.Before(disk, func(string) error {
		for range 3 {
			cuts = append(cuts, cut{disktest.PowerCut(disk, random), signed.Load()})
		}
		return nil
	})
	f.inMemory(errorfs.Wrap(cutting, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// The history is written straight after each signing.
		if filepath.Base(op.Path) == "history" && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			signed.Add(1)
		}
		return nil
	})))
	c := f.mustOpen()
	genesis, err := c.store.Block(1)
	must(t, err)
	records := []*ledgerv1.Block{genesis}
	for i := range 6 {
		if f.offer(c, f.gateway, send(fmt.Sprint(i))); i == 3 {
			f.offer(c, f.admin, rotate(f.addValidators(4, 4)))
		}
		records = append(records, advance(t, c))
	}
	must(t, c.close())
	if signed.Load() != uint64(len(records)) {
		t.Fatalf("saw %d of %d signings", signed.Load(), len(records))
	}

	for i, cut := range cuts {
		f.inMemory(cut.disk)
		signer, err := openSigner(&f.Config, true)
		must(t, err)
		if marked := signer.watermark.Mark().Height; marked < cut.signed {
			t.Fatalf("cut %d: block %d was signed with the watermark at %d", i, cut.signed, marked)
		}
		must(t, signer.watermark.Close())

		c := f.mustOpen()
		for _, want := range records[:cut.signed] {
			if got, err := c.store.Block(want.GetHeight()); err != nil || !proto.Equal(got, want) {
				t.Fatalf("cut %d: block %d came back as %v, %v", i, want.GetHeight(), got, err)
			}
		}
		advance(t, c)
		must(t, c.close())
	}
}

func TestDataThatLacksASignedBlockIsRefused(t *testing.T) {
	grow := func(f *fixture, prefix string, blocks int) {
		c := f.mustOpen()
		for _, op := range sends(prefix, blocks) {
			f.offer(c, f.gateway, op)
			advance(f.t, c)
		}
		must(f.t, c.close())
	}
	backup := func(t *testing.T, dir string) string {
		copied := filepath.Join(t.TempDir(), "copy")
		must(t, os.CopyFS(copied, os.DirFS(dir)))
		return copied
	}
	for want, spoil := range map[string]func(f *fixture){
		"is empty": func(f *fixture) { must(f.t, os.RemoveAll(f.DataDir)) },
		"is old: it ends at block 4, but the watermark shows that its validators signed block 5": func(f *fixture) {
			old := backup(f.t, f.DataDir)
			grow(f, "later", 1)
			f.DataDir = old
		},
		"holds another block 5": func(f *fixture) {
			twin := &fixture{t: f.t, Config: f.Config, gateway: f.gateway, sequence: f.sequence}
			twin.DataDir, twin.Watermark = backup(f.t, f.DataDir),
				filepath.Join(backup(f.t, filepath.Dir(f.Watermark)), "watermark")
			grow(twin, "fork", 3)
			grow(f, "later", 1)
			f.DataDir = twin.DataDir
		},
		"watermark is missing":      func(f *fixture) { must(f.t, os.Remove(f.Watermark)) },
		"keys of 2 of the 4 valida": func(f *fixture) { f.validators = f.validators[:2] },
	} {
		t.Run(want[:8], func(t *testing.T) {
			f := newFixture(t)
			grow(f, "key", 3)
			spoil(f)
			for range 2 {
				if err := f.serve().wait(); err == nil || !strings.Contains(err.Error(), want) {
					t.Fatalf("got %v", err)
				}
			}
		})
	}
}

func TestFullDiskStopsTheLedgerAndItResumes(t *testing.T) {
	for room := 150; room < 157; room++ { // each write of one block in turn
		f, disk := newFixture(t), vfs.NewMem()
		f.Finality = 0
		f.inMemory(disk)
		s := f.serve()
		saved, _, err := s.Transact(t.Context(), send("key"))
		must(t, err)
		must(t, s.stop())

		f.inMemory(disktest.FullAfter(disk, room))
		if err := f.serve().wait(); !errors.Is(err, syscall.ENOSPC) ||
			!strings.Contains(err.Error(), "ledger port stopped") {
			t.Fatalf("room for %d writes: %v", room, err)
		}

		f.inMemory(disk)
		s = f.serve()
		height, results, err := s.Transact(t.Context(), send("key"))
		must(t, err)
		if results[0].Code != event.Known || results[0].SavedHeight != saved { // R7
			t.Fatalf("the call of block %d is now %+v", saved, results[0])
		}
		s.follow(t, 1, func(record *ledgerv1.Block) bool {
			if !attests(f.Genesis.Root, record) {
				t.Errorf("block %d is not attested", record.GetHeight())
			}
			return record.GetHeight() == height
		})
		must(t, s.stop())
	}
}
