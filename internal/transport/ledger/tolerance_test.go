package ledger

import (
	"testing"
	"testing/synctest"
	"time"
)

// Each move starts the block again on another node, so a wait that stopped growing would never see it arrive.
func TestAGatewayComesToWaitForABlockOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crossing = 10 * time.Minute
		var patience tolerance
		for began := time.Now(); patience.of(lagTolerance) < crossing; {
			wait := patience.of(lagTolerance)
			time.Sleep(wait)
			patience.exceeded(patience.of(lagTolerance))
			if time.Since(began) > 3*crossing {
				t.Fatalf("it still waits only %v", wait)
			}
		}
	})
}
