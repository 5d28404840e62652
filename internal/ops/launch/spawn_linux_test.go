package launch_test

import (
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/ferry/internal/network/netfile"
)

func init() {
	reports["slack"] = func() string {
		slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return strconv.Itoa(slack)
	}
}

func TestAChildInheritsItsTimerSlack(t *testing.T) {
	for _, c := range []struct {
		role  netfile.Role
		slack time.Duration
	}{{netfile.RoleLedger, 10 * time.Millisecond}, {"worker", 50 * time.Microsecond}} {
		asked := spec(t, "slack")
		asked.Role = c.role
		_, child := started(t, asked)
		if got, want := child.Telemetry(), strconv.Itoa(int(c.slack)); got != want {
			t.Errorf("the slack of a %s is %s ns, not %s", c.role, got, want)
		}
	}
}
