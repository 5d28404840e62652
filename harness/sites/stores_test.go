package sites_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// withOwnStores starts port with a bucket for each node. The first node's hangs once lost is set.
func withOwnStores(t *testing.T, others ...netfile.LedgerPlan) (w *world, stores []string, lost *atomic.Bool) {
	lost = new(atomic.Bool)
	for i, node := range portNodes {
		stores = append(stores, node+"="+frontedBucket(t, func(r *http.Request) {
			if i == 0 && lost.Load() {
				_, _ = io.Copy(io.Discard, r.Body) // Only then does the server notice that the node has given up.
				<-r.Context().Done()
			}
		}))
	}
	w = start(t, func(port *netfile.LedgerPlan) { port.Archive, port.OffSite = strings.Join(stores, ","), true },
		others...)
	return w, stores, lost
}

func (w *world) replaceStores(before, after []string) {
	text, err := os.ReadFile(w.Layout.File)
	edited := strings.Replace(string(text), strings.Join(before, ","), strings.Join(after, ","), 1)
	w.Must(errors.Join(err, os.WriteFile(w.Layout.File, []byte(edited), 0o600)))
}

func TestALedgerWithAStoreForEachNodeLosesOneUnderLoadAndNeedsNoOperator(t *testing.T) {
	t.Parallel()
	w, _, lost := withOwnStores(t, testnet.Ledger("mint"))
	out, in := w.flow("port", "bank", *burst), w.flow("bank", "port", *burst)
	w.Until("there is a checkpoint", func() bool {
		return w.Metric("port.node1", "ferry_offsite_checkpoint_height") > 0
	})
	lost.Store(true)
	before := w.height()
	w.Until("a span has passed", func() bool { return w.height() > before+64 })
	w.Eventually("doctor", "few copies: port.node0")
	app := w.Client("port")
	for range portNodes {
		if status, err := app.Lookup(w.Ctx, "books", "unsent"); status.GetStage() != ferryv1.Stage_STAGE_NOT_FOUND {
			t.Errorf("a call that was never sent is %v: %v", status, err)
		}
	}
	in.check()

	w.Stop("bank.node0")
	w.cutPower()
	w.startPort()
	w.Succeeds("call port/echo mint/echo --key afterwards", "executed")
	w.Start()
	out.moves(*burst)
	out.check()
}

func TestALedgerThatLosesAStoreAndThenEveryDiskComesBackFromTheOthers(t *testing.T) {
	t.Parallel()
	w, stores, lost := withOwnStores(t)
	f := w.flow("port", "bank", *burst)
	w.Until("a span has passed", func() bool { return w.height() > 80 })
	lost.Store(true)
	f.moves(*burst)
	w.destroy(false)
	replaced := slices.Concat([]string{"port.node0=" + frontedBucket(t, func(*http.Request) {})}, stores[1:])
	w.replaceStores(stores, replaced)
	w.Expect("restore port", 0, "Restored port")
	w.Start()
	f.moves(*burst)
	f.check()
	w.Eventually("doctor", "Found 0 problems")
}
