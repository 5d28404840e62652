package headroom

import (
	"runtime"
	"runtime/metrics"
	"testing"
)

func TestHeadroomFollowsTheHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	Limit()
	collectUntil := func(want uint64) {
		for percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}; ; runtime.GC() {
			if metrics.Read(percent); percent[0].Value.Uint64() == want {
				return
			}
		}
	}
	large := make([]byte, 6*usualBytes)
	collectUntil(minPercent)
	runtime.KeepAlive(large)
	collectUntil(maxPercent)
}
