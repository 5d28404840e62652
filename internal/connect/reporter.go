package connect

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	reportEvery = time.Second
	// A service has one report. These bound how long another copy's stands in place of this one's troubles, and of its
	// word that there are none.
	repeatTroubles, repeatAllClear = 5 * time.Second, time.Minute
	// failureBytes bounds the text of an error, which may quote a peer.
	failureBytes = 1000
	// A report of so many troubles, each of so many bytes, is within what a ledger takes.
	reportedTroubles, troubleBytes = 6, 320
)

// Reporter tells the ledger what is wrong, for `ferry doctor`. Its zero value has nothing to say yet.
type Reporter struct {
	// ForAll says that this copy knows the troubles of all the service's copies. Otherwise it never repeats that all is
	// well, which would hide theirs.
	ForAll bool

	text atomic.Pointer[string]
}

func cut(text string, bytes int) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), bytes)], ""))
}

// Set replaces the troubles.
func (r *Reporter) Set(troubles ...string) {
	var text strings.Builder
	for i, trouble := range troubles {
		if i == reportedTroubles {
			fmt.Fprintf(&text, "%d more problems\n", len(troubles)-i)
			break
		}
		text.WriteString(cut(strings.Join(strings.Fields(trouble), " "), troubleBytes) + "\n")
	}
	r.text.Store(new(text.String()))
}

// Run reports until ctx ends. A report is only for operators, so one that fails stops nothing.
func (r *Reporter) Run(ctx context.Context, c *client.Client, service string) {
	var last string
	var sent time.Time
	for wake.Sleep(ctx, reportEvery) {
		text := r.text.Load()
		if text != nil && r.isDue(*text, last, sent) && c.Report(ctx, service, *text) == nil {
			last, sent = *text, time.Now()
		}
	}
}

func (r *Reporter) isDue(text, last string, sent time.Time) bool {
	switch {
	case text != last || sent.IsZero():
		return true
	case text != "":
		return time.Since(sent) > repeatTroubles
	default:
		return r.ForAll && time.Since(sent) > repeatAllClear
	}
}
