package submit

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/openbug"
)

// The link carries half of what is offered, so the way grows by half a second in each, and nothing waits at the peer.
func TestASlowLinkGetsCallsRefusedBeforeTheyExpire(t *testing.T) {
	const timeout = time.Minute
	m := newModel(t)
	for range 200 {
		m.way += time.Second / 2
		m.run(1, capacity)
	}
	var wrong error
	if m.refused["busy"] == 0 && m.slowest > timeout {
		wrong = fmt.Errorf("no call is refused, though they take %v", m.slowest)
	}
	openbug.Shows(t, "A slow link between ledgers causes no backpressure", wrong)
}
