package handlers

import (
	"log/slog"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
)

var endless = broker.Run{
	Height: 7, Service: "one", Handler: "Execute", Index: 2, Pair: contract.Pair{To: contract.Address{Service: "one"}},
}

// process starts a node's next one, whose ledger is at a height.
func process(t *testing.T, dir, crash string, height uint64) *Watcher {
	h, err := New(Config{
		Interval: time.Second, Process: Stuck{Dir: dir, Crash: crash}, Logger: slog.New(slog.DiscardHandler),
		Latest: func() (*registry.Registry, uint64) { return timedServices, height },
	})
	if err != nil {
		t.Fatal(err)
	}
	return h
}

// afterHang returns the directory of a node whose process has ended in the endless run.
func afterHang(t *testing.T) string {
	h := process(t, t.TempDir(), "", 6)
	h.run = endless
	h.note()
	return h.process.Dir
}

func resting(h *Watcher) bool { return h.Limits()[1] == broker.Limit{Cost: 1} }

func start(h *Watcher, attempt *Attempt) (err error) {
	defer kv.Catch(&err)
	h.Attempting(attempt)
	defer h.Attempting(nil)
	h.Started(endless)
	h.Ended()
	return nil
}

func TestR23ASuspectRestsOnlyItsOwnWorkUntilAQuorumHasRunIt(t *testing.T) {
	h := process(t, afterHang(t), BlockFrame, 6)
	allow := h.Allow(7)
	if !resting(h) || allow(endless.Work()) != broker.Spent || allow(broker.Work{Service: "two"}) == broker.Spent ||
		allow(broker.Work{Service: "one", Send: true}) == broker.Spent {
		t.Fatalf("the limits are %v", h.Limits())
	}
	backed := &Attempt{Refusable: true}
	if start(h, backed) == nil {
		t.Error("the node would vote for a block that runs the suspect")
	}
	backed.Needed.Store(true)
	if err := start(h, backed); err != nil || resting(h) {
		t.Errorf("after a quorum's block, the error is %v and the limits are %v", err, h.Limits())
	}
}

func TestR23ARestOutlastsCrashesAndEndsWithTheOperatorsRestart(t *testing.T) {
	dir := afterHang(t)
	process(t, dir, BlockFrame, 6)
	if !resting(process(t, dir, "some other crash", 6)) {
		t.Error("another crash ended the rest")
	}
	h := process(t, dir, "", 6)
	h.run, h.attempt, h.noted, h.looks = endless, new(Attempt), true, int(restAfter/lookEvery)
	if resting(h) || h.hasHung() {
		t.Error("a handler that is only slow can never end")
	}
	if h.run.Index++; !h.hasHung() {
		t.Error("another call has the reprieve too")
	}
	if h.watch.kept = time.Second; h.hasHung() {
		t.Error("time without a core counts against a run")
	}
}

func TestR23TheOrderForALongRestStillReachesTheNextBlock(t *testing.T) {
	for _, height := range []uint64{6, 100, 10*skip.Reach - 1} {
		order, _ := process(t, afterHang(t), BlockFrame, height).Suspect()
		if order.Call != endless.Call() || !order.Reaches(height+skip.Reach/2) {
			t.Errorf("at block %d the order is %+v", height, order)
		}
	}
}

func TestR23ANodeLosesNoBlockToBeRidOfARun(t *testing.T) {
	for published, want := range map[uint64]bool{5: false, 6: true} {
		h := process(t, t.TempDir(), "", published)
		h.process.Volatile = true
		h.run, h.attempt, h.noted, h.looks = endless, new(Attempt), true, int(restAfter/lookEvery)
		if h.worthLeaving() != want {
			t.Errorf("with block %d final, the node would leave block 7: %v", published, !want)
		}
	}
}
