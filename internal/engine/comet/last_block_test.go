package comet_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/watermark"
)

func TestABareClaimHaltsNoRestoredLedger(t *testing.T) {
	c := tracedCluster(t, whenIdle)
	c.settle()
	c.stop(c.all()...)
	c.restore(0, 1, 2)
	c.wipe(3)
	faulty, err := watermark.Open(vfs.Default, c.watermark(3), true)
	c.check(err)
	c.check(errors.Join(faulty.Advance(watermark.Mark{Height: 1_000_000}), faulty.Close()))
	c.start(3)
	c.start(0, 1, 2)
	c.audit(0, c.save(0))
}
