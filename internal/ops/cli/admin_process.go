package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
)

const newKeyHelp = "its public `key`, if it runs elsewhere (default a key made here)"

func keyFlag(cmd *cobra.Command, help string) *identity.PublicKey {
	key := new(identity.PublicKey)
	cmd.Flags().Func("key", help, func(text string) error { return key.UnmarshalText([]byte(text)) })
	return key
}

// processKey returns the given key, or else that of the process's key file, which it makes if need be.
func (a *app) processKey(name string, given identity.PublicKey) (identity.PublicKey, error) {
	if err := netfile.CheckName(name); err != nil {
		return given, usageError{err}
	}
	if !given.IsZero() {
		return given, nil
	}
	key, err := identity.LoadKey(a.layout().ProcessKey(name))
	if errors.Is(err, fs.ErrNotExist) {
		return identity.CreateKey(a.layout().ProcessKey(name))
	} else if err != nil {
		return given, err
	}
	return identity.Public(key), nil
}

func (a *app) relayAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "add NAME", Short: "Add a relay: by your record if its name starts with yours and a dot",
		Args: Arguments(1, 1),
	}
	key := keyFlag(cmd, newKeyHelp)
	host := cmd.Flags().String("host", "", "the host whose `ferry up --host` runs it")
	old := cmd.Flags().String("replace", "", "the `relay` of yours whose place it takes, which may have the same name")
	return a.changeCommand(onLedgers(cmd), func(ctx context.Context, s *session, args []string) error {
		ledgers, err := s.chosen()
		if err != nil {
			return err
		}
		relay := netfile.Relay{Name: args[0], Host: *host, Joined: s.draft.NextEdition()}
		known := s.network.Relay(relay.Name)
		switch owner, err := s.publisher(relay.Name); {
		case owner != "":
			return s.publishRelay(ctx, owner, relay, *key, *old)
		case err != nil && known == nil:
			return err
		case *old != "":
			return usageError{errors.New("--replace is for the relays in your own record: add this one, and then " +
				"remove the other")}
		}
		if known == nil {
			if relay.Key, err = a.processKey(relay.Name, *key); err != nil {
				return err
			}
			s.draft.Relays = append(s.draft.Relays, relay)
			if err := s.stage(); err != nil {
				return err
			}
		} else if !key.IsZero() && *key != known.Key {
			return hint.Next(fmt.Errorf("relay %s is in the network file with another key", relay.Name),
				"choose another name, or remove that relay first")
		} else {
			relay = *known
		}
		s.result.Details["key"] = relay.Key
		s.result.Next = fmt.Sprintf("run `ferry relay%s %s`; other members run `ferry admin relay add %[2]s --key %s`",
			a.pathFlags(), relay.Name, relay.Key)
		return s.onEach(ledgers, "add relay "+relay.Name, func(client *admin.Admin) (uint64, error) {
			return client.AddRelay(ctx, relay)
		})
	})
}

// publishRelay adds a relay to its member's record, in place of old if that is named.
func (s *session) publishRelay(
	ctx context.Context, owner string, relay netfile.Relay, key identity.PublicKey, old string,
) error {
	s.result.Next = fmt.Sprintf("run `ferry relay%s %s`", s.pathFlags(), relay.Name)
	if err := s.publish(ctx, owner, "add relay "+relay.Name, func(next *draftRecord) (err error) {
		known, replaced := next.Relay(relay.Name), next.Relay(old)
		switch {
		case old != "" && replaced == nil && known == nil:
			return hint.Next(fmt.Errorf("%s has no relay %.80q", owner, old), "`ferry validate` lists the relays")
		case old == relay.Name && key.IsZero():
			return usageError{errors.New("give the relay's new --key, or a new name")}
		case known != nil && old != relay.Name && !key.IsZero() && key != known.Key:
			return hint.Next(fmt.Errorf("relay %s has another key", relay.Name),
				"choose another name, or give --replace %s", relay.Name)
		case known != nil && old != relay.Name:
			relay = *known
		default:
			relay.Key, err = s.processKey(relay.Name, key)
			if replaced != nil {
				relay.Site, relay.Host = replaced.Site, cmp.Or(relay.Host, replaced.Host)
			}
		}
		s.result.Details["key"] = relay.Key
		next.Relays = append(slices.DeleteFunc(next.Relays, func(r netfile.Relay) bool {
			return r.Name == old || r.Name == relay.Name
		}), relay)
		return err
	}); err != nil || s.network.Ledger(owner) == nil {
		return err
	}
	// A record never brings back a relay that an admin has shut out by hand.
	return s.asAdmin(owner, func(client *admin.Admin) error {
		height, err := patiently(ctx, func() (uint64, error) { return client.AddRelay(ctx, relay) })
		if height > 0 {
			s.result.Changes = append(s.result.Changes, applied{owner, "let " + relay.Name + " back in", height})
		}
		return err
	})
}

func (a *app) relayRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "remove NAME", Short: "Take a relay off the roster, and end its access", Args: Arguments(1, 1),
	}
	return a.changeCommand(onLedgers(cmd), func(ctx context.Context, s *session, args []string) error {
		ledgers, err := s.chosen()
		if err != nil {
			return err
		}
		// Another member's relay stays on the roster, and only loses its access to the ledgers here.
		owner, foreign := s.publisher(args[0])
		if owner != "" {
			return s.publish(ctx, owner, "remove relay "+args[0], func(next *draftRecord) error {
				listed := next.RemoveRelay(args[0])
				next.FormerRelays = nil
				return s.removing("relay "+args[0], listed, hint.Next(
					fmt.Errorf("the record of %s lists no relay %q", owner, args[0]),
					"`ferry validate` lists the relays"))
			})
		}
		if foreign != nil && len(ledgers) == 0 {
			return foreign
		} else if own := s.network.Owner(args[0]); foreign != nil && s.administers(own) &&
			!cmd.Flags().Changed("ledger") {
			return hint.Next(fmt.Errorf("only the record key of %s can end the access of %s to other ledgers", own,
				args[0]), "run this where that key is; `--ledger %s` shuts the relay out of that ledger alone", own)
		}
		if foreign == nil && s.draft.RemoveRelay(args[0]) {
			if err := s.stage(); err != nil {
				return err
			}
		}
		err = s.onEach(ledgers, "remove relay "+args[0], func(client *admin.Admin) (uint64, error) {
			return client.RemoveRelay(ctx, args[0])
		})
		known := s.network.Relay(args[0]) != nil || wasListed(s.network.FormerRelays, args[0]) ||
			slices.ContainsFunc(s.result.Changes, func(c applied) bool { return c.Height > 0 })
		if err != nil {
			return err
		}
		if err = s.removing("relay "+args[0], known, hint.Next(fmt.Errorf("there is no relay %q", args[0]),
			"`ferry admin show LEDGER` lists the relays")); err != nil {
			s.result.Changes = nil
		}
		return err
	})
}

func wasListed(formers []netfile.Former, name string) bool {
	return slices.ContainsFunc(formers, func(f netfile.Former) bool { return f.Name == name })
}
