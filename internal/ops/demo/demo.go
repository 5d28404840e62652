// Package demo starts a small network of real processes, runs the trade example on it, and checks
// what the ledgers then hold. The running binary must host trade's contracts.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/examples/trade"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/cli"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/launch"
)

const timeLimit = 50 * time.Second

// Command is `ferry demo`.
func Command() *cobra.Command {
	var keep string
	cmd := &cobra.Command{
		Use:     "demo",
		Short:   "Start a small network, make some calls, check them and stop",
		GroupID: cli.GroupRun,
		Args:    cli.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			dir := keep
			if dir == "" {
				if dir, err = os.MkdirTemp("", "ferry-demo-"); err != nil {
					return err
				}
				defer os.RemoveAll(dir)
			}
			story := cmd.OutOrStdout()
			if cli.JSON(cmd) {
				story = cmd.ErrOrStderr()
			}
			steps, err := run(cmd.Context(), netfile.In(dir), story)
			if err != nil {
				return hint.Next(err, "run `ferry demo --keep DIR` with a new directory, and read DIR/logs")
			}
			return cli.Print(cmd, map[string]any{"steps": steps}, func(w io.Writer) {
				fmt.Fprintln(w, "\nEvery check passed. For a network that stays up: ferry init && ferry up")
			})
		},
	}
	cmd.Flags().StringVar(&keep, "keep", "", "make the network in this `directory`, and leave its files there")
	return cmd
}

func plan() netfile.Plan {
	ledger := func(service contract.Address, callers ...string) netfile.LedgerPlan {
		return netfile.LedgerPlan{Ledger: netfile.Ledger{
			Name: service.Ledger, BlockMS: 200, JitterMS: 20, FinalityMS: 100, Rules: broker.NewestRules,
			Services: []netfile.Service{{Name: service.Service, Contract: service.Ledger, Callers: callers}},
			// A ledger that names no version of a contract runs its first.
			ContractVersions: broker.BuildWith(trade.Contracts()).Newest().Contracts,
		}}
	}
	return netfile.Plan{Name: "demo", Relays: 3, Ledgers: []netfile.LedgerPlan{
		ledger(trade.Port, trade.Bank.String()),
		ledger(trade.Customs, trade.Port.String(), trade.Bank.String()),
		ledger(trade.Bank),
		ledger(trade.Carrier, trade.Port.String(), trade.Bank.String()),
	}}
}

func run(ctx context.Context, layout netfile.Layout, out io.Writer) (steps []step, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeLimit)
	defer cancel()
	network, err := netfile.Generate(layout, plan())
	if err != nil {
		return nil, err
	}
	var group launch.Group
	defer func() { err = errors.Join(err, group.Stop()) }()
	if err := group.StartAll(ctx, launch.Specs(layout, network.Processes())); err != nil {
		return nil, err
	}
	fmt.Fprintf(out, "Started %d ledgers, each with a gateway, and %d relays: %d processes.\n",
		len(network.Ledgers), len(network.Relays), len(network.Processes()))

	s := &story{out: out, clients: map[string]*client.Client{}}
	for _, ledger := range network.Ledgers {
		token, err := identity.LoadToken(layout.Token(ledger.Name, netfile.AppToken))
		if err != nil {
			return nil, err
		}
		if s.clients[ledger.Name], err = client.Open(layout.File, ledger.Name, token); err != nil {
			return nil, err
		}
		defer s.clients[ledger.Name].Close()
	}
	s.tell(ctx)
	return s.steps, s.err
}
