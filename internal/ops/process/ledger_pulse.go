package process

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

// A machine's memory says which block was its last, and not what has happened since. The memory may be from a snapshot,
// or the ledger may have run on other machines. So it spares a start its wait only if the node has run just now.

const (
	// recentFor covers a supervisor's restart, or a change of binary.
	recentFor  = 5 * time.Minute
	pulseEvery = 10 * time.Second
	// pulseSuffix ends the name of a file beside the trace, which stands still while a ledger is idle.
	pulseSuffix = "@ran"
)

// keepPulse notes in the machine's memory that the node runs, once that has heard its witnesses, until ctx ends.
func keepPulse(ctx context.Context, p *process) {
	for trace := traceOf(p); wake.Sleep(ctx, pulseEvery); {
		if p.served.Load() {
			pulse(trace)
		}
	}
}

// pulse need not succeed, since the next start then only waits for more.
func pulse(trace string) {
	if trace != "" {
		_ = os.WriteFile(trace+pulseSuffix, []byte{0}, 0o600)
	}
}

// ranRecently reports whether the node has just had a pulse on this machine, or signed a block.
func ranRecently(p *process) bool {
	return ranAt(traceOf(p), func(at time.Time) bool { return time.Since(at).Abs() < recentFor })
}

// ranHere reports to a command whether a node has served on this machine since that booted.
func ranHere(p *process) bool {
	return slices.ContainsFunc(tracesOf(p), func(trace string) bool {
		return ranAt(trace, func(time.Time) bool { return true })
	})
}

// ranAt reports whether the time of a node's last pulse or signature fits. Any start may write the empty traces.
func ranAt(trace string, fits func(time.Time) bool) bool {
	entries, _ := os.ReadDir(filepath.Dir(trace)) // What cannot be read is not remembered.
	return trace != "" && slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		if !strings.HasPrefix(entry.Name()+"@", filepath.Base(trace)+"@") {
			return false
		}
		info, err := entry.Info()
		return err == nil && info.Size() > 0 && fits(info.ModTime())
	})
}
