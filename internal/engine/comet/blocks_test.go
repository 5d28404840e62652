package comet

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/wire/route"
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

func TestOnlyABlockThatTheNodeWillNeverSignIsStoredWhileItsWatermarkIsSynced(t *testing.T) {
	files, block := vfs.NewMem(), newUnattested(&ledgerv1.Block{Height: 1}, route.TrustRoot{})
	b := &blocks{Store: must(store.Open("ledger", store.Options{FS: files}))}
	c := &chain{cfg: &Config{listed: live.Of(make([]Node, 4))}}
	c.disk = &disk{store: b, watermark: must(watermark.Open(files, "watermark", true))}
	b.Begin().Seal()
	b.owe(block.record)
	block.attestation = []byte("by the others")
	must(0, c.mark(block))
	b.begin(func() error {
		for deadline := time.Now().Add(10 * time.Second); b.Height() == 0 && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		return syscall.EIO
	})
	if err := b.await(); !errors.Is(err, syscall.EIO) || b.Height() != 1 {
		t.Errorf("it has block %d, and %v", b.Height(), err)
	}

	block = newUnattested(&ledgerv1.Block{Height: 2}, route.TrustRoot{})
	b.owe(block.record)
	if must(0, c.mark(block)); b.unsigned {
		t.Error("a block that is yet to be attested does not wait for its watermark")
	}
	must(0, errors.Join(c.disk.watermark.Close(), b.Close()))
}
