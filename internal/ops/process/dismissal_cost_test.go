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
	shown := append([][]byte{[]byte(hollow)}, nodes[0].withOwnWord(signedAway(tip))...)
	note, err := json.Marshal(dismissalNote{Member: "bank", Shown: shown})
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
