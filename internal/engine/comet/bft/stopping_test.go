package bft

import (
	"context"
	"errors"
	"testing"
)

// Consensus ends at every shutdown, and a node that heard of it would exit as if it had failed.
func TestAStoppingMachineReportsNoFailure(t *testing.T) {
	m := &Machine{Outputs: make(chan any, 64)}
	m.ctx, m.cancel = context.WithCancel(t.Context())
	m.cancel()
	for range cap(m.Outputs) {
		m.tell(errors.New("consensus has ended"))
	}
	if len(m.Outputs) > 0 {
		t.Errorf("it reported %d failures", len(m.Outputs))
	}
}
