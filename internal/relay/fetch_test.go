package relay

import (
	"testing"

	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/limit"
)

// A node that finds the account overdrawn refuses the relay's stream too.
func TestARelaysReadsLeaveAQuarterOfItsAccountAtANode(t *testing.T) {
	const charge = 2 * limit.DeliveryBytes
	if most := maxFetches * lightParts * charge; most > rpcserver.AccountBytes*3/4 {
		t.Errorf("its reads may be charged %d MiB", most>>20)
	}
}
