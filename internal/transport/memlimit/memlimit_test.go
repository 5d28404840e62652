package memlimit

import (
	"runtime"
	"sync/atomic"
	"testing"
)

func TestWhatIsKeptIsNotSpareUntilItIsLetGo(t *testing.T) {
	given = 64 << 20
	Keep()
	var sheds atomic.Int64
	defer WhenShort(func() { sheds.Add(1) })()
	collectUntil := func(holds func() bool) {
		for !holds() {
			runtime.GC()
		}
	}
	if runtime.GC(); Spare() == 0 || sheds.Load() > 0 || isOver() {
		t.Fatalf("an empty process has %d bytes spare, and has shed %d times", Spare(), sheds.Load())
	}
	load := make([]byte, given)
	if collectUntil(func() bool { return sheds.Load() > 0 }); Spare() > 0 || !isOver() {
		t.Errorf("a full process has %d bytes spare, or takes input at full speed", Spare())
	}
	runtime.KeepAlive(load)
	collectUntil(func() bool { return Spare() > given/4 })
}
