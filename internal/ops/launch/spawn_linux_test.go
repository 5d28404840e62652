package launch_test

import (
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func init() {
	reports["slack"] = func() string {
		slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return strconv.Itoa(slack)
	}
}

func TestAChildInheritsItsTimerSlack(t *testing.T) {
	_, child := started(t, spec(t, "slack"))
	if got, want := child.Telemetry(), strconv.Itoa(int(time.Millisecond)); got != want {
		t.Errorf("its slack is %s ns, not %s", got, want)
	}
}
