package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tidewater.example/ferry/internal/ops/hint"
)

// Exit codes.
const (
	exitFailure = 1
	exitUsage   = 2
)

// ErrReported fails a command whose printed result already says why.
var ErrReported = errors.New("see the result")

// usageError is a mistake in the command line.
type usageError struct{ error }

// Arguments accepts between least and most positional arguments.
func Arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		return nil
	}
}

// markMistakes has wrong arguments exit as mistakes in the command line, whichever check a command has for them.
func markMistakes(cmd *cobra.Command) {
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if err := check(cmd, args); err != nil {
				return usageError{err}
			}
			return nil
		}
	}
	for _, child := range cmd.Commands() {
		markMistakes(child)
	}
}

// JSON reports whether --json was given.
func JSON(cmd *cobra.Command) bool {
	set, _ := cmd.Flags().GetBool("json") // the root defines it
	return set
}

// Print writes a command's result: value as JSON, or else what text writes, with tabs aligned as columns.
func Print(cmd *cobra.Command, value any, text func(w io.Writer)) error {
	if JSON(cmd) {
		encoder := json.NewEncoder(cmd.OutOrStdout())
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	text(table)
	return table.Flush()
}

// exit reports a command's error on standard error, and returns the exit code.
func (a *app) exit(cmd *cobra.Command, err error) int {
	if err == nil {
		return 0
	}
	if errors.Is(err, ErrReported) {
		return exitFailure
	}
	// Several gateways or nodes often fail in the same words.
	failure, code := struct {
		Error string `json:"error"`
		Next  string `json:"next,omitempty"`
	}{Error: strings.Join(slices.Compact(strings.Split(err.Error(), "\n")), "\n")}, exitFailure
	if errors.Is(err, context.Canceled) {
		failure.Error = strings.ReplaceAll(failure.Error, context.Canceled.Error(), "interrupted")
	}
	failure.Next = hint.Of(err)
	// The root runs nothing itself, so its errors are unknown commands.
	if errors.As(err, new(usageError)) || !cmd.HasParent() {
		failure.Next, code = fmt.Sprintf("see `%s --help`", cmd.CommandPath()), exitUsage
		a.json = a.json || asksForJSON(os.Args[1:])
	}
	var stderr io.Writer = os.Stderr
	if a.log != nil {
		stderr = a.log
		defer a.log.Flush(lastWordsWait)
	}
	if a.json {
		_ = json.NewEncoder(stderr).Encode(failure)
		return code
	}
	fmt.Fprintln(stderr, "error:", failure.Error)
	if failure.Next != "" {
		fmt.Fprintln(stderr, "next:", failure.Next)
	}
	return code
}

// asksForJSON finds --json in a command line whose parsing may have stopped at a mistake before it.
func asksForJSON(args []string) bool {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	flags.SetOutput(io.Discard)
	asked := flags.Bool("json", false, "")
	_ = flags.Parse(args) // The first mistake is the one that is reported.
	return *asked
}

// count writes a number with its noun.
func count[N int | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// ending writes a verdict with its reason, if it has one.
func ending(verdict, reason string) string { return strings.TrimSuffix(verdict+": "+reason, ": ") }
