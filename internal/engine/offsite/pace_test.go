package offsite

import (
	"strings"
	"testing"
	"time"
)

func TestAnArchiveIsSlowOnlyWhileMostCopiesAre(t *testing.T) {
	var told string
	pace := NewPace(500*time.Millisecond, func(reason string) { told = reason })
	for _, step := range []struct {
		copies int
		took   time.Duration
		slow   bool
	}{
		{3, time.Hour, false}, {pacedCopies, 200 * time.Millisecond, false},
		{slowCopies, 300 * time.Millisecond, true}, {pacedCopies / 2, time.Millisecond, false},
	} {
		for range step.copies {
			pace.note(step.took)
		}
		if (told != "") != step.slow || step.slow && !strings.Contains(told, "300ms") {
			t.Errorf("after %d copies of %v, the node says %q", step.copies, step.took, told)
		}
	}
}
