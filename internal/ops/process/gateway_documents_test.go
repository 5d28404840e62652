package process

import (
	"testing"

	"tidewater.example/ferry/internal/engine/generation"
)

func TestOnlyALaterRecoveryInheritsTheStoreOfDocuments(t *testing.T) {
	var first generation.Generation
	restored := generation.Generation{Number: 1, Height: 5}
	rehearsal := generation.Generation{Number: 2, Height: 9, Rehearsal: true}
	for _, c := range []struct {
		own, marked generation.Generation
		inherits    bool
	}{
		{restored, first, true}, {first, restored, false}, {rehearsal, first, false}, {rehearsal, restored, false},
		{restored, rehearsal, true},
	} {
		if got := inheritsDocuments(c.own.String(), c.marked.String()); got != c.inherits {
			t.Errorf("%v inherits from %v: %v", c.own, c.marked, got)
		}
	}
}
