package process

import (
	"encoding/json"
	"runtime"
	"strings"
	"testing"
)

func TestASiblingsNoteCostsLittleMoreThanItsSize(t *testing.T) {
	nodes, tip, _ := fourShownAnOrder(t)
	hollow := `{"settle":{"calls":[{}` + strings.Repeat(",{}", 60_000) + `]}}`
	note, err := json.Marshal(dismissalNote{Member: "bank", Shown: [][]byte{[]byte(hollow), signedAway(tip)}})
	if err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	dismissal := nodes[0].heedNotes(tip, [][]byte{note})
	runtime.ReadMemStats(&after)
	if spent := int(after.TotalAlloc - before.TotalAlloc); dismissal == nil || spent > 32*len(note) {
		t.Errorf("a note of %d bytes took %d, and gave %v", len(note), spent, dismissal)
	}
}
