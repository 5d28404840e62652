package connect

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/client"
)

const (
	reportEvery = time.Second
	// repeatEvery bounds how long the report of another copy, which may be gone, stands in place of this one's.
	repeatEvery = time.Minute
	// A report of so many troubles, each of so many bytes, is within what a ledger takes.
	reportedTroubles, troubleBytes = 6, 320
)

// Reporter tells the ledger what is wrong, for `ferry doctor`. Its zero value has nothing to say yet.
type Reporter struct{ text atomic.Pointer[string] }

// Set replaces the troubles.
func (r *Reporter) Set(troubles ...string) {
	var text strings.Builder
	for i, trouble := range troubles {
		if i == reportedTroubles {
			fmt.Fprintf(&text, "%d more problems\n", len(troubles)-i)
			break
		}
		line := strings.Join(strings.Fields(trouble), " ")
		text.WriteString(strings.ToValidUTF8(line[:min(len(line), troubleBytes)], "") + "\n")
	}
	r.text.Store(new(text.String()))
}

// Run reports until ctx ends. A report is only for operators, so one that fails stops nothing.
func (r *Reporter) Run(ctx context.Context, c *client.Client, service string) {
	var last string
	var sent time.Time
	for Sleep(ctx, reportEvery) {
		text := r.text.Load()
		if text != nil && (*text != last || time.Since(sent) > repeatEvery) && c.Report(ctx, service, *text) == nil {
			last, sent = *text, time.Now()
		}
	}
}
