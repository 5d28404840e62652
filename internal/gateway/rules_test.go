package gateway

import (
	"log/slog"
	"strings"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/registry"
)

// Nodes of the release before can still run such a ledger.
func TestAGatewayServesNoLedgerUnderRulesThatItDoesNotKnow(t *testing.T) {
	g := newGateway(Config{Ledger: "port"}, nil, slog.Default())
	g.access.Store(&access{rules: registry.OldestRules - 1})
	_, failure := g.authenticate(t.Context())
	if failure.GetCause() != ferryv1.Cause_CAUSE_UNAVAILABLE || !strings.Contains(failure.GetMessage(), "upgrades") {
		t.Errorf("the answer is %v", failure)
	}
}
