package released_test

import (
	"context"
	"testing"
	"time"

	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// Two validators of the second release leave no round without a vote of the others, who may have cast it before.
func TestALedgerHalfwayFromTheSecondReleaseOutlastsAPowerLoss(t *testing.T) {
	t.Parallel()
	n := foundOn(t, release{"7ef977a92d4b4e1dbc50234ec592dce9f3891460", 2})
	makesBlocks := func(within time.Duration) error {
		ctx, cancel := context.WithTimeout(n.ctx, within)
		defer cancel()
		// A node that has started takes full part from its third block.
		for range 3 {
			key, err := n.clients["bank"].NewKey(ctx)
			if err == nil {
				_, err = n.clients["bank"].Withdraw(ctx, "payments", key)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	for _, name := range []string{"bank.node0", "bank.node1"} {
		n.restart(n.Operator, shutDown, name)
		n.Must(makesBlocks(time.Minute))
	}

	var specs []launch.Spec
	for _, name := range []string{"bank.node0", "bank.node1", "bank.node2", "bank.node3"} {
		p := n.Group.Process(name)
		p.Kill()
		specs = append(specs, p.Spec)
	}
	n.Must(n.Group.StartAll(n.ctx, specs))
	openbug.Shows(t, "Halfway through an upgrade from the second release, a ledger that loses power waits",
		makesBlocks(15*time.Second))

	n.restart(n.Operator, shutDown, "bank.node2")
	n.Must(makesBlocks(time.Minute))
	n.checkLogs()
}
