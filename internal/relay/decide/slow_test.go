package decide_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// The owner's delivery needs 2 s on a link of 2 Mbit/s, and a standby cannot tell that from a dead owner.
func TestAStandbyAddsNoCopyToASlowLink(t *testing.T) {
	route := decide.New(1)
	route.SourceConnected(true)
	route.DestinationConnected(true)
	route.Next(0)
	route.Cursor(0, decide.Cursor{})
	route.Head(0, decide.Head{Segment: 1, Size: 500 << 10})
	route.Next(0)
	var wrong error
	if route.Next(time.Second).Fetch && route.Hesitation() == 0 {
		wrong = errors.New("the standby reads the segment while the owner's copy is on its way")
	}
	openbug.Shows(t, "Standbys repeat large deliveries on a very slow link", wrong)
}
