package relay_test

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
)

// refusing is a ledger that refuses so many streams, whichever of its nodes are asked.
type refusing struct {
	*mockLedger
	refusals atomic.Int64
}

func (r *refusing) Carry(ctx context.Context, stream ledgerv1connect.LedgerServiceCarryServerStream) error {
	if r.refusals.Add(-1) >= 0 {
		return connect.NewError(connect.CodePermissionDenied, "no such relay")
	}
	return r.mockLedger.Carry(ctx, stream)
}

func TestARelayBlamesItsRegistrationOnlyOnTheWordOfEnoughNodes(t *testing.T) {
	for name, refusals := range map[string]int64{"one node of four": 1, "two": 2} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1)
			var log strings.Builder
			n.logger = slog.New(slog.NewTextHandler(&log, nil))
			n.addLedger(t, "b")
			n.nodes = 0
			n.addLedger(t, "a")
			a := &refusing{mockLedger: n.ledgers["a"]}
			a.refusals.Store(refusals)
			for range 4 {
				a.addServer(t, a)
			}
			r := n.start("relay-0")
			n.send("a", "b")
			r.stop()
			if strings.Contains(log.String(), "its admin must register") != (refusals > 1) {
				t.Errorf("the relay logged:\n%s", &log)
			}
		})
	}
}
