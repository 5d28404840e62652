package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/route"
)

func (a *app) proofCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "proof SERVICE [KEY]",
		Short: "Export the proof of an outcome, or with --caller of a verdict",
		Args:  Arguments(1, 2),
	}
	flags := cmd.Flags()
	out := flags.String("out", "", "write the proof to this `file` (default standard output)")
	withParent := flags.Bool("with-parent", false,
		"let the proof of a handler's call show which call's handler made it")
	caller := flags.String("caller", "", "prove the service's own verdict on a call from this `ledger/service`")
	lane := flags.Uint8("lane", 0, "with --caller, the call's lane")
	index := flags.Uint64("index", 0, "with --caller, the call's index")
	height := flags.Uint64("height", 0, "with --caller, the block that decided the call")
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		switch {
		case len(args) == 2 && *caller == "" && *lane == 0 && *index == 0 && *height == 0:
			return checkKey(args[1])
		case len(args) == 1 && *caller != "" && *index > 0 && *height > 0 && !*withParent:
			return nil
		}
		return usageError{errors.New("give a KEY to prove an outcome, or else only --caller, --index, --height and " +
			"any --lane to prove a verdict")}
	}
	a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if *caller != "" {
			proof, err := c.ProveVerdict(ctx, &ferryv1.Pair{From: *caller, To: args[0], Lane: uint32(*lane)},
				*index, *height)
			if proof == nil {
				return hint.Next(err, "`ferry calls%s %s --incoming` lists each decided call's index and height",
					a.pathFlags(), hint.Quote(args[0]))
			}
			return a.exportProof(cmd, *out, proof, err)
		}
		prove := c.Prove
		if *withParent {
			prove = c.ProveWithParent
		}
		proof, err := prove(ctx, args[0], args[1])
		if proof == nil {
			return hint.Next(err, "a proof needs a settled call, and the store if that has documents; "+
				"`ferry trace%s %s` shows where this call is",
				a.pathFlags(), hint.Quote(args[1]))
		}
		return a.exportProof(cmd, *out, proof, err)
	})
	return a.orStored(cmd, func(s *process.Stored, service string, args []string) error {
		if peer, from, _ := strings.Cut(*caller, "/"); *caller != "" {
			call := event.Place{Peer: peer, Pair: route.Pair{From: from, To: service, Lane: *lane}, Index: *index}
			exported, err := proof.ExportVerdict(cmd.Context(), s, call, *height)
			return a.exportStored(cmd, *out, exported, err)
		}
		exported, err := proof.Export(cmd.Context(), s, service, args[1])
		if err == nil && !*withParent {
			exported.Parent = nil
		}
		return a.exportStored(cmd, *out, exported, err)
	})
}

// exportProof writes a proof that lacks a salt too, and then fails, so that no script goes on to erase that document.
func (a *app) exportProof(cmd *cobra.Command, path string, proof []byte, unsalted error) error {
	if err := a.export(cmd, "proof", path, proof); err != nil {
		return err
	}
	return hint.Next(unsalted, "this proof is good for the call; get another before you erase that document")
}

// export writes what `verify` reads to a file, or to standard output if there is no path.
func (a *app) export(cmd *cobra.Command, what, path string, content []byte) error {
	if path == "" {
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "%s\n", content)
		return err
	}
	if err := netfile.Save(path, content, 0o600); err != nil {
		return err
	}
	return Print(cmd, map[string]string{what: path}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s. Check it with `ferry verify%s %s`.\n", path, a.pathFlags(), hint.Quote(path))
	})
}
