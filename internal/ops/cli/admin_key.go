package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) adminKeyCommand() *cobra.Command {
	return group("key", "Give each person a key, and require several for a change",
		a.keyNewCommand(), a.keyAddCommand(), a.keyRemoveCommand(), a.keyRequireCommand())
}

func (a *app) keyNewCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "new LEDGER",
		Short: "Make your own key for a ledger, and print its public half",
		Long: "Make your own key for a ledger, and print its public half for `ferry admin key add`. It goes in your " +
			"keys directory as that ledger's admin.key, whatever its role will be. Any key there is kept.",
		Args: Arguments(1, 1),
		RunE: a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
			if _, err := findLedger(network, args[0]); err != nil {
				return err
			}
			path := a.layout().AdminKey(args[0])
			if !netfile.Has(path) {
				if _, err := signer.Admin.Create(path); err != nil {
					return err
				}
			}
			key, err := signer.Load(path)
			if err != nil {
				return err
			}
			public := identity.Public(key)
			return Print(cmd, map[string]any{"key": public, "key_file": path}, func(w io.Writer) {
				fmt.Fprintf(w, "key: %s\nkey_file: %s\n", public, path)
				fmt.Fprintf(w, "next: have an admin run `ferry admin key add %s NAME %s`, with `--role admin` if you "+
					"are to sign changes\n", args[0], public)
			})
		}),
	}
}

func (a *app) keyAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add LEDGER NAME KEY",
		Short: "Register a person's key, or replace the key or role of a name",
		Long: "Register a person's key, or replace the key or role of a name. A reader can use doctor, status, " +
			"trace, the console and the commands that show a ledger. An admin also signs changes. The ledger's " +
			"first key is named " + registry.FirstAdmin + ".",
		Args: Arguments(3, 3),
	}
	role := cmd.Flags().String("role", "", "reader or admin (default the name's present role, or else reader)")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		var key identity.PublicKey
		if err := errors.Join(netfile.CheckName(args[1]), key.UnmarshalText([]byte(args[2]))); err != nil {
			return usageError{err}
		}
		named := registry.NamedKey{Name: args[1], Key: registry.Key(key), Role: registry.Role(*role)}
		return s.onAdmins(ctx, args[0], "set key "+args[1], func(client *admin.Admin) (uint64, error) {
			return client.SetKey(ctx, named)
		})
	})
}

func (a *app) keyRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove LEDGER NAME", Short: "Revoke a person's key", Args: Arguments(2, 2)}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := netfile.CheckName(args[1]); err != nil {
			return usageError{err}
		}
		return s.onAdmins(ctx, args[0], "remove key "+args[1], func(client *admin.Admin) (uint64, error) {
			return client.Remove(ctx, registry.Change{RemoveKey: args[1]}, false)
		})
	})
}

func (a *app) keyRequireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "require LEDGER COUNT",
		Short: "Say how many admins must sign each change",
		Long: "Say how many admins must sign each change. For more than one, the ledger needs an admin to spare, so " +
			"that a lost key can be replaced. Each command then waits while others run `ferry admin approve`.",
		Args: Arguments(2, 2),
	}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		count, err := strconv.Atoi(args[1])
		if err != nil || count < 1 {
			return usageError{fmt.Errorf("%q is not a number from 1 up", args[1])}
		}
		if err := s.nameApprovers(ctx, args[0], count); err != nil {
			return err
		}
		return s.onAdmins(ctx, args[0], fmt.Sprintf("require %d of its admins' keys", count),
			func(client *admin.Admin) (uint64, error) {
				return client.Set(ctx, registry.Change{SetApprovals: count})
			})
	})
}

func writeKeys(w io.Writer, r *registry.Registry) {
	fmt.Fprintf(w, "\nNAME\tROLE\tKEY (a change needs %d of %d admins)\n", r.Need(), len(r.Admins()))
	for _, named := range r.AllKeys() {
		fmt.Fprintf(w, "%s\t%s\t%s\n", named.Name, named.Role, named.Key)
	}
}
