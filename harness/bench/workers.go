package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/harness/testbed"
	"tidewater.example/ferry/harness/worker"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/cli"
	"tidewater.example/ferry/internal/ops/launch"
)

const (
	// storePatience is how long the workers have, once the faults are over, to commit what is decided.
	storePatience = time.Minute
	pairsPerRead  = 1000
)

// workerCommand is what the testbed runs for each worker.
func workerCommand() *cobra.Command {
	var config worker.Config
	command := &cobra.Command{
		Use:    "worker LEDGER SERVICE STORE",
		Short:  "Serve one of a scenario's services",
		Hidden: true,
		Args:   cli.Arguments(3, 3),
		RunE: func(command *cobra.Command, args []string) error {
			layout := layoutOf(command)
			token, err := identity.LoadToken(layout.Token(args[0], netfile.AppToken))
			if err != nil {
				return err
			}
			ferry, err := client.Open(layout.File, args[0], token)
			if err != nil {
				return err
			}
			defer ferry.Close()
			config.Service, config.Dir = args[1], args[2]
			return worker.Serve(command.Context(), ferry, config, func() { launch.ReportReady("") })
		},
	}
	flags := command.Flags()
	flags.Uint32Var(&config.Copy, "copy", 0, "the number of this copy")
	flags.Uint32Var(&config.Copies, "copies", 1, "how many copies share the service's pairs")
	flags.DurationVar(&config.LeastWait, "least-wait", 0, "the shortest wait in a Vote or a Commit")
	flags.DurationVar(&config.MostWait, "most-wait", 0, "the longest wait in a Vote or a Commit")
	return command
}

// readStores returns the stores of this machine's workers. It gives each the time to commit what its ledger
// has decided. One that is still behind after that is for the checker to find.
func (p *part) readStores(ctx context.Context) (stores []record.Store, err error) {
	if err := p.bed.StartWorkers(ctx); err != nil {
		return nil, err
	}
	deadline := time.Now().Add(storePatience)
	for _, w := range p.bed.Workers {
		if !p.bed.Local(w.Name) {
			continue
		}
		decided, height, err := p.decided(ctx, w)
		for err != nil && time.Now().Before(deadline) && sleepUntil(ctx, time.Now().Add(pollEvery)) == nil {
			decided, height, err = p.decided(ctx, w) // Its ledger may have been dead until now.
		}
		store := record.Store{Ledger: w.Ledger.Name, Service: w.Service, Copy: w.Copy, Due: height}
		for err == nil {
			store.Entries, err = worker.Read(p.layout.NodeData(w.Name))
			if len(store.Entries) >= decided || time.Now().After(deadline) ||
				sleepUntil(ctx, time.Now().Add(pollEvery)) != nil {
				break
			}
		}
		if err == nil {
			store.Offers, err = worker.ReadOffers(p.layout.NodeData(w.Name))
		}
		if err != nil {
			return nil, fmt.Errorf("read the store of worker %s: %w", w.Name, err)
		}
		stores = append(stores, store)
	}
	return stores, nil
}

// decided counts a worker's calls that have their verdicts. Those of all blocks up to height are among them.
func (p *part) decided(ctx context.Context, w testbed.Worker) (count int, height uint32, err error) {
	var pairs []*ferryv1.Pair
	for number := range p.plan.Pairs {
		if pair := p.record.Pair(uint32(number)); pair.To.Ledger == w.Ledger.Name && pair.To.Service == w.Service {
			pairs = append(pairs,
				&ferryv1.Pair{From: pair.From.String(), To: pair.To.String(), Lane: uint32(pair.Lane)})
		}
	}
	height = ^uint32(0)
	for some := range slices.Chunk(pairs, pairsPerRead) {
		response, err := p.bed.Admins[w.Number].Pairs(ctx, &ledgerv1.PairsRequest{Pairs: some})
		if err != nil {
			return 0, 0, err
		}
		for _, status := range response.Pairs {
			count += int(status.Inbound)
		}
		height = min(height, uint32(response.Height))
	}
	return count, height, nil
}
