package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/process"
)

func (a *app) memberCommand() *cobra.Command {
	cmd := group("member", "Form a network from members that share only public files",
		a.memberInitCommand(), a.memberAssembleCommand(), a.memberListCommand(), a.memberJoinCommand(),
		a.memberApproveCommand(), a.memberApprovalsCommand(), a.memberEndorseCommand(), a.memberAcceptCommand(),
		a.memberDropCommand(),
		a.memberFetchCommand(), a.memberKeyCommand(), a.memberPublishCommand(), a.memberRetireCommand(),
		a.memberAddCommand(), a.memberExportCommand())
	cmd.GroupID = GroupAdmin
	return cmd
}

func (a *app) memberInitCommand() *cobra.Command {
	var flags memberFlags
	var relaysOnly bool
	cmd := &cobra.Command{
		Use:   "init NAME",
		Short: "Make one member's keys, and the public file that describes it",
		Long: `Make the keys of one member's ledger, gateways and relays, and write DIR/NAME.member.toml.

That file is public, and is all that the other members need.
Edit its parameters, terms and services before you share it.`,
		Example: "  ferry member init port --name harbour --hosts ferry.port.example --base-port 7000 " +
			"--archive https://s3.example.com/ferry/port",
		Args: Arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ledgers := args
			if relaysOnly {
				if flags.plan.Relays == 0 || len(flags.services) > 0 {
					return usageError{errors.New("--relays-only takes at least one relay, and no --service")}
				}
				ledgers = nil
			}
			if err := a.initMember(&flags, args[0], ledgers); err != nil {
				return err
			}
			layout := a.layout()
			layout.File = a.memberFile(args[0])
			return Print(cmd, map[string]string{"member": layout.File, "keys": layout.Keys}, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %s, which is public. The secrets in %s stay with you.\n\n",
					layout.File, layout.Keys)
				fmt.Fprintf(w,
					"Swap files with the other members, and give all of them, yours too, to:\tferry member "+
						"assemble%s FILE...\n", a.pathFlags())
			})
		},
	}
	flags.register(cmd)
	cmd.Flags().BoolVar(&relaysOnly, "relays-only", false, "the member runs no ledger")
	return cmd
}

func (a *app) memberFile(name string) string {
	return filepath.Join(a.layout().Dir, name+".member.toml")
}

// initMember makes a member's keys and its public file.
func (a *app) initMember(flags *memberFlags, name string, ledgers []string) error {
	if err := cmp.Or(netfile.CheckName(name), flags.checkOuter()); err != nil {
		return usageError{err}
	}
	plan, err := a.buildPlan(&flags.planFlags, ledgers, nil)
	if err != nil {
		return err
	}
	plan.Member, plan.RelayPrefix = name, name+".relay"
	layout := a.layout()
	layout.File = a.memberFile(name)
	if len(plan.Ledgers) == 0 || plan.Ledgers[0].Archive == "" {
		_, err = a.generateMember(layout, plan)
		return err
	}
	// The file is public, so only the nodes' own directories say where the archive is.
	private := plan.Ledgers[0].Ledger
	if err := private.CheckArchive(); err != nil {
		return usageError{err}
	}
	plan.Ledgers[0].Archive, plan.Ledgers[0].OffSite = netfile.WithheldArchive, false
	network, err := a.generateMember(layout, plan)
	if err != nil {
		return err
	}
	private.Nodes = network.Ledgers[0].Nodes
	return errors.Join(makeArchiveDir(layout, &private), process.TellArchive(layout, &private))
}

// generateMember writes any inner addresses beside the network file that is to come.
func (a *app) generateMember(layout netfile.Layout, plan netfile.Plan) (*netfile.Network, error) {
	network, err := generate(layout, plan)
	if err == nil && len(plan.Ledgers) > 0 && plan.Ledgers[0].Outer != nil {
		err = netfile.WriteInner(a.layout().File, &network.Ledgers[0])
	}
	return network, err
}

func (a *app) memberAssembleCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "assemble FILE...",
		Short: "Write the network file from the members' files",
		Long: "Write the network file from the members' files. Each member runs this itself: the same files, in any " +
			"order, give the same bytes.",
		Args: Arguments(1, maxGenerated),
		RunE: func(cmd *cobra.Command, args []string) error {
			path := a.layout().File
			if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
				return hint.Next(cmp.Or(err, fmt.Errorf("%s exists", path)),
					"add a member to it with `ferry member add`")
			}
			network := new(netfile.Network)
			for _, file := range args {
				if _, err := addMember(network, file, 0); err != nil {
					return err
				}
			}
			slices.SortFunc(network.Ledgers, func(a, b netfile.Ledger) int { return cmp.Compare(a.Name, b.Name) })
			slices.SortFunc(network.Members, func(a, b netfile.Member) int { return cmp.Compare(a.Name, b.Name) })
			slices.SortFunc(network.Relays, func(a, b netfile.Relay) int { return cmp.Compare(a.Name, b.Name) })
			if err := network.Create(path); err != nil {
				return hint.Next(err, "have the members that clash change their files")
			}
			if err := network.LoadInner(path); err != nil {
				return err
			}
			return Print(cmd, map[string]any{
				"network": path, "ledgers": len(network.Ledgers), "relays": len(network.Relays),
			}, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %s: %s and %s.\n\nStart your part of it:\tferry up%s\n", path,
					count(len(network.Ledgers), "ledger"), count(len(network.Relays), "relay"), a.pathFlags())
				printPlaces(w, network)
			})
		},
	}
}

func addMember(network *netfile.Network, file string, edition int) (*netfile.Network, error) {
	member, err := netfile.Load(file)
	if err != nil {
		return nil, hint.Next(err, "give the file that the member's `ferry member init` wrote")
	}
	for i := range member.Ledgers {
		if err := member.Ledgers[i].CheckSeats(); err != nil {
			return nil, hint.Next(fmt.Errorf("%s: ledger %s %w", file, member.Ledgers[i].Name, err),
				"have that member correct its file")
		}
	}
	// A relay that was taken off the roster stays off when the file is added again.
	member.Relays = slices.DeleteFunc(member.Relays, func(relay netfile.Relay) bool {
		return slices.ContainsFunc(network.FormerRelays, func(f netfile.Former) bool { return f.Key == relay.Key })
	})
	network.Name = cmp.Or(network.Name, member.Name)
	if err := network.Add(member, edition); err != nil {
		return nil, hint.Next(fmt.Errorf("%s: %w", file, err), "check with that member which file is right")
	}
	return member, nil
}

func (a *app) memberAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add FILE",
		Short: "Add a member to a running network, from its file",
		Long: `Add a member's ledger and relays to the network file, and register them on your own ledgers.

Each present member runs this on its own copy of the network file. It is safe to run again.`,
		Args: Arguments(1, 1),
	}
	return a.changeCommand(admitting(onLedgers(cmd)), func(ctx context.Context, s *session, args []string) error {
		ledgers, err := s.chosen()
		if err != nil {
			return err
		}
		known := slices.Clone(s.network.Members)
		member, err := addMember(s.draft.Network, args[0], s.draft.NextEdition())
		if err != nil {
			return err
		}
		// If the newcomer's keys are here too, its ledgers have all this in their genesis.
		for _, l := range member.Ledgers {
			ledgers = without(ledgers, l.Name)
		}
		for _, m := range member.Members {
			if err := s.checkNotDropped(ctx, known, ledgers, m.Name); err != nil {
				return err
			}
		}
		if err := s.stage(); err != nil {
			return err
		}
		var failures []error
		for _, l := range member.Ledgers {
			peer := s.network.Ledger(l.Name)
			failures = append(failures, s.onEach(ledgers, "add peer "+l.Name,
				func(client *admin.Admin) (uint64, error) { return client.AddPeer(ctx, peer, nil) }))
		}
		if err := errors.Join(failures...); errors.Is(err, admin.ErrUnwitnessed) {
			return err
		}
		for _, relay := range member.Relays {
			if s.network.Owner(relay.Name) != "" {
				continue // Its member's record registers it, and may have replaced it since the file was written.
			}
			failures = append(failures, s.onEach(ledgers, "add relay "+relay.Name,
				func(client *admin.Admin) (uint64, error) { return client.AddRelay(ctx, relay) }))
		}
		for _, m := range member.Members {
			// This file stands for a record with its own edition in it, which only a ledger that starts from it has.
			// One under a key that has been replaced is refused.
			record := s.network.Record(m.Name)
			if record.Number == 0 && !s.administers(m.Name) || record.Key != m.Key {
				record = member.Record(m.Name)
			}
			failures = append(failures, s.approve(ctx, ledgers, record, (*admin.Admin).Approve))
		}
		s.result.Next = fmt.Sprintf("send the newcomer the file that `ferry member export%s FILE` writes",
			a.pathFlags())
		return errors.Join(failures...)
	})
}

func (a *app) memberKeyCommand() *cobra.Command {
	var newNode bool
	cmd := &cobra.Command{
		Use:   "key NAME",
		Short: "Make a key on this machine and print its public half",
		Long: `Make a key on this machine and print its public half, for an admin who works elsewhere.

If NAME is a ledger's node, it is a new validator key for "ferry admin rotate". Otherwise it is the key of a
new relay or gateway, for "ferry admin relay add" or "ferry admin gateway add", or with --node of
a new node, for "ferry admin node add".`,
		Args: Arguments(1, 1),
		RunE: a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) (err error) {
			var key identity.PublicKey
			use := "the key of a relay or gateway named " + args[0]
			if node, notNode := process.Find(network, netfile.RoleLedger, args[0]); newNode {
				l := network.Ledger(network.Owner(args[0]))
				if l == nil {
					return usageError{errors.New("a node's name is that of a member's ledger, a dot, and more")}
				}
				use = "the key of a node named " + args[0]
				key, err = a.nodeKeys(l, args[0])
			} else if notNode == nil {
				use = "a new validator key of " + node.Name
				key, err = a.layout().NewValidator(node.Ledger, node.Index)
			} else {
				key, err = a.processKey(args[0], key)
			}
			if err != nil {
				return err
			}
			return Print(cmd, map[string]any{"key": key}, func(w io.Writer) {
				fmt.Fprintf(cmd.ErrOrStderr(), "This is %s.\n", use)
				fmt.Fprintln(w, key)
			})
		}),
	}
	cmd.Flags().BoolVar(&newNode, "node", false, "NAME is a new node, which gets a validator key too")
	return cmd
}
