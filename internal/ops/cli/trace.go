package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
)

func (a *app) traceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "trace KEY", Short: "Show one call's path, and what it now waits for", Args: Arguments(1, 1),
		Long: "Show one call's path, and what it now waits for. An app that has no key can trace its own calls, with " +
			"--from LEDGER/SERVICE and its token in --token-file or $FERRY_TOKEN.",
	}
	from := cmd.Flags().String("from",
		"", "look only on this `ledger` or ledger/service (default every ledger whose admin key is here)")
	cmd.PreRunE = func(_ *cobra.Command, args []string) error { return checkKey(args[0]) }
	show := func(traces []inspect.Trace, err error, args []string) error {
		if len(traces) == 0 {
			return cmp.Or(a.unread(err), hint.Next(fmt.Errorf("no call is saved under the key %q", args[0]),
				"a call that was refused, or is not final yet, leaves no record: resend it under the same key, or "+
					"`ferry withdraw` the key"))
		}
		return cmp.Or(Print(cmd, map[string]any{"traces": traces}, func(w io.Writer) {
			for i, trace := range traces {
				if i > 0 {
					fmt.Fprintln(w)
				}
				writeTrace(w, trace)
			}
		}), hint.Next(err, "a call under the same key may be on that ledger too: narrow the search with --from"))
	}
	asApp := a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		traces, err := inspect.TraceOwn(ctx, c, args[0], args[1])
		if err != nil {
			return err
		}
		return show(traces, nil, args[1:])
	}).RunE
	asOperator := a.inspectCommand(cmd, func(in *inspect.Inspector, args []string) error {
		traces, err := in.Trace(cmd.Context(), *from, args[0])
		return show(traces, err, args)
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ledger, service, _ := strings.Cut(*from, "/")
		keyless := service != "" && !netfile.Has(a.layout().AdminKey(ledger))
		switch {
		case !slices.ContainsFunc(loginFlags, cmd.Flags().Changed) && (!keyless || os.Getenv("FERRY_TOKEN") == ""):
			return asOperator(cmd, args)
		case service == "":
			return usageError{errors.New("with a token, name its service as --from LEDGER/SERVICE")}
		}
		return asApp(cmd, []string{*from, args[0]})
	}
	return cmd
}

func writeTrace(w io.Writer, t inspect.Trace) {
	writeCall(w, t.Call)
	if t.Call.Index == 0 {
		fmt.Fprintf(w, "service\t%s\n", t.Service)
		return
	}
	if t.Call.Parent != nil {
		fmt.Fprintf(w, "parent\t%s\n", t.Call.Parent)
	}
	if t.Call.Token != "" {
		fmt.Fprintf(w, "token\t%s\n", inspect.Data(t.Call.Token).Printable())
	}
	fmt.Fprintln(w)
	for _, step := range t.Steps {
		note := ""
		switch {
		case step.Name == "saved":
			note = fmt.Sprintf("height %d, %s", t.Call.SavedHeight, t.Call.Saved.Format(time.RFC3339Nano))
		case step.Name == "decided" && step.State != inspect.Done:
			note = "deadline " + t.Call.Deadline.Format(time.RFC3339)
			if t.Call.CancelSent {
				note += ", cancel sent"
			}
		case step.Name == "settled" && t.Call.SettledHeight > 0:
			note = fmt.Sprintf("height %d, %s", t.Call.SettledHeight, t.Call.Settled.Format(time.RFC3339Nano))
			if t.Call.Agreed {
				note += ", by agreement"
			}
			if t.Call.Waived {
				note += ", handler waived"
			}
		}
		after := ""
		if !step.Time.IsZero() {
			after = fmt.Sprintf("%+.3fs", step.Time.Sub(t.Call.Saved).Seconds())
		}
		fmt.Fprintf(w, "  %s\t%s\ton %s\t%s\t%s\n", step.State, step.Name, step.Ledger, after, note)
	}
	if t.WaitsFor != "" {
		fmt.Fprintf(w, "\nwaits for: %s\nnext: %s\n", t.WaitsFor, t.Next)
	}
}
