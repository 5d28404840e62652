package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) gatewayAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add LEDGER NAME HOST:PORT",
		Short: "Add a gateway: by your record if its name starts with yours and a dot", Args: Arguments(3, 3),
	}
	key := keyFlag(cmd, newKeyHelp)
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		// An earlier run may have published the gateway, and been cut short before this machine had the record.
		if err := s.catchUp(ctx, args[0]); err != nil {
			return err
		}
		l, err := findLedger(s.network, args[0])
		if err != nil {
			return err
		}
		gateway := netfile.Gateway{Name: args[1], Address: args[2], Joined: s.draft.NextEdition()}
		s.result.Next = fmt.Sprintf("run `ferry gateway%s %s`, and %s", a.pathFlags(), gateway.Name,
			s.howAppsLearnOf(gateway.Name))
		switch known := l.Gateway(gateway.Name); {
		case known == nil:
			err = s.addGateway(ctx, l.Name, &gateway, *key)
		case known.Address != args[2] || !key.IsZero() && *key != known.Key:
			return hint.Next(fmt.Errorf("gateway %s is in the network file with another address or key",
				gateway.Name), "choose another name, or remove that gateway first")
		default:
			gateway = *known
			err = s.registerGateway(ctx, l.Name, gateway)
		}
		if _, elsewhere := identity.LoadKeyFor(s.layout().ProcessKey(gateway.Name), gateway.Key); err != nil ||
			elsewhere != nil {
			return err
		}
		s.result.Details["certificate"] = s.layout().Certificate(gateway.Name)
		return s.layout().WriteCertificate(gateway)
	})
}

// howAppsLearnOf says what apps need after a change to a gateway. One that a record lists never changes the file.
func (s *session) howAppsLearnOf(gateway string) string {
	if s.network.Owner(gateway) == "" {
		return "give apps the new network file"
	}
	return fmt.Sprintf("have apps run `ferry member fetch`, or give them %s with the network file, which has not "+
		"changed", netfile.RecordsDir(s.layout().File))
}

// addGateway registers the key before it lists the gateway, which starts as soon as it is listed.
func (s *session) addGateway(
	ctx context.Context, ledger string, gateway *netfile.Gateway, key identity.PublicKey,
) (err error) {
	owner, err := s.publisher(gateway.Name)
	if err != nil {
		return err
	} else if owner != "" && owner != ledger {
		return usageError{fmt.Errorf("a name that starts with %q is for that member's processes", owner+".")}
	}
	if gateway.Key, err = s.processKey(gateway.Name, key); err != nil {
		return err
	}
	list := func(network *netfile.Network) error {
		l := network.Ledger(ledger)
		// An earlier run's record may have become final just now.
		l.Gateways = append(slices.DeleteFunc(l.Gateways, func(g netfile.Gateway) bool {
			return g.Name == gateway.Name && g.Key == gateway.Key
		}), *gateway)
		if err := network.Validate(); err != nil {
			return hint.Next(err, "nothing was changed: correct the command and run it again")
		}
		return s.registerGateway(ctx, ledger, *gateway)
	}
	if owner != "" {
		return s.publish(ctx, owner, "publish gateway "+gateway.Name,
			func(next *draftRecord) error { return list(next.Network) })
	}
	if err := list(s.draft.Network); err != nil {
		return err
	}
	return s.save()
}

func (s *session) registerGateway(ctx context.Context, ledger string, gateway netfile.Gateway) error {
	return s.on(ledger, "add gateway "+gateway.Name, func(client *admin.Admin) (uint64, error) {
		return client.Set(ctx,
			registry.Change{SetGateway: &registry.Node{Name: gateway.Name, Key: registry.Key(gateway.Key)}})
	})
}

func (a *app) gatewayRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "remove LEDGER NAME", Short: "End a gateway's access, and take it out of the network file",
		Args: Arguments(2, 2),
	}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := netfile.CheckName(args[1]); err != nil {
			return usageError{err}
		}
		if err := s.on(args[0], "remove gateway "+args[1], func(client *admin.Admin) (uint64, error) {
			known, err := netfile.Removing(s.layout().File, "gateway "+args[0]+" "+args[1],
				client.Ledger.Gateway(args[1]) != nil || wasListed(client.Ledger.FormerGateways, args[1]))
			if err != nil {
				return 0, err
			}
			return client.Remove(ctx, registry.Change{RemoveGateway: args[1]}, known)
		}); err != nil {
			return err
		}
		s.result.Next = "apps still trust its key, so " + s.howAppsLearnOf(args[1])
		if s.network.Owner(args[1]) == args[0] {
			return s.publish(ctx, args[0], "withdraw gateway "+args[1], func(next *draftRecord) error {
				next.Ledgers[0].Gateways = slices.DeleteFunc(next.Ledgers[0].Gateways, func(g netfile.Gateway) bool {
					return g.Name == args[1]
				})
				return nil
			})
		}
		if !s.draft.RemoveGateway(s.draft.Ledger(args[0]), args[1]) {
			return nil
		}
		return s.save()
	})
}
