package need_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/need"
)

type ending struct {
	testing.TB
	how string
}

func (e *ending) Skip(...any)  { e.how = "skipped" }
func (e *ending) Fatal(...any) { e.how = "failed" }

func TestAMissingToolFailsOnlyWhereNothingMayBeSkipped(t *testing.T) {
	for setting, want := range map[string]string{"": "skipped", "1": "failed"} {
		t.Setenv("FERRY_NO_SKIPS", setting)
		test := &ending{TB: t}
		if need.Program(test, "no-such-program"); test.how != want {
			t.Errorf("with %q the test is %q", setting, test.how)
		}
	}
}
