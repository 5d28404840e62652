package comet

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
)

func TestABlockIsStoredBesideTheDriverAndOnlyAfterItsWatermark(t *testing.T) {
	for cause, want := range map[error]uint64{nil: 1, syscall.EIO: 0} {
		b := &blocks{Store: must(store.Open("ledger", store.Options{FS: vfs.NewMem()}))}
		record, marked := &ledgerv1.Block{Height: 1}, make(chan error)
		b.Begin().Seal()
		b.owe(record)
		b.begin(func() error { return <-marked })
		if b.Height() != 0 || b.Signed() != 1 {
			t.Errorf("meanwhile it has stored block %d, and signed block %d", b.Height(), b.Signed())
		}
		marked <- cause
		if err := b.attest(record); !errors.Is(err, cause) || b.Height() != want || b.Attested() != want {
			t.Errorf("after %v it has blocks %d and %d, and %v", cause, b.Height(), b.Attested(), err)
		}
		must(0, b.Close())
	}
}
