package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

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
	var expiresMs *int64
	var expires string
	cmd.Flags().Func("expires", "refuse it from this `time` on: a date, an RFC 3339 time, a duration such as 720h, or "+
		"never (default as it was, or else never)", func(text string) (err error) {
		expires = text
		expiresMs, err = parseExpiry(text)
		return err
	})
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := netfile.CheckName(args[1]); err != nil {
			return usageError{err}
		}
		if len(*services) == 0 {
			return usageError{errors.New("give the token's --services")}
		}
		path := s.layout().Token(args[0], args[1])
		command := admin.Command{Name: "token " + args[1], Arguments: fmt.Sprintln(*services, hash, expires)}
		return s.on(args[0], "set token "+args[1], func(client *admin.Admin) (uint64, error) {
			edit := func(r *registry.Registry) (token registry.Token, err error) {
				for _, name := range *services {
					if name != "*" && r.Service(name) == nil {
						return token, fmt.Errorf("ledger %s has no service %q", args[0], name)
					}
				}
				if hash == (identity.TokenHash{}) {
					hash, err = tokenFor(path, r.Token(args[1]))
				}
				token = registry.Token{Name: args[1], Hash: registry.Key(hash), Services: *services}
				if expiresMs != nil {
					token.ExpiresMs = *expiresMs
				} else if old := r.Token(args[1]); old != nil {
					token.ExpiresMs = old.ExpiresMs
				}
				return token, err
			}
			token, done, err := client.SetToken(ctx, command, edit)
			hash := identity.TokenHash(token.Hash)
			if err == nil && holdsToken(path+identity.PendingSuffix, hash) {
				err = identity.Confirm(path)
			}
			if err != nil {
				return 0, err
			} else if holdsToken(path, hash) {
				s.result.Details["token_file"] = path
			}
			if done.Earlier && token.ExpiresMs != 0 {
				s.result.Details["note"] = "this command has finished what an earlier run proposed, so the token " +
					"expires at " + time.UnixMilli(token.ExpiresMs).UTC().Format(time.RFC3339)
			}
			return done.Height, command.Finish(s.layout(), args[0])
		})
	})
}

// parseExpiry gives zero for never.
func parseExpiry(text string) (*int64, error) {
	if text == "never" {
		return new(int64), nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		at, err = time.Parse(time.DateOnly, text)
	}
	if life, notDuration := time.ParseDuration(text); notDuration == nil {
		at, err = time.Now().Add(life), nil
	}
	if err != nil || !at.After(time.Now()) {
		return nil, errors.New("give a time to come, such as 2031-06-30, 2031-06-30T12:00:00Z or 720h, or never")
	}
	return new(at.UnixMilli()), nil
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
			height, err := client.Remove(ctx, registry.Change{RemoveToken: args[1]},
				netfile.Has(path) || netfile.Has(pending))
			if err != nil {
				return 0, err
			}
			return height, os.RemoveAll(pending)
		})
	})
}
