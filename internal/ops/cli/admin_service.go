package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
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
		Use: "set LEDGER/SERVICE --stall-limit DURATION", Short: "Set a service's stall limit", Args: Arguments(1, 1),
	}
	stallLimit := cmd.Flags().Duration("stall-limit", 0, stallLimitHelp)
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if *stallLimit < time.Millisecond {
			return usageError{errors.New("give a --stall-limit of at least 1ms")}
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
			if !slices.Contains(service.Callers, args[1]) {
				return fmt.Errorf("%s has no entry %s: its callers are %s", args[0], args[1],
					hint.Some(service.Callers))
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

func (a *app) tokenCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create LEDGER NAME --services SERVICE,...",
		Short: "Make a token, or change the services of one",
		Long: "Make a token, or change the services of one. The secret goes to a file that only you can read; the " +
			"ledger learns only its hash.",
		Args: Arguments(2, 2),
	}
	services := cmd.Flags().StringSlice("services", nil, "the services that its holder may act as, or * for all")
	var hash identity.TokenHash
	cmd.Flags().Func("hash", "register the SHA-256, in `hex`, of a token that the app made itself",
		func(text string) error { return hash.UnmarshalText([]byte(text)) })
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := netfile.CheckName(args[1]); err != nil {
			return usageError{err}
		}
		if len(*services) == 0 {
			return usageError{errors.New("give the token's --services")}
		}
		return s.on(args[0], "set token "+args[1], func(client *admin.Admin) (uint64, error) {
			return client.Apply(ctx, func(r *registry.Registry) (change registry.Change, err error) {
				for _, name := range *services {
					if name != "*" && r.Service(name) == nil {
						return change, fmt.Errorf("ledger %s has no service %q", args[0], name)
					}
				}
				if hash == (identity.TokenHash{}) {
					hash, err = s.tokenAt(s.layout().Token(args[0], args[1]), r.Token(args[1]))
				}
				return registry.Change{SetToken: &registry.Token{
					Name: args[1], Hash: registry.Key(hash), Services: *services,
				}}, err
			})
		})
	})
}

// tokenAt keeps the secret of a token that is registered. For any other it replaces the file at path, whose secret
// may be one that was revoked.
func (s *session) tokenAt(path string, registered *registry.Token) (identity.TokenHash, error) {
	if registered != nil {
		hash := identity.TokenHash(registered.Hash)
		if token, err := identity.LoadToken(path); err == nil && identity.HashToken(token) == hash {
			s.result.Details["token_file"] = path
		}
		return hash, nil
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return identity.TokenHash{}, err
	}
	token := identity.NewToken()
	s.result.Details["token_file"] = path
	return identity.HashToken(token), identity.WriteSecret(path, []byte(token+"\n"))
}

func (a *app) tokenRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove LEDGER NAME", Short: "Revoke a token", Args: Arguments(2, 2)}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := netfile.CheckName(args[1]); err != nil {
			return usageError{err}
		}
		return s.on(args[0], "remove token "+args[1], func(client *admin.Admin) (uint64, error) {
			known := netfile.Has(s.layout().Token(args[0], args[1]))
			return client.Remove(ctx, registry.Change{RemoveToken: args[1]}, known)
		})
	})
}
