package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/identity"
	"tidewater.example/ferry/internal/inspect"
	"tidewater.example/ferry/internal/netfile"
	"tidewater.example/ferry/internal/txn"
)

// appCommand completes a command whose first argument is a service, and that acts as an app would:
// through a gateway, with a token.
func (a *app) appCommand(cmd *cobra.Command, run func(ctx context.Context, c *client.Client, args []string) error) *cobra.Command {
	tokenFile := cmd.Flags().String("token-file", "", "the `file` of the app's token (default $FERRY_TOKEN, or else the ledger's \"app\" token)")
	wait := cmd.Flags().Duration("wait", time.Minute, "how long to wait for an answer")
	cmd.GroupID = GroupInspect
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		network, err := a.network()
		if err != nil {
			return err
		}
		ledger, _, err := findService(network, args[0])
		if err != nil {
			return err
		}
		token := os.Getenv("FERRY_TOKEN")
		if token == "" || *tokenFile != "" {
			if token, err = identity.LoadToken(cmp.Or(*tokenFile, a.layout().Token(ledger.Name, netfile.AppToken))); err != nil {
				return WithNext(err, "give --token-file or $FERRY_TOKEN; the admin of %s makes tokens with `ferry admin token create`", ledger.Name)
			}
		}
		c, err := client.Open(a.layout().File, ledger.Name, token)
		if err != nil {
			return WithNext(err, "give a token of %s with --token-file or $FERRY_TOKEN", ledger.Name)
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), *wait)
		defer cancel()
		if err := reach(ctx, ledger.Gateways, token); connect.CodeOf(err) == connect.CodeUnauthenticated {
			return WithNext(err, "give a token of %s with --token-file or $FERRY_TOKEN", ledger.Name)
		} else if err != nil {
			return a.unread(fmt.Errorf("no gateway of ledger %s answers: %w", ledger.Name, err))
		}
		return run(ctx, c, args)
	}
	return cmd
}

// reach returns nil as soon as one gateway takes the token. The client would wait patiently for that,
// which suits an app but not a person who has forgotten `ferry up`.
func reach(ctx context.Context, gateways []netfile.Gateway, token string) error {
	ctx, cancel := context.WithTimeout(ctx, inspect.ReadTimeout)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	answers := make(chan error, len(gateways))
	for _, gateway := range gateways {
		asking.Go(func() {
			link, err := client.Dial(client.Gateway{Address: gateway.Address, Key: gateway.Key[:]}, token)
			if err == nil {
				defer link.Close()
				_, err = link.Info(ctx, &ferryv1.InfoRequest{})
			}
			// A gateway that has only just started, or has lost its ledger, may serve before the wait ends.
			// Only its own errors have details.
			if failure, ok := errors.AsType[*connect.Error](err); ok && failure.Code() == connect.CodeUnavailable && len(failure.Details()) > 0 {
				err = nil
			}
			answers <- err
		})
	}
	var failures []error
	for range gateways {
		err := <-answers
		if err == nil {
			return nil
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

func (a *app) callCommand() *cobra.Command {
	var call client.Call
	var payloadFile string
	var detach bool
	cmd := &cobra.Command{
		Use:   "call FROM TO [PAYLOAD]",
		Short: "Call a service and wait for the outcome",
		Long:  "Call a service and wait for the outcome. The exit code is 0 only if the call is executed, or with --detach, saved.",
		Example: `  ferry call port/echo customs/echo hello
  ferry call port/gate customs/clearance --payload-file declaration.json --key declare-s1`,
		Args: Arguments(2, 3),
	}
	flags := cmd.Flags()
	flags.StringVar(&call.Key, "key", "", "the call's key, under which it is saved at most once (default a random one)")
	flags.StringVar(&call.After, "after", "", "refuse the call unless the one with this `key` is saved on the same pair")
	flags.Uint8Var(&call.Lane, "lane", 0, "the pair's lane, 0 to 255")
	flags.DurationVar(&call.Timeout, "timeout", 10*time.Minute, "how long the destination has to execute it")
	flags.StringVar(&payloadFile, "payload-file", "", "read the payload from this `file`, or from standard input if it is -")
	flags.BoolVar(&detach, "detach", false, "return once the call is saved")
	// A refusal uses up the key, so what can be seen to be wrong is caught here. Nor does typing count against --wait.
	cmd.PreRunE = func(cmd *cobra.Command, args []string) (err error) {
		if err := a.checkCall(args[0], args[1], call); err != nil {
			return err
		}
		call.Payload, err = readPayload(cmd, args[2:], payloadFile)
		return err
	}
	return a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		call.From, call.To, call.Resent = args[0], args[1], call.Key != ""
		call.Key = cmp.Or(call.Key, strings.ToLower(rand.Text()))
		saved, err := c.Send(ctx, call)
		if errors.Is(err, client.ErrUnknown) {
			return WithNext(err, "send it again with --key %s, never under a new key", quote(call.Key))
		} else if err != nil {
			return WithNext(err, "put the cause right, and send it under a new key")
		}
		var status *ferryv1.CallStatus
		if detach {
			status, err = c.Lookup(ctx, call.From, saved.Key)
		} else {
			status, err = c.Await(ctx, call.From, saved)
		}
		if err != nil {
			return WithNext(fmt.Errorf("call %q is saved with index %d and goes on, but its outcome was not heard: %w", saved.Key, saved.Index, err),
				"see what it waits for: `ferry trace%s %s`", a.pathFlags(), quote(saved.Key))
		}
		if err := printCall(cmd, status, saved.Duplicate); err != nil || detach || status.Verdict == ferryv1.Verdict_VERDICT_EXECUTED {
			return err
		}
		return ErrReported
	})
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
	case call.Timeout < time.Millisecond || call.Timeout > txn.MaxTimeout:
		return usageError{fmt.Errorf("--timeout must be from 1ms to %v", txn.MaxTimeout)}
	}
	return cmp.Or(checkKey(cmp.Or(call.Key, "random")), checkKey(cmp.Or(call.After, "none")))
}

func checkKey(key string) error {
	if key == "" || len(key) > txn.MaxKeyBytes || !utf8.ValidString(key) {
		return usageError{fmt.Errorf("%.40q is not a key: want 1 to %d bytes of UTF-8", key, txn.MaxKeyBytes)}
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
		payload, err = io.ReadAll(io.LimitReader(input, txn.MaxPayloadBytes+1))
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
	if len(payload) > txn.MaxPayloadBytes {
		return nil, WithNext(fmt.Errorf("the payload is over the limit of %d bytes", txn.MaxPayloadBytes), "send the document's hash in its place")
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
	if call.Index > 0 {
		fmt.Fprintf(w, "pair\t%s\nindex\t%d\n", call.Pair, call.Index)
	}
	fmt.Fprintf(w, "stage\t%s\n", call.Stage)
	if call.Verdict != "" {
		fmt.Fprintf(w, "verdict\t%s\nresult\t%q\n", strings.TrimSuffix(call.Verdict+": "+call.Reason, ": "), call.Result)
	}
}

func (a *app) queryCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "query SERVICE [INPUT]", Short: "Read a service's finalized state through its contract", Args: Arguments(1, 2)}
	return a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		output, err := c.Query(ctx, args[0], []byte(strings.Join(args[1:], "")))
		if err != nil {
			return WithNext(err, "check that the service's contract has a Query handler, and what input it takes")
		}
		return Print(cmd, map[string]any{"output": inspect.Data(output)}, func(w io.Writer) { fmt.Fprintln(w, inspect.Data(output).Printable()) })
	})
}

func (a *app) cancelCommand() *cobra.Command {
	return a.keyCommand("cancel", "Ask the destination to roll a call back if it is still undecided", (*client.Client).Cancel)
}

func (a *app) withdrawCommand() *cobra.Command {
	return a.keyCommand("withdraw", "Bar a key for ever, unless a call is already saved under it", (*client.Client).Withdraw)
}

func (a *app) keyCommand(verb, short string, do func(*client.Client, context.Context, string, string) (*ferryv1.CallStatus, error)) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " FROM KEY", Short: short, Args: Arguments(2, 2)}
	cmd.PreRunE = func(_ *cobra.Command, args []string) error { return checkKey(args[1]) }
	return a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		status, err := do(c, ctx, args[0], args[1])
		if errors.As(err, new(*client.Refusal)) {
			return WithNext(err, "see which service has that key with `ferry trace%s %s`", a.pathFlags(), quote(args[1]))
		} else if err != nil {
			return WithNext(err, "it is safe to run this again; `ferry trace%s %s` shows the call", a.pathFlags(), quote(args[1]))
		}
		return printCall(cmd, status, false)
	})
}
