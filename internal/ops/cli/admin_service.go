package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

const stallLimitHelp = "how long a call may be not ready at the head of its pair"

func (a *app) serviceAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "add LEDGER/SERVICE CONTRACT",
		Short:   "Add a service",
		Example: "  ferry admin service add customs/clearance worker --callers port/gate",
		Args:    Arguments(2, 2),
	}
	callers := cmd.Flags().StringSlice("callers", nil,
		"who may call it: ledger/service, ledger/* or * (default nobody)")
	stallLimit := cmd.Flags().Duration("stall-limit", registry.DefaultStallLimit, stallLimitHelp)
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		l, name, err := findService(s.network, args[0])
		if err != nil {
			return err
		}
		if *stallLimit < time.Millisecond {
			return usageError{errors.New("--stall-limit must be at least 1ms")}
		}
		service := registry.Service{
			Name: name, Contract: args[1], Callers: *callers, StallLimitMs: stallLimit.Milliseconds(),
		}
		return s.on(l.Name, "add service "+name, func(client *admin.Admin) (uint64, error) {
			if err := client.AddContract(ctx, service.Contract); err != nil {
				return 0, adviseUpgrade(err, l.Name+" --contract "+service.Contract+"=VERSION")
			}
			return client.Apply(ctx, func(r *registry.Registry) (registry.Change, error) {
				old := r.Service(name)
				if old != nil &&
					(old.StallLimit() != service.StallLimit() || !slices.Equal(old.Callers, service.Callers)) {
					return registry.Change{}, hint.Next(fmt.Errorf("%s exists, with other settings", args[0]),
						"change it with `ferry admin service set` or `ferry admin caller`")
				}
				return registry.Change{SetService: &service}, nil
			})
		})
	})
}

func (a *app) serviceSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "set LEDGER/SERVICE", Short: "Set a service's stall limit, or how long it keeps documents",
		Example: "  ferry admin service set customs/desk --keep-documents 10y", Args: Arguments(1, 1),
	}
	stallLimit := cmd.Flags().Duration("stall-limit", 0, stallLimitHelp)
	keep := cmd.Flags().String("keep-documents", "",
		"erase each document, those of the past too, this `period` after its last call has ended: 90d, 10y or forever")
	cmd.MarkFlagsMutuallyExclusive("stall-limit", "keep-documents")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if cmd.Flags().Changed("keep-documents") {
			return s.keepDocuments(ctx, args[0], *keep)
		}
		if *stallLimit < time.Millisecond {
			return usageError{errors.New("give a --stall-limit of at least 1ms, or --keep-documents")}
		}
		return s.editService(ctx, args[0], "set the stall limit of", func(service *registry.Service) error {
			service.StallLimitMs = stallLimit.Milliseconds()
			return nil
		})
	})
}

func (a *app) callerAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "add LEDGER/SERVICE CALLER", Short: "Allow a caller: ledger/service, ledger/* or *", Args: Arguments(2, 2),
	}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := netfile.CheckCaller(args[1]); err != nil {
			return usageError{err}
		}
		return s.editService(ctx, args[0], "allow "+args[1]+" to call", func(service *registry.Service) error {
			if !slices.Contains(service.Callers, args[1]) {
				service.Callers = append(service.Callers, args[1])
			}
			return nil
		})
	})
}

func (a *app) callerRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "remove LEDGER/SERVICE CALLER", Short: "Take an entry off a service's callers", Args: Arguments(2, 2),
	}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := netfile.CheckCaller(args[1]); err != nil {
			return usageError{err}
		}
		return s.editService(ctx, args[0], "remove caller "+args[1]+" of", func(service *registry.Service) error {
			if err := s.removing("caller "+args[0]+" "+args[1], slices.Contains(service.Callers, args[1]),
				fmt.Errorf("%s has no entry %s: its callers are %s", args[0], args[1], hint.Some(service.Callers)),
			); err != nil {
				return err
			}
			service.Callers = slices.DeleteFunc(service.Callers, func(caller string) bool { return caller == args[1] })
			if ledger, name, _ := strings.Cut(args[1], "/"); service.Allows(ledger, name) {
				s.result.Next = fmt.Sprintf("%s can still call, through a wider entry among %s", args[1],
					hint.Some(service.Callers))
			}
			return nil
		})
	})
}

func (s *session) editService(ctx context.Context, address, verb string, edit func(*registry.Service) error) error {
	l, name, err := findService(s.network, address)
	if err != nil {
		return err
	}
	return s.on(l.Name, verb+" "+name, func(client *admin.Admin) (uint64, error) {
		return client.EditService(ctx, name, edit)
	})
}
