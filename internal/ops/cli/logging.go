package cli

import (
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/telemetry"
)

// lastWordsWait is how long a process that has failed waits for its log's reader to take the reason.
const lastWordsWait = time.Second

// outliveReader is for a command that serves until it is stopped. From then on a reader of its output that stalls or
// goes away neither holds the process up nor ends it. Other commands end quietly with their reader, as filters do.
func (a *app) outliveReader(stderr *telemetry.Log) {
	// Unlike an ignored signal, one that is caught is not passed on to children.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	log.SetOutput(stderr)
	a.log = stderr
}

// serveWithPlainLog is outliveReader for a command that reports in plain lines.
func (a *app) serveWithPlainLog(cmd *cobra.Command) {
	a.outliveReader(&telemetry.Log{Out: os.Stderr, Dropped: func(lines int) {
		fmt.Fprintf(a.log, "Dropped %s, since nobody read them.\n", count(lines, "line"))
	}})
	cmd.SetErr(a.log)
}

// logger is outliveReader for a command with a structured log.
func (a *app) logger(stderr *telemetry.Log, levelName string) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, usageError{fmt.Errorf("--log-level: %w", err)}
	}
	a.outliveReader(stderr)
	options := &slog.HandlerOptions{Level: level}
	if a.json {
		return slog.New(slog.NewJSONHandler(stderr, options)), nil
	}
	return slog.New(slog.NewTextHandler(stderr, options)), nil
}
