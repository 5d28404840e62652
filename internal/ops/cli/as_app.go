package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
)

// restartTime is how long a command goes on asking gateways that do not answer. They all restart in place when their
// ledger's machines change.
const restartTime = time.Second

// appCommand completes a command whose first argument is a service, and that acts as an app would:
// through a gateway, with a token.
func (a *app) appCommand(
	cmd *cobra.Command, run func(ctx context.Context, c *client.Client, args []string) error,
) *cobra.Command {
	credentials := credentialFlags(cmd)
	wait := cmd.Flags().Duration("wait", time.Minute, "how long to wait for an answer")
	cmd.GroupID = GroupInspect
	cmd.RunE = a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		ledger, _, err := findService(network, args[0])
		if err != nil {
			return err
		}
		cfg, err := credentials.config(cmd, a.layout(), ledger)
		if err != nil {
			return err
		}
		c, err := client.New(cfg)
		if err != nil {
			return hint.Next(err, "give a token of %s with --token-file or $FERRY_TOKEN", ledger.Name)
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), *wait)
		defer cancel()
		restarting, stop := context.WithTimeout(ctx, restartTime)
		defer stop()
		_, err = patiently(restarting, func() (any, error) { return nil, reach(ctx, cfg) })
		if connect.CodeOf(err) == connect.CodeUnauthenticated {
			return hint.Next(err,
				"give a token of %s with --token-file or $FERRY_TOKEN, or see docs/operate/logins.md", ledger.Name)
		} else if err != nil {
			return a.unread(fmt.Errorf("no gateway of ledger %s answers: %w", ledger.Name, err))
		}
		return run(ctx, c, args)
	})
	return cmd
}

// reach returns nil as soon as one gateway takes the token. The client would wait patiently for that,
// which suits an app but not a person who has forgotten `ferry up`.
func reach(ctx context.Context, cfg client.Config) error {
	gateways := cfg.Gateways
	ctx, cancel := context.WithTimeout(ctx, inspect.ReadTimeout)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	answers := make(chan error, len(gateways))
	for _, gateway := range gateways {
		asking.Go(func() {
			link, err := cfg.Dial(gateway)
			if err == nil {
				defer link.Close()
				_, err = link.Info(ctx, &ferryv1.InfoRequest{})
			}
			// A gateway that has only just started, or has lost its ledger, may serve before the wait ends.
			// Only its own errors have details.
			if failure, ok := errors.AsType[*connect.Error](err); ok && failure.Code() == connect.CodeUnavailable &&
				len(failure.Details()) > 0 {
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
