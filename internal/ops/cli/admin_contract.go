package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) adminContractCommand() *cobra.Command {
	return group("contract", "Deploy contracts as WebAssembly modules", a.contractUploadCommand(),
		a.contractActivateCommand(), a.contractDropCommand(), a.contractLimitCommand())
}

func (a *app) contractUploadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "upload LEDGER CONTRACT FILE",
		Short:   "Check a module, and put it in a ledger's state as a contract's next",
		Example: "  ferry admin contract upload carrier titles titles.wasm",
		Args:    Arguments(3, 3),
	}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := registry.CheckContractName(args[1]); err != nil {
			return usageError{err}
		}
		module, code, err := readModule(args[2])
		if err != nil {
			return err
		}
		s.result.Details["sha256"] = module.Hash
		s.result.Next = fmt.Sprintf("run `ferry admin contract activate%s %s %s`", a.pathFlags(), args[0], args[1])
		return s.on(args[0], "upload a module of "+args[1], func(client *admin.Admin) (uint64, error) {
			return client.UploadModule(ctx, args[1], module, code)
		})
	})
}

func (a *app) contractActivateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "activate LEDGER CONTRACT",
		Short:   "Have a contract's services run its uploaded module, once the nodes have compiled it",
		Example: "  ferry admin contract activate carrier titles --at 120000",
		Args:    Arguments(2, 2),
	}
	var request admin.Activation
	flags := cmd.Flags()
	flags.Func("sha256", "go ahead only if the uploaded module has this `hash`",
		func(text string) error { return request.Hash.UnmarshalText([]byte(text)) })
	flags.Uint64Var(&request.Height, "at", 0, "the `height` of the first block to run it (default the next)")
	flags.StringSliceVar(&request.Without, "without", nil, "go ahead though these `nodes` have not compiled it")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		request.Contract = args[1]
		return s.on(args[0], "activate the module of "+args[1], func(client *admin.Admin) (uint64, error) {
			d, height, err := client.ActivateModule(ctx, request)
			if s.result.Details["sha256"] = d.Active.Hash; d.From != 0 {
				s.result.Details["sha256"], s.result.Details["from_height"] = d.Staged.Hash, d.From
			}
			if errors.Is(err, admin.ErrNotOnEveryNode) {
				err = hint.Next(err, "mend those nodes or the module, or go ahead with --without NODE")
			}
			return height, err
		})
	})
}

func (a *app) contractDropCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drop LEDGER CONTRACT",
		Short: "Delete a contract's uploaded module, and call off its activation",
		Args:  Arguments(2, 2),
	}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		return s.on(args[0], "drop the next module of "+args[1], func(client *admin.Admin) (uint64, error) {
			return client.DropModule(ctx, args[1])
		})
	})
}

func (a *app) contractLimitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "limit LEDGER CONTRACT",
		Short:   "Set the fuel and memory of a contract's module",
		Example: "  ferry admin contract limit carrier titles --fuel 100_000_000",
		Args:    Arguments(2, 2),
	}
	var limits registry.ModuleLimits
	flags := cmd.Flags()
	flags.Int64Var(&limits.Fuel, "fuel", 0, fmt.Sprintf("the `fuel` of one run, at first %d", registry.DefaultFuel))
	flags.Int64Var(&limits.BlockFuel, "block-fuel", 0,
		fmt.Sprintf("the `fuel` of one service in one block, at first %d", registry.DefaultBlockFuel))
	flags.IntVar(&limits.MemoryMiB, "memory-mib", 0,
		fmt.Sprintf("the memory of one run, at first %d `MiB`", registry.LeastMemoryMiB))
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if limits == (registry.ModuleLimits{}) {
			return usageError{errors.New("give --fuel, --block-fuel or --memory-mib")}
		} else if err := limits.Or(registry.DefaultModuleLimits).Validate(); err != nil {
			return usageError{err}
		}
		return s.on(args[0], "set the limits of "+args[1], func(client *admin.Admin) (uint64, error) {
			return client.LimitModule(ctx, args[1], limits)
		})
	})
}

// writeModules is the part of `admin show` for contracts that are modules.
func writeModules(w io.Writer, r *registry.Registry, reports []admin.Report) {
	if len(r.Deployments) == 0 {
		return
	}
	fmt.Fprintln(w, "\nCONTRACT\tFUEL\tBLOCK FUEL\tMEMORY\tMODULE\tSTANDING")
	for _, d := range r.Deployments {
		row := func(m registry.Module, standing string) {
			fmt.Fprintf(w, "%s\t%d\t%d\t%d MiB\t%v\t%s\n", d.Contract, d.Limits.Fuel, d.Limits.BlockFuel,
				d.Limits.MemoryMiB, m.Hash, standing)
		}
		if d.IsActive() {
			row(d.Active, "active")
		}
		if d.Staged != (registry.Module{}) {
			row(d.Staged, standingOfStaged(d, reports))
		}
	}
}

func standingOfStaged(d registry.Deployment, reports []admin.Report) string {
	if !d.Uploaded {
		return "partly uploaded"
	}
	standing, compiled := "uploaded", 0
	if d.From != 0 {
		standing = fmt.Sprint("active from block ", d.From)
	}
	for _, report := range reports {
		switch found, finished := report.On(d.Staged); {
		case found.Refusal != "":
			return fmt.Sprintf("refused by %s: %s", report.Node, inspect.Data(found.Refusal).Printable())
		case finished:
			compiled++
		}
	}
	return fmt.Sprintf("%s, compiled on %d of %d nodes", standing, compiled, len(reports))
}
