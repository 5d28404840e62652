package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/admin"
	"tidewater.example/ferry/internal/identity"
	"tidewater.example/ferry/internal/netfile"
	"tidewater.example/ferry/internal/registry"
)

func keyFlag(cmd *cobra.Command) *identity.PublicKey {
	key := new(identity.PublicKey)
	cmd.Flags().Func("key", "its public `key`, if it runs elsewhere (default a key made here)", func(text string) error { return key.UnmarshalText([]byte(text)) })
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
	cmd := &cobra.Command{Use: "add NAME", Short: "Put a relay in the network file and register it", Args: Arguments(1, 1)}
	key := keyFlag(cmd)
	host := cmd.Flags().String("host", "", "the host whose `ferry up --host` runs it")
	return a.changeCommand(onLedgers(cmd), func(ctx context.Context, s *session, args []string) error {
		ledgers, err := s.chosen()
		if err != nil {
			return err
		}
		relay := netfile.Relay{Name: args[0], Host: *host, Joined: s.network.NextEdition()}
		known := s.network.Relay(relay.Name)
		if known == nil {
			if relay.Key, err = a.processKey(relay.Name, *key); err != nil {
				return err
			}
			s.network.Relays = append(s.network.Relays, relay)
			if err := s.save(); err != nil {
				return err
			}
		} else if relay = *known; !key.IsZero() && *key != relay.Key {
			return WithNext(fmt.Errorf("relay %s is in the network file with another key", relay.Name), "choose another name, or remove that relay first")
		}
		s.result.Details["key"] = relay.Key
		s.result.Next = fmt.Sprintf("run `ferry relay%s %s`; other members run `ferry admin relay add %[2]s --key %s`", a.pathFlags(), relay.Name, relay.Key)
		return s.onEach(ledgers, "add relay "+relay.Name, func(client *admin.Admin) (uint64, error) { return client.AddRelay(ctx, relay) })
	})
}

func (a *app) relayRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME", Short: "Take a relay off the roster, and end its access", Args: Arguments(1, 1)}
	return a.changeCommand(onLedgers(cmd), func(ctx context.Context, s *session, args []string) error {
		ledgers, err := s.chosen()
		if err != nil {
			return err
		}
		// The roster goes first, so that other relays have taken its routes when it loses them.
		if s.network.RemoveRelay(args[0]) {
			if err := s.save(); err != nil {
				return err
			}
		}
		err = s.onEach(ledgers, "remove relay "+args[0], func(client *admin.Admin) (uint64, error) { return client.RemoveRelay(ctx, args[0]) })
		known := slices.ContainsFunc(s.network.FormerRelays, func(f netfile.Former) bool { return f.Name == args[0] }) ||
			slices.ContainsFunc(s.result.Changes, func(c applied) bool { return c.Height > 0 })
		if err == nil && !known {
			s.result.Changes = nil
			return WithNext(fmt.Errorf("there is no relay %q", args[0]), "`ferry admin show LEDGER` lists the relays")
		}
		return err
	})
}

func (a *app) gatewayAddCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "add LEDGER NAME HOST:PORT", Short: "Put a gateway in the network file and register it", Args: Arguments(3, 3)}
	key := keyFlag(cmd)
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		l, err := findLedger(s.network, args[0])
		if err != nil {
			return err
		}
		gateway := netfile.Gateway{Name: args[1], Address: args[2], Joined: s.network.NextEdition()}
		if at := slices.IndexFunc(l.Gateways, func(g netfile.Gateway) bool { return g.Name == gateway.Name }); at >= 0 {
			if gateway = l.Gateways[at]; gateway.Address != args[2] || !key.IsZero() && *key != gateway.Key {
				return WithNext(fmt.Errorf("gateway %s is in the network file with another address or key", gateway.Name), "choose another name, or remove that gateway first")
			}
		} else if err := s.addGateway(l, &gateway, *key); err != nil {
			return err
		}
		s.result.Next = fmt.Sprintf("run `ferry gateway%s %s`, and give apps the new network file", a.pathFlags(), gateway.Name)
		return s.on(l.Name, "add gateway "+gateway.Name, func(client *admin.Admin) (uint64, error) {
			return client.Set(ctx, registry.Change{SetGateway: &registry.Node{Name: gateway.Name, Key: registry.Key(gateway.Key)}})
		})
	})
}

func (s *session) addGateway(l *netfile.Ledger, gateway *netfile.Gateway, key identity.PublicKey) (err error) {
	if gateway.Key, err = s.processKey(gateway.Name, key); err != nil {
		return err
	}
	l.Gateways = append(l.Gateways, *gateway)
	if err := s.save(); err != nil || !key.IsZero() {
		return err
	}
	s.result.Details["certificate"] = s.layout().Certificate(gateway.Name)
	return s.layout().WriteCertificate(*gateway)
}

func (a *app) gatewayRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove LEDGER NAME", Short: "End a gateway's access, and take it out of the network file", Args: Arguments(2, 2)}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := netfile.CheckName(args[1]); err != nil {
			return usageError{err}
		}
		if err := s.on(args[0], "remove gateway "+args[1], func(client *admin.Admin) (uint64, error) {
			known := slices.ContainsFunc(client.Ledger.Gateways, func(g netfile.Gateway) bool { return g.Name == args[1] }) ||
				slices.ContainsFunc(client.Ledger.FormerGateways, func(f netfile.Former) bool { return f.Name == args[1] })
			return client.Remove(ctx, registry.Change{RemoveGateway: args[1]}, known)
		}); err != nil || !s.network.RemoveGateway(s.network.Ledger(args[0]), args[1]) {
			return err
		}
		return s.save()
	})
}
