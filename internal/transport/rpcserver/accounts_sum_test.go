package rpcserver

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestTheRelaysOfOneMemberCannotTakeAGibibyteTogether(t *testing.T) {
	const relays, messageBytes = 16, 8 << 20
	a, charged := &accounts{byKey: map[identity.PublicKey]*account{}}, 0
	for relay := range byte(relays) {
		for conn := new(payer); a.charge(identity.PublicKey{1, relay}, conn, messageBytes); {
			charged += messageBytes
		}
	}
	var wrong error
	if charged > 1<<30 {
		wrong = fmt.Errorf("they hold %d MiB", charged>>20)
	}
	openbug.Shows(t, "Many faulty relays together can exhaust a node's memory", wrong)
}
