package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) adminLogCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "log LEDGER",
		Short: "List every change that a ledger's admins have made or proposed, with its signers",
		Long: "List every change that a ledger's admins have made or proposed under rules 5 or later, with its " +
			"signers. The ledger keeps this log for good.",
		Args: Arguments(1, 1),
	}
	from := cmd.Flags().Uint64("from", 1, "begin at the entry with this `number`")
	waiting := cmd.Flags().Bool("waiting", false, "list only the changes that wait for approval")
	return a.readCommand(cmd, time.Minute, func(ctx context.Context, client *admin.Admin, _ []string) error {
		entries := []registry.LogEntry{}
		for entry, err := range client.Log(ctx, *from) {
			if err != nil {
				return err
			}
			if !*waiting || entry.Standing == registry.Waiting {
				entries = append(entries, entry)
			}
		}
		return printLog(ctx, cmd, client, entries...)
	})
}

// logLine is an entry with the words by which an approver goes.
type logLine struct {
	registry.LogEntry
	Description string `json:"description"`
}

func printLog(ctx context.Context, cmd *cobra.Command, client *admin.Admin, entries ...registry.LogEntry) (err error) {
	current, lines := new(registry.Registry), []logLine{}
	if slices.ContainsFunc(entries, func(e registry.LogEntry) bool { return e.Standing == registry.Waiting }) {
		if current, err = client.Current(ctx); err != nil {
			return err
		}
	}
	for _, entry := range entries {
		lines = append(lines, logLine{entry, admin.Describe(entry, current)})
	}
	return Print(cmd, map[string]any{"entries": lines}, func(w io.Writer) {
		fmt.Fprintln(w, "NUMBER\tTIME\tHEIGHT\tSTANDING\tSIGNERS\tCHANGE")
		for _, entry := range lines {
			var signers []string
			for _, signature := range entry.Signatures {
				if signature.Void {
					signature.Name += " (void)"
				}
				signers = append(signers, signature.Name)
			}
			fmt.Fprintf(w, "%d\t%s\t%d\t%s\t%s\t%s\n", entry.Number,
				time.UnixMilli(entry.TimeMs).UTC().Format(time.RFC3339), entry.Height, entry.Standing,
				inspect.Data(strings.Join(signers, ", ")).Printable(),
				inspect.Data(entry.Description).Printable())
		}
	})
}

func (a *app) adminApproveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "approve LEDGER NUMBER",
		Short: "Sign a change that another admin has proposed",
		Long: "Sign a change that another admin has proposed. Read it first with `ferry admin log LEDGER --waiting`. " +
			"It takes effect with the last signature that it needs. It lapses after a day without, or once another " +
			"change is made to the same thing.",
		Args: Arguments(2, 2),
	}
	withdraw := cmd.Flags().Bool("withdraw", false, "take your own signature back from a change that still waits")
	without := cmd.Flags().StringSlice("without", nil,
		"approve an upgrade or activation that these `nodes` cannot run, or a new peer though these members are absent")
	// It takes no lock, since the command that proposed the change may hold it.
	return a.readCommand(cmd, time.Minute, func(ctx context.Context, client *admin.Admin, args []string) error {
		number, err := strconv.ParseUint(args[1], 10, 64)
		switch {
		case err != nil || number == 0:
			return usageError{fmt.Errorf("%q is not the number of a change", args[1])}
		case *withdraw:
			_, err = client.Admin(ctx, registry.Change{Unsign: number})
		default:
			err = client.Cosign(ctx, number, *without)
		}
		if err != nil {
			return err
		}
		entry, err := client.Entry(ctx, number)
		if err != nil {
			return fmt.Errorf("that is final, but change %d cannot be read now: %w", number, err)
		}
		return printLog(ctx, cmd, client, entry)
	})
}
