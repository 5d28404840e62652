package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// timeToMillisecond keeps the lines of a listing aligned.
	timeToMillisecond = "2006-01-02T15:04:05.000Z07:00"
	callsPerPage      = 10_000
	askTimeEvery      = 200 * time.Millisecond
)

func (a *app) callsCommand() *cobra.Command {
	var req ferryv1.ListCallsRequest
	var since, until, verdict string
	cmd := &cobra.Command{
		Use:   "calls SERVICE",
		Short: "List the calls that a service made or received, once they have ended",
		Long: "Calls lists, oldest first, the calls whose outcomes a service has had, or with --incoming " +
			"those that it\n" +
			"has decided. It prints a line for each, which with --json is an object. With --until it succeeds\n" +
			"only once the ledger's time has passed that, so that no more calls can end before it.",
		Example: `  ferry calls port/gate --since 2027-01-05 --until 2027-01-06
  ferry calls customs/clearance --incoming --peer port --verdict rolled-back --since 2h`,
		Args: Arguments(1, 1),
	}
	flags := cmd.Flags()
	flags.BoolVar(&req.Incoming, "incoming", false, "list the calls to the service, not those from it")
	flags.StringVar(&req.Peer, "peer", "", "only calls with this `ledger` or ledger/service")
	flags.StringVar(&verdict, "verdict", "", "only calls that were `executed`, rolled-back, or pending at first")
	flags.StringVar(&since, "since", "",
		"only calls that ended from this `time` on: a date in UTC, an RFC 3339 time, or an age such as 2h")
	flags.StringVar(&until, "until", "", "only calls that ended before this `time`")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		var errSince, errUntil, errVerdict error
		req.SinceUnixMs, errSince = parseTime("--since", since)
		req.UntilUnixMs, errUntil = parseTime("--until", until)
		req.Verdict, errVerdict = parseVerdict(verdict)
		if err := errors.Join(errSince, errUntil, errVerdict); err != nil {
			return usageError{err}
		}
		if until != "" && req.UntilUnixMs < req.SinceUnixMs {
			return usageError{errors.New("--until is before --since")}
		}
		return nil
	}
	a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		req.Service, req.Limit = args[0], callsPerPage
		awaitUntil(ctx, c, &req)
		for {
			page, err := printPage(cmd, c, &req)
			if err != nil {
				return err
			}
			if req.Cursor = page.Next; page.Next == nil {
				return checkComplete(page, req.UntilUnixMs)
			}
		}
	})
	return a.orStored(cmd, func(s *process.Stored, service string, _ []string) error {
		req.Service = service
		return listStored(cmd, s, &req)
	})
}

// awaitUntil returns once the ledger has a final block from the end of the listing or later, or that is not
// to be expected before ctx ends. The listing itself reports what goes wrong.
func awaitUntil(ctx context.Context, c *client.Client, req *ferryv1.ListCallsRequest) {
	until := req.UntilUnixMs
	if deadline, _ := ctx.Deadline(); until == 0 || until > deadline.UnixMilli() {
		return
	}
	empty := &ferryv1.ListCallsRequest{Service: req.Service, SinceUnixMs: until, UntilUnixMs: until}
	for {
		page, err := c.ListCalls(ctx, empty)
		if err != nil || page.TimeUnixMs >= until {
			return
		}
		empty.Cursor = page.Next
		wake.Sleep(ctx, askTimeEvery)
	}
}

func checkComplete(last *ferryv1.ListCallsResponse, untilMs int64) error {
	if last.TimeUnixMs >= untilMs {
		return nil
	}
	return hint.Next(fmt.Errorf("the listing is not complete: the ledger's last final block is from %s, so more "+
		"calls may end before --until", time.UnixMilli(last.TimeUnixMs).UTC().Format(timeToMillisecond)),
		"list again once the ledger has passed that time, or leave --until out to see what has ended so far")
}

// printPage gives each page the whole of --wait, since a listing may be of millions of calls.
func printPage(
	cmd *cobra.Command, c *client.Client, req *ferryv1.ListCallsRequest,
) (*ferryv1.ListCallsResponse, error) {
	wait, _ := cmd.Flags().GetDuration("wait") // appCommand defines it
	ctx, cancel := context.WithTimeout(cmd.Context(), wait)
	defer cancel()
	page, err := c.ListCalls(ctx, req)
	if err != nil {
		return nil, hint.Next(err,
			"the listing is not complete; once the cause is put right, --since can skip what was printed")
	}
	return page, printCalls(cmd, page.Calls)
}

func printCalls(cmd *cobra.Command, calls []*ferryv1.EndedCall) error {
	out := bufio.NewWriter(cmd.OutOrStdout())
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	for _, listed := range calls {
		if call := inspect.EndedCallOf(listed); JSON(cmd) {
			_ = encoder.Encode(call) // Flush reports a failed write.
		} else {
			writeEnded(out, call)
		}
	}
	return out.Flush()
}

func writeEnded(w io.Writer, call inspect.EndedCall) {
	fmt.Fprintf(w, "%s  %s  index %d  %s", call.Time.Format(timeToMillisecond), call.Pair, call.Index,
		ending(call.Verdict, call.Reason))
	if call.Key != "" {
		fmt.Fprintf(w, "  key %q", call.Key)
	} else {
		fmt.Fprintf(w, "  height %d", call.Height)
	}
	if call.Deal != nil {
		for _, leg := range call.Deal.Legs {
			if leg.Pair != call.Pair {
				fmt.Fprintf(w, "  with leg %s index %d", leg.Pair, leg.Index)
			}
		}
	}
	if call.Parent != nil {
		fmt.Fprintf(w, "  parent %s", call.Parent)
	}
	if call.Token != "" {
		fmt.Fprintf(w, "  token %s", inspect.Data(call.Token).Printable())
	}
	if call.Agreed {
		fmt.Fprint(w, "  by agreement")
	}
	if call.Waived {
		fmt.Fprint(w, "  handler waived")
	}
	fmt.Fprintln(w)
}

func parseVerdict(text string) (ferryv1.Verdict, error) {
	switch text {
	case "":
		return ferryv1.Verdict_VERDICT_UNSPECIFIED, nil
	case "executed":
		return ferryv1.Verdict_VERDICT_EXECUTED, nil
	case "rolled-back":
		return ferryv1.Verdict_VERDICT_ROLLED_BACK, nil
	case "pending":
		return ferryv1.Verdict_VERDICT_PENDING, nil
	}
	return 0, fmt.Errorf("--verdict %q is neither executed nor rolled-back, nor pending", text)
}

// parseTime returns Unix milliseconds, or 0 for no text.
func parseTime(flag, text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	// An API's 0 means no bound, so an earlier time becomes the first millisecond.
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		return max(time.Now().Add(-age).UnixMilli(), 1), nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if at, err := time.Parse(layout, text); err == nil {
			return max(at.UnixMilli(), 1), nil
		}
	}
	return 0, fmt.Errorf("%s %q is not a time such as 2027-01-05, 2027-01-05T09:30:00+01:00 or 2h", flag, text)
}
