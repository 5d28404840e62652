package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/issuers"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) tokenCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create LEDGER NAME --services SERVICE,...",
		Short: "Make a token, or change the services of one",
		Long: "Make a token, or change the services of one. The secret goes to a file that only you can read; the " +
			"ledger learns only its hash. A token for an OIDC subject or a client certificate has no secret.",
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
	readOnly := cmd.Flags().Bool("read-only", false,
		"let it only read what its services may (default as it was, or else false)")
	loginOf := tokenLoginFlags(cmd)
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		login, err := loginOf()
		if err = errors.Join(err, netfile.CheckName(args[1])); err != nil {
			return usageError{err}
		}
		if len(*services) == 0 {
			return usageError{errors.New("give the token's --services")}
		}
		path := s.layout().Token(args[0], args[1])
		command := admin.Command{Name: "token " + args[1], Arguments: fmt.Sprintln(*services, hash, expires)}
		limits := cmd.Flags().Changed("read-only")
		if limits || login != "" {
			command.Arguments += fmt.Sprintln(limits, *readOnly, login)
		}
		return s.on(args[0], "set token "+args[1], func(client *admin.Admin) (uint64, error) {
			edit := func(r *registry.Registry) (token registry.Token, err error) {
				for _, name := range *services {
					if name != "*" && r.Service(name) == nil {
						return token, fmt.Errorf("ledger %s has no service %q", args[0], name)
					}
				}
				old := cmp.Or(r.Token(args[1]), new(registry.Token))
				token = registry.Token{
					Name: args[1], Services: *services, Login: login, ExpiresMs: *cmp.Or(expiresMs, &old.ExpiresMs),
					ReadOnly: *readOnly || !limits && old.ReadOnly,
				}
				if given := login != "" || hash != (identity.TokenHash{}); !given {
					if _, has := old.Secret(); has {
						hash, err = tokenFor(path, r.Token(args[1]))
					} else {
						token.Login = old.Login
					}
				}
				if token.Hash = registry.Key(hash); token.Login == "" && token.ReadOnly {
					token.Login = registry.SecretLogin(token.Hash)
				}
				if token.Login != "" {
					token.Hash = token.Login.Hash()
				}
				return token, err
			}
			token, done, err := client.SetToken(ctx, command, edit)
			hash := identity.TokenHash(token.Credential())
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

// tokenLoginFlags adds the flags that give a token a login in the place of a secret.
func tokenLoginFlags(cmd *cobra.Command) func() (registry.Login, error) {
	flags := cmd.Flags()
	issuer := flags.String("oidc-issuer", "", "give it to whoever has a token from the issuer with this `URL`")
	subject := flags.String("oidc-subject", "", "the `subject`, or sub, that such a token must have")
	name := flags.String("certificate-name", "",
		"give it to whoever has a client certificate with this `name`: DNS:…, URI:…, email:… or CN:…")
	cmd.MarkFlagsRequiredTogether("oidc-issuer", "oidc-subject")
	cmd.MarkFlagsMutuallyExclusive("hash", "oidc-issuer", "certificate-name")
	return func() (registry.Login, error) {
		kind, value, _ := strings.Cut(*name, ":")
		switch {
		case flags.Changed("oidc-issuer"):
			if err := issuers.CheckURL(*issuer); err != nil {
				return "", fmt.Errorf("--oidc-issuer: %w", err)
			} else if *subject == "" {
				return "", errors.New("--oidc-subject is empty")
			}
			return registry.OIDCLogin(*issuer, *subject), nil
		case !flags.Changed("certificate-name"):
			return "", nil
		case value == "" || !slices.Contains([]string{"DNS", "URI", "email", "CN"}, kind):
			return "", errors.New("--certificate-name is DNS:, URI:, email: or CN:, and then the name")
		}
		return registry.CertificateLogin(*name), nil
	}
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
	hash := identity.TokenHash(registered.Credential())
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
