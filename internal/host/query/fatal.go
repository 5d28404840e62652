package query

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"runtime/pprof"
	"slices"
	"strings"
)

const (
	fatalQueriesFile = "fatal-queries"
	// mostFatalInputs is how many processes one service's Query may end. Its callers can always find another input.
	mostFatalInputs = 2
)

// queryLabel finds what labelQuery gave a goroutine, in the first line of its stack.
var queryLabel = regexp.MustCompile(`^.*"ferry-query": "([^"]+)"`)

// labelQuery names the run on this goroutine, and on any that it starts. A crash report shows the name.
func labelQuery(ctx context.Context, service string, id queryID) {
	pprof.SetGoroutineLabels(pprof.WithLabels(ctx, pprof.Labels("ferry-query", fmt.Sprintf("%s/%x", service, id))))
}

// fatalQueries has the inputs on which each service's Query has ended a process. See journal/caveats.md.
type fatalQueries map[string][]string

// recallFatalQueries remembers for as long as each process ends in a crash. Another program, or the operator's
// restart, begins afresh.
func recallFatalQueries(dir, crash string, logger *slog.Logger) fatalQueries {
	if dir == "" {
		return nil
	}
	path := filepath.Join(dir, fatalQueriesFile)
	if crash == "" {
		_ = os.Remove(path) // usually there is none
		return nil
	}
	noted, _ := os.ReadFile(path) // there is none at the first crash
	runs := strings.Fields(string(noted))
	if label := queryLabel.FindStringSubmatch(crash); label != nil && !slices.Contains(runs, label[1]) {
		runs = append(runs, label[1])
		logger.Error("a Query handler ended this node's last process", "run", label[1])
		if err := os.WriteFile(path, []byte(strings.Join(runs, "\n")), 0o600); err != nil {
			logger.Warn("cannot record that Query for the next process", "error", err)
		}
	}
	fatal := fatalQueries{}
	for _, run := range runs {
		service, id, _ := strings.Cut(run, "/")
		fatal[service] = append(fatal[service], id)
	}
	return fatal
}

func (f fatalQueries) refusal(service string, id queryID) error {
	switch inputs := f[service]; {
	case slices.Contains(inputs, fmt.Sprintf("%x", id)):
		return refuseQuery(service, "ended a node's process on this input")
	case len(inputs) >= mostFatalInputs:
		return refuseQuery(service, "keeps ending a node's process, and takes no input until the node is restarted")
	}
	return nil
}
