package headroom

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestHeadroomFollowsTheHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	Limit()
	collectUntil := func(reached func(percent uint64) bool) {
		for percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}; ; runtime.GC() {
			if metrics.Read(percent); reached(percent[0].Value.Uint64()) {
				return
			}
		}
	}
	large := make([]byte, 6*mostBytes)
	collectUntil(func(percent uint64) bool { return percent <= largePercent })
	runtime.KeepAlive(large)
	collectUntil(func(percent uint64) bool { return percent == maxPercent })
}

func TestRoomFollowsTheRateOfGarbage(t *testing.T) {
	const mib = 1 << 20
	g, h := governor{at: time.Now()}, heap{live: 100 * mib, scanned: 10 * mib}
	for _, step := range []struct {
		name                 string
		seconds              int
		rate, live, from, to float64
	}{
		{"quiet", 60, 0.01, 100, 4, 4},
		{"a burst gets its room at once", 1, 300, 100, 128, 128},
		{"a gap between blocks keeps it", 3, 0, 100, 128, 128},
		{"a large heap", 5, 300, 2000, 400, 400},
		{"a small heap", 5, 300, 20, 40, 40},
		{"light work", 120, 2, 100, 39, 41},
		{"light work on a small heap, half of it payloads", 1, 2, 20, 25, 25},
		{"quiet with a large heap", 90, 0, 2000, 4, 4},
	} {
		var room float64
		for range step.seconds {
			h.live, h.allocated = step.live*mib, h.allocated+step.rate*mib
			room = g.observe(g.at.Add(time.Second), h) / mib
		}
		if room < step.from || room > step.to {
			t.Errorf("%s: %.1f MiB", step.name, room)
		}
	}
}

func TestALeanProcessHasRoomOnlyWhileGarbageComesFast(t *testing.T) {
	const mib = 1 << 20
	g, h := governor{lean: true, at: time.Now()}, heap{live: 6 * mib, scanned: 2 * mib}
	for _, step := range []struct{ rate, room float64 }{{1, 3}, {30, 30}, {1000, 128}, {1, 3}} {
		var room float64
		for range 100 {
			h.allocated += step.rate * mib
			room = g.observe(g.at.Add(time.Second), h) / mib
		}
		if room < step.room-1 || room > step.room+1 {
			t.Errorf("at %v MiB/s it has %.1f MiB", step.rate, room)
		}
	}
}

func TestDocumentsThatPassEarnLittleRoom(t *testing.T) {
	const mib = 1 << 20
	for passed, want := range map[float64]float64{0: mostBytes, mib: mostBytes, 100 * mib: bulkBytes} {
		g := governor{lean: true, at: time.Now()}
		h := heap{live: 30 * mib, scanned: 2 * mib, allocated: 400 * mib, passed: passed}
		if room := g.observe(g.at.Add(time.Second), h); room != want {
			t.Errorf("after %.0f bytes of documents, the room is %.0f", passed, room)
		}
	}
}
