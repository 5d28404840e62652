package comet

import (
	"fmt"
	"testing"
	"time"
)

func TestANodeReportsWhatKeepsHoldingItUp(t *testing.T) {
	f := newFan(t)
	want := func(after, kinds string) {
		t.Helper()
		var got []string
		for _, report := range f.bottlenecks.reports() {
			got = append(got, report.Kind.String())
		}
		if fmt.Sprint(got) != kinds {
			t.Errorf("after %s it reports %v", after, got)
		}
	}
	f.bottlenecks.noteSync(time.Now(), time.Minute)
	f.bottlenecks.noteTurn(time.Now().Add(-slowFor), time.Minute)
	want("one slow sync, and a wait long ago", "[]")
	for range slowSyncs {
		f.bottlenecks.noteSync(time.Now(), slowSync)
	}
	want("many", "[TROUBLE_SLOW_DISK]")
	f.bottlenecks.noteSync(time.Now(), 0)
	f.flood(2)
	f.waiting.queues[""].txs[0].since = time.Now().Add(-slowTurn)
	f.drain(1, 2)
	want("a quick one, and a long wait for the links", "[TROUBLE_SLOW_LINKS]")
}
