package postgres

import (
	"context"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
)

var InstallSteps = install

// PickFence acts for a copy that has seen so many of a service's fences closed.
func PickFence(ctx context.Context, c *client.Client, service string, closed uint64) (string, error) {
	t := &term{Config: &Config{Config: connect.Config{Service: service}}, client: c}
	t.fence.Store(closed)
	return t.pickFence(ctx, closed)
}
