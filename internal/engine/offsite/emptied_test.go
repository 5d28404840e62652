package offsite

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/attest"
)

func TestAnIdleValidatorNoticesThatItsArchiveWasEmptied(t *testing.T) {
	h, noticed := newHistory(t), false
	for height := range 4 {
		h.add(fmt.Sprint(height), 3)
	}
	h.checkpoint(2)
	seat := Seat{h.root, h.keys[0]}
	k := NewKeeper(Config{
		Site: *h.Site, Store: h.blocks, Verifiers: attest.NewVerifiers(), Archived: func() uint64 { return 0 },
		Trouble: func(reason string) { noticed = noticed || reason != "" }, WantBlock: func() { noticed = true },
		Logger: slog.New(slog.DiscardHandler), Metrics: NewMetrics(prometheus.NewRegistry()),
	})
	k.running.Store(&seat)
	k.attempt(t.Context(), attempt{seat, h.last, h.export()})
	if noticed || !k.schedule.seen.whole {
		t.Fatal("the archive was never whole")
	}

	emptied := filepath.Join(h.dir, "port.recovery")
	h.must(errors.Join(os.Rename(emptied, filepath.Join(t.TempDir(), "lost")), os.Mkdir(emptied, 0o700)))
	k.schedule.seen.at = k.schedule.seen.at.Add(-2 * surveyEvery)
	var wrong error
	if k.mend(t.Context()); !noticed {
		wrong = errors.New("it neither asks for a checkpoint's block nor reports a trouble")
	}
	k.schedule.distrustUpTo(h.last.GetHeight())
	if k.mend(t.Context()); !noticed {
		t.Fatal("it misses the loss even when it looks")
	}
	openbug.Shows(t, "Running validators are slow to notice that the archive has lost its checkpoint", wrong)
}
