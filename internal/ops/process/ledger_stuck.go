package process

import (
	"context"
	"fmt"
	"sync/atomic"

	"tidewater.example/ferry/internal/ops/hint"
)

// abandonIfStuck runs a node, but does not wait for it to stop while a handler has not returned. Nothing can
// interrupt that handler, so the process ends as in a crash, which loses no finalized block.
func abandonIfStuck(ctx context.Context, p *process, node func() error) error {
	var stuck atomic.Value
	changed, tell := make(chan struct{}, 1), p.Stuck
	p.Stuck = func(run string) {
		tell(run)
		stuck.Store(run)
		select {
		case changed <- struct{}{}:
		default:
		}
	}
	ended := make(chan error, 1)
	go func() { ended <- node() }()
	for stopping := ctx.Done(); ; {
		select {
		case err := <-ended:
			return err
		case <-stopping:
			stopping = nil
		case <-changed:
		}
		if run, _ := stuck.Load().(string); run != "" && ctx.Err() != nil {
			return hint.Next(fmt.Errorf("stopped without waiting for %s", run),
				"see \"Stuck handler\" in docs/runbook.md")
		}
	}
}
