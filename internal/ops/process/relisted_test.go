package process

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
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

// The manual has the other nodes run on while the order's network file is handed out.
func TestANodeIsRelistedByAFileThatCameWhileItRan(t *testing.T) {
	layout := netfile.In(t.TempDir())
	network, err := netfile.Generate(layout, netfile.Plan{
		Name: "test", Ledgers: []netfile.LedgerPlan{{Ledger: netfile.Ledger{Name: "port", Engine: netfile.Comet}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	w := witnesses{process: &process{Network: network}}
	w.Layout, w.Ledger = layout, network.Ledger("port")
	in, kept := Generation{Number: 1, Height: 5}, w.Ledger.Validators[:1]
	word, err := json.Marshal(unseating{Order: &Reseating{Validators: kept}, Generation: in})
	if err != nil || w.isListedFor(in, [][]byte{word}) {
		t.Fatalf("the former file lists the order's validators, or: %v", err)
	}
	const head = "name = 'port'\n"
	text, err := os.ReadFile(layout.File)
	edited := strings.Replace(string(text), head,
		fmt.Sprintf("%srotations = [{edition = 1, validators = ['%s'], reseated = true}]\n", head, kept[0]), 1)
	if err := errors.Join(err, os.WriteFile(layout.File, []byte(edited), 0o600)); err != nil {
		t.Fatal(err)
	}
	if !w.isListedFor(in, [][]byte{word}) {
		t.Error("the node goes by the file with which it started, so its operator is told to stop it for good")
	}
}
