package process

import (
	"log/slog"
	"sync/atomic"
	"testing"
)

func TestANodeThatIsStillStartingHoldsOnADismissalUntilThatIsOverruled(t *testing.T) {
	nodes, tip, note := fourShownAnOrder(t)
	var held, ended bool
	v := &vigil{witnesses: nodes[0]}
	v.served, v.standDown = new(atomic.Bool), func(error) { ended = true }
	v.Logger, v.Waiting = slog.New(slog.DiscardHandler), func(string) {}
	q := question{v, tip, func(dismissed bool) { held = dismissed }}
	show := func() { q.judge(func() error { return v.heed(tip, note.Member, note.Shown) }) }
	show()
	if q.judge(func() error { return nil }); !held || ended {
		t.Fatalf("a starting node is held: %v, and ended: %v", held, ended)
	}
	v.served.Store(true)
	if show(); !ended {
		t.Error("a node that has served goes on")
	}
	if err := v.overrule([]string{note.Member}); err != nil {
		t.Fatal(err)
	}
	if show(); held {
		t.Error("it is still held")
	}
}
