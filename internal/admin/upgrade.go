package admin

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/ledger"
	"tidewater.example/ferry/internal/registry"
)

// nodePatience is how long a node has to answer before it counts as down.
const nodePatience = 5 * time.Second

// Admin sends one change, unless a node is too old to know its kind. Old validators would record a refusal
// that new ones execute as a change, and then no new node could ever replay the ledger past that block.
func (a *Admin) Admin(ctx context.Context, change registry.Change) (uint64, error) {
	if change.Thaw != nil || change.Trust != nil || change.Reseal != "" {
		var probes errgroup.Group
		for _, node := range a.config.Nodes {
			probes.Go(func() error { return a.checkUpgraded(ctx, node) })
		}
		if err := probes.Wait(); err != nil {
			return 0, err
		}
	}
	return a.Client.Admin(ctx, change)
}

// checkUpgraded goes by the Evidence request, which came with those kinds of change.
func (a *Admin) checkUpgraded(ctx context.Context, node ledger.Node) error {
	config := a.config
	config.Nodes = []ledger.Node{node}
	client, err := ledger.Dial(config)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	if _, err := client.Evidence(ctx, &ledgerv1.EvidenceRequest{}); connect.CodeOf(err) == connect.CodeUnimplemented {
		return fmt.Errorf("node %s is too old for this change, so nothing was sent: upgrade every node of %s first", node.Name, config.Name)
	}
	return nil
}
