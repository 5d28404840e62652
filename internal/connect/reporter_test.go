package connect

import (
	"testing"
	"time"
)

func TestASoundCopyDoesNotRepeatItselfOverAnothersTroubles(t *testing.T) {
	own, common, longAgo := new(Reporter), &Reporter{ForAll: true}, time.Now().Add(-time.Hour)
	if own.isDue("", "", longAgo) {
		t.Error("a copy that knows only its own troubles repeats that all is well")
	}
	for what, due := range map[string]bool{
		"the first report":           own.isDue("", "", time.Time{}),
		"the end of a trouble":       own.isDue("", "stuck", time.Now()),
		"a trouble that lasts":       own.isDue("stuck", "stuck", time.Now().Add(-10*time.Second)),
		"the word that all are well": common.isDue("", "", longAgo),
	} {
		if !due {
			t.Errorf("%s is not sent", what)
		}
	}
}
