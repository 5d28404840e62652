package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/wire/proof"
)

const fromUsage = "read a backup in this `directory`, or with \"archive\" the ledger's archive, and no running ledger"

// readStored lends the copy of a ledger that a flag names, and says where that ends.
func (a *app) readStored(
	cmd *cobra.Command, network *netfile.Network, ledger *netfile.Ledger, from string, use func(*process.Stored) error,
) error {
	if from == "archive" {
		from = ""
	}
	return process.ReadStored(cmd.Context(), a.recoveryConfig(), network, ledger, from, func(s *process.Stored) error {
		last, err := s.Block(cmd.Context(), s.Height)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "This copy of %s ends at block %d, of %s.\n", ledger.Name, s.Height,
			time.UnixMilli(last.GetTimeUnixMs()).UTC().Format(timeToMillisecond))
		if s.Doubt != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "The ledger may not have ended there: %v.\n", s.Doubt)
		}
		if err := process.CheckKept(s.Lineage); err != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "Its outcomes may not hold: %v.\n", err)
		}
		return use(s)
	})
}

// orStored gives an appCommand the flag --from, with which it runs on a copy of its service's ledger.
func (a *app) orStored(
	cmd *cobra.Command, run func(s *process.Stored, service string, args []string) error,
) *cobra.Command {
	from, live := cmd.Flags().String("from", "", fromUsage), cmd.RunE
	stored := a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		ledger, service, err := findService(network, args[0])
		if err != nil {
			return err
		}
		return a.readStored(cmd, network, ledger, *from, func(s *process.Stored) error { return run(s, service, args) })
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("from") {
			return stored(cmd, args)
		}
		return live(cmd, args)
	}
	return cmd
}

func listStored(cmd *cobra.Command, s *process.Stored, req *ferryv1.ListCallsRequest) error {
	if s.View.Registry().Service(req.Service) == nil {
		return hint.Next(fmt.Errorf("this copy of %s has no service %s", s.Name(), req.Service), "check its name")
	}
	first, err := s.Since(cmd.Context(), req.SinceUnixMs)
	if err != nil {
		return err
	}
	page := new(ferryv1.ListCallsResponse)
	for height := min(first, s.Height); height <= s.Height; height++ {
		block, err := s.Block(cmd.Context(), height)
		if err != nil {
			return hint.Next(err, "the listing is not complete; --since can skip that block")
		}
		if page.TimeUnixMs = block.GetTimeUnixMs(); req.UntilUnixMs != 0 && page.TimeUnixMs >= req.UntilUnixMs {
			break
		} else if height < first {
			continue
		}
		if page.Calls, err = s.EndedIn(block, req); err == nil {
			err = printCalls(cmd, page.Calls)
		}
		if err != nil {
			return err
		}
	}
	return checkComplete(page, req.UntilUnixMs)
}

// exportStored writes a proof as a gateway would have given it.
func (a *app) exportStored(cmd *cobra.Command, path string, exported *proof.Proof, err error) error {
	if errors.Is(err, proof.ErrNoCall) || errors.Is(err, proof.ErrNotSettled) || errors.Is(err, proof.ErrNoVerdict) {
		return hint.Next(err, "`ferry calls` with the same --from lists the calls that had ended in this copy")
	} else if err != nil {
		return err
	}
	encoded, err := json.MarshalIndent(exported, "", "  ")
	if err != nil {
		return err
	}
	if _, refs := exported.Documents(); len(refs) > 0 {
		fmt.Fprintln(cmd.ErrOrStderr(), "This proof names documents, and cannot prove their content: only a gateway "+
			"has their salts.")
	}
	return a.export(cmd, "proof", path, encoded)
}
