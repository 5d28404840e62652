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
	"unicode/utf8"

	"github.com/spf13/cobra"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/wire/limit"
)

func (a *app) callCommand() *cobra.Command {
	var call client.Call
	var payloadFile string
	cmd := &cobra.Command{
		Use:   "call FROM TO [PAYLOAD]",
		Short: "Call a service and wait for the outcome",
		Long: "Call a service and wait for the outcome. The exit code is 0 only if the call is executed, or with " +
			"--detach, saved.",
		Example: `  ferry call port/echo customs/echo hello
  ferry call port/gate customs/clearance --payload-file declaration.json --key declare-s1
  ferry call port/echo customs/echo "bill of lading" --attach bill.pdf`,
		Args: Arguments(2, 3),
	}
	flags, detach := cmd.Flags(), addCallFlags(cmd, &call)
	flags.StringVar(&payloadFile,
		"payload-file", "", "read the payload from this `file`, or from standard input if it is -")
	flags.BoolVar(&call.Long, "long", false, "let the destination defer the call, and end it before its deadline")
	files := flags.StringArray("attach", nil, attachHelp)
	flags.Bool("verdict", false, "return with the destination's verdict, a block before the outcome")
	// A refusal uses up the key, so what can be seen to be wrong is caught here. Nor does typing count against --wait.
	cmd.PreRunE = func(cmd *cobra.Command, args []string) (err error) {
		if verdict, _ := flags.GetBool("verdict"); verdict && *detach {
			return usageError{errors.New("give --verdict or --detach, not both")}
		}
		if err := cmp.Or(a.checkCall(args[0], args[1], call), checkAttachments(*files)); err != nil {
			return err
		}
		call.Payload, err = readPayload(cmd, args[2:], payloadFile)
		return err
	}
	return a.appCommand(cmd, func(_ context.Context, c *client.Client, args []string) error {
		call.From, call.To = args[0], args[1]
		return a.sendCall(cmd, c, call, *detach, *files)
	})
}

// addCallFlags adds those that a call and a deal share.
func addCallFlags(cmd *cobra.Command, call *client.Call) (detach *bool) {
	flags := cmd.Flags()
	flags.StringVar(&call.Key, "key", "", "the call's key, under which it is saved at most once (default a random one)")
	flags.StringVar(&call.After,
		"after", "", "refuse the call unless the one with this `key` is saved on the same pair")
	flags.Uint8Var(&call.Lane, "lane", 0, "the pair's lane, 0 to 255")
	flags.DurationVar(&call.Timeout, "timeout", 10*time.Minute, "how long the destination has to execute it")
	return flags.Bool("detach", false, "return once the call is saved")
}

// afterSend adds the next step to the error of a call that may not be saved.
func afterSend(err error, call client.Call) error {
	failed, ok := errors.AsType[*client.CallError](err)
	if !ok || !errors.Is(err, client.ErrUnknown) {
		return hint.Next(err, "put the cause right, and send it under a new key")
	}
	if refusal, ok := errors.AsType[*client.Refusal](err); ok && errors.Is(refusal, client.ErrUnknown) {
		return hint.Next(err, "it may have run, so do not send it under a new key until the records of %s "+
			"show that it has not", cmp.Or(call.To, "its legs"))
	}
	return hint.Next(err, "send it again with --key %s, never under a new key", hint.Quote(failed.Key))
}

func (a *app) sendCall(cmd *cobra.Command, c *client.Client, call client.Call, detach bool, files ...[]string) error {
	ctx, cancel := afresh(cmd)
	defer cancel()
	saved, err := attachAndSend(cmd, c, call, files)
	if err != nil {
		return err
	}
	if len(slices.Concat(files...)) > 0 {
		ctx, cancel = afresh(cmd)
		defer cancel()
	}
	var status *ferryv1.CallStatus
	show := printCall
	switch verdict, _ := cmd.Flags().GetBool("verdict"); { // A deal has no such flag.
	case detach:
		status, err = c.Lookup(ctx, call.From, saved.Key)
	case verdict:
		show = printVerdict
		status, err = awaitVerdict(ctx, c, call.From, saved)
	default:
		status, err = c.Await(ctx, call.From, saved)
	}
	if err != nil {
		return hint.Next(fmt.Errorf("call %q is saved with index %d and goes on, but its outcome was not heard: %w",
			saved.Key, saved.Index, err),
			"see what it waits for: `ferry trace%s %s`", a.pathFlags(), hint.Quote(saved.Key))
	}
	if err := show(cmd, status, saved.Duplicate); err != nil || detach ||
		status.Verdict == ferryv1.Verdict_VERDICT_EXECUTED {
		return err
	}
	return ErrReported
}

func (a *app) checkCall(from, to string, call client.Call) error {
	network, err := a.network()
	if err != nil {
		return err
	}
	source, _, err := findService(network, from)
	if err != nil {
		return err
	}
	// The source may have a peer that this copy of the network file lacks.
	switch destination, service, _ := strings.Cut(to, "/"); {
	case netfile.CheckName(destination) != nil || netfile.CheckName(service) != nil:
		return usageError{fmt.Errorf("%q is not a service: want LEDGER/SERVICE", to)}
	case destination == source.Name:
		return usageError{errors.New("a call goes to a service on another ledger")}
	case call.Timeout < time.Millisecond || call.Timeout > limit.Timeout:
		return usageError{fmt.Errorf("--timeout must be from 1ms to %v", limit.Timeout)}
	}
	return cmp.Or(checkKey(cmp.Or(call.Key, "random")), checkKey(cmp.Or(call.After, "none")))
}

func checkKey(key string) error {
	if key == "" || len(key) > limit.KeyBytes || !utf8.ValidString(key) {
		return usageError{fmt.Errorf("%.40q is not a key: want 1 to %d bytes of UTF-8", key, limit.KeyBytes)}
	}
	return nil
}

func readPayload(cmd *cobra.Command, args []string, path string) ([]byte, error) {
	if path == "" {
		return []byte(strings.Join(args, "")), nil
	}
	if len(args) > 0 {
		return nil, usageError{errors.New("give the payload as an argument or with --payload-file, not both")}
	}
	input := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	// A read of a terminal cannot be interrupted, so Ctrl-C leaves it to end with the process.
	var payload []byte
	read := make(chan error, 1)
	go func() {
		var err error
		payload, err = io.ReadAll(io.LimitReader(input, limit.PayloadBytes+1))
		read <- err
	}()
	select {
	case <-cmd.Context().Done():
		return nil, fmt.Errorf("nothing was sent: %w", cmd.Context().Err())
	case err := <-read:
		if err != nil {
			return nil, err
		}
	}
	if len(payload) > limit.PayloadBytes {
		return nil, hint.Next(fmt.Errorf("the payload is over the limit of %d bytes", limit.PayloadBytes),
			"send it as a document, with --attach")
	}
	return payload, nil
}

func printCall(cmd *cobra.Command, status *ferryv1.CallStatus, duplicate bool) error {
	call := inspect.CallOf(status)
	return Print(cmd, struct {
		inspect.Call
		Duplicate bool `json:"duplicate,omitempty"`
	}{call, duplicate}, func(w io.Writer) {
		writeCall(w, call)
		if duplicate {
			fmt.Fprintln(w, "note\tit was already saved under this key, and did not run again")
		}
	})
}

func writeCall(w io.Writer, call inspect.Call) {
	fmt.Fprintf(w, "key\t%q\n", call.Key)
	if writeLegs(w, call.Deal, call.Reason); call.Index > 0 && call.Deal == nil {
		fmt.Fprintf(w, "pair\t%s\nindex\t%d\n", call.Pair, call.Index)
	}
	writeAttachments(w, "attached", call.Attachments)
	fmt.Fprintf(w, "stage\t%s\n", call.Stage)
	if call.InvokedHeight > 0 {
		fmt.Fprintf(w, "invoked\tin block %d, which the withdrawal does not undo\n", call.InvokedHeight)
	}
	if call.Pending {
		fmt.Fprintln(w, "verdict\tpending")
	}
	if call.Verdict != "" {
		fmt.Fprintf(w, "verdict\t%s\nresult\t%q\n", ending(call.Verdict, call.Reason), call.Result)
	}
	writeAttachments(w, "with result", call.ResultAttachments)
}
