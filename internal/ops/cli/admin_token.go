package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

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
		path := s.layout().Token(args[0], args[1])
		return s.on(args[0], "set token "+args[1], func(client *admin.Admin) (uint64, error) {
			height, err := client.SetToken(ctx, func(r *registry.Registry) (token registry.Token, err error) {
				for _, name := range *services {
					if name != "*" && r.Service(name) == nil {
						return token, fmt.Errorf("ledger %s has no service %q", args[0], name)
					}
				}
				if hash == (identity.TokenHash{}) {
					hash, err = tokenFor(path, r.Token(args[1]))
				}
				return registry.Token{Name: args[1], Hash: registry.Key(hash), Services: *services}, err
			})
			if err == nil && holdsToken(path+identity.PendingSuffix, hash) {
				err = identity.Confirm(path)
			}
			if err == nil && holdsToken(path, hash) {
				s.result.Details["token_file"] = path
			}
			return height, err
		})
	})
}

// tokenFor keeps the secret of a token that is registered. For any other it proposes one, since the file at path may
// hold one that was revoked.
func tokenFor(path string, registered *registry.Token) (identity.TokenHash, error) {
	if registered == nil {
		pending, err := identity.Propose(path, []byte(identity.NewToken()+"\n"))
		if err != nil {
			return identity.TokenHash{}, err
		}
		token, err := identity.LoadToken(pending)
		return identity.HashToken(token), err
	}
	hash := identity.TokenHash(registered.Hash)
	if !netfile.Has(path) || holdsToken(path+identity.PendingSuffix, hash) {
		return hash, nil
	}
	token, err := identity.LoadToken(path)
	if err == nil && identity.HashToken(token) != hash {
		err = hint.Next(fmt.Errorf("%s does not hold the token that is registered as %s", path, registered.Name),
			"delete the file if the app has the token; if not, run `ferry admin token remove` and then this again")
	}
	return hash, err
}

func holdsToken(path string, hash identity.TokenHash) bool {
	token, err := identity.LoadToken(path)
	return err == nil && identity.HashToken(token) == hash
}

func (a *app) tokenRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove LEDGER NAME", Short: "Revoke a token", Args: Arguments(2, 2)}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := netfile.CheckName(args[1]); err != nil {
			return usageError{err}
		}
		return s.on(args[0], "remove token "+args[1], func(client *admin.Admin) (uint64, error) {
			path := s.layout().Token(args[0], args[1])
			pending := path + identity.PendingSuffix
			height, err := client.RemoveToken(ctx, args[1], netfile.Has(path) || netfile.Has(pending))
			if err != nil {
				return 0, err
			}
			return height, os.RemoveAll(pending)
		})
	})
}
