package offsite

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/attest"
)

func TestAnIdleValidatorNoticesThatItsArchiveWasEmptied(t *testing.T) {
	h, troubled, asked := newHistory(t), false, false
	for height := range 4 {
		h.add(fmt.Sprint(height), 3)
	}
	h.checkpoint(2)
	seat := Seat{h.root, h.keys[0]}
	k := NewKeeper(Config{
		Site: *h.Site, Store: h.blocks, Verifiers: attest.NewVerifiers(), Archived: func() uint64 { return 0 },
		Trouble: func(reason string) { troubled = reason != "" }, WantBlock: func() { asked = true },
		Logger: slog.New(slog.DiscardHandler), Metrics: NewMetrics(prometheus.NewRegistry()), OffSite: true,
	})
	k.running.Store(&seat)
	k.attempt(t.Context(), attempt{seat, h.last, h.export(), k.Readers()})
	if troubled || asked || !k.schedule.seen.whole {
		t.Fatal("the archive was never whole")
	}

	emptied := filepath.Join(h.dir, "port.recovery")
	h.must(errors.Join(os.Rename(emptied, filepath.Join(t.TempDir(), "lost")), os.Mkdir(emptied, 0o700)))
	k.schedule.seen.at = k.schedule.seen.at.Add(-2 * surveyEvery)
	if k.mend(t.Context()); !troubled || !asked {
		t.Errorf("it reports a trouble: %v, and asks for a checkpoint's block: %v", troubled, asked)
	}
}

func TestNoCheckpointBeginsUntilTheStartIsOver(t *testing.T) {
	h := newHistory(t)
	h.addMany(2)
	v := h.validator(0).boot(*h.Site)
	defer v.Close()
	next := Block{Record: &ledgerv1.Block{TimeUnixMs: time.Now().UnixMilli()}}
	if v.Decided(v.seat, h.last, next); len(v.due) > 0 {
		t.Fatal("a node that waits for the archive's word writes it a checkpoint")
	}
	v.Started()
	if v.Decided(v.seat, h.last, next); len(v.due) == 0 {
		t.Error("no checkpoint begins after the start")
	}
}
