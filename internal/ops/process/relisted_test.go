package process

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/network/netfile"
)

func TestADismissalSparesANodeThatMayYetFollowTheNewValidators(t *testing.T) {
	for name, c := range map[string]struct{ listed, served, ends bool }{
		"with the former file":        {false, false, false},
		"with the new file":           {true, false, false},
		"at work with the former set": {true, true, true},
	} {
		w, tip, shown := shownAnOrder(t, 3, 0, 2)
		if c.listed {
			w.Ledger.Rotations = []netfile.Rotation{{Validators: unseatingsIn(shown)[0].Order.Validators}}
		}
		var ended error
		var barred bool
		w.served, w.standDown = new(atomic.Bool), func(cause error) { ended = cause }
		w.served.Store(c.served)
		w.Logger, w.Waiting = slog.New(slog.DiscardHandler), func(string) {}
		q := question{&vigil{witnesses: w}, tip, func(dismissed bool) { barred = dismissed }}
		q.judge(func() error { return w.heed(tip, "bank", shown) })
		if !barred || errors.Is(ended, hindsight.ErrDismissed) != c.ends {
			t.Errorf("a node %s is barred from work: %v, and ends with %v", name, barred, ended)
		}
	}
}
