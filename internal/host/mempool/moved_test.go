package mempool

import "testing"

func TestABlockHasOnlyTheRoutesThatMovedReadAgain(t *testing.T) {
	l, elsewhere := newLedger(t, "a", "b", "c"), newLedger(t, "a", "b", "c")
	l.run()
	from := source{name: "b", validator: validator}
	elsewhere.expect(from.deliver(t, calls(1, 1)), Accepted)
	l.run(elsewhere.offered()...)
	l.expectPending("b", 1)
	if l.tip.reads != 1 {
		t.Errorf("the pool read %d routes", l.tip.reads)
	}
}
