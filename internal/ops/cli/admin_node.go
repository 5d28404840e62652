package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/member"
)

func (a *app) nodeAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add LEDGER NAME HOST:PORT [--consensus HOST:PORT]",
		Short: "Add a CometBFT node, as a spare or in place of another, or an attached ledger's adapter",
		Long: `Add a node to a CometBFT ledger.
On its machine, first run "ferry member fetch" and "ferry member key NAME --node", and start it.

With --replace this waits until it has caught up, gives it the other node's seat among the validators, and removes
that node, which need not be running. If it is cut short, run it again.

An attached ledger's adapter takes neither --consensus nor --replace. Its record does not say how it reaches its
chain, so list it with its "chain" table in the network file of its own machine.`,
		Args: Arguments(3, 3),
	}
	key := keyFlag(cmd, newKeyHelp)
	consensus := cmd.Flags().String("consensus", "", "the `host:port` on which the other nodes reach it")
	old := cmd.Flags().String("replace", "", "the `node` whose place it takes")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) (err error) {
		l, err := s.nodesOf(ctx, args[0])
		if err != nil {
			return err
		}
		node := netfile.Node{Name: args[1], Address: args[2], ConsensusAddress: *consensus}
		switch traits := l.Traits(); {
		case traits.Simulated:
			return hint.Next(errors.New("a simulated ledger has only one node"), "move it with `ferry admin node move`")
		case traits.Attached && (*consensus != "" || *old != ""):
			return usageError{errors.New("an adapter takes neither --consensus nor --replace")}
		case traits.Consensus && *consensus == "":
			return usageError{errors.New("give --consensus")}
		case !member.Owns(l.Name, node.Name) || *old == node.Name:
			return usageError{fmt.Errorf("give a new name that starts with %q", l.Name+".")}
		case *old != "" && l.Node(*old) == nil && l.Node(node.Name) == nil:
			return noNode(l, *old)
		}
		node.Key = *key
		if key.IsZero() {
			if node.Key, err = a.nodeKeys(l, node.Name); err != nil {
				return err
			}
		}
		if err := s.publish(ctx, l.Name, "add node "+node.Name, func(next *draftRecord) error {
			if l := &next.Ledgers[0]; !slices.ContainsFunc(l.Nodes, node.Same) {
				l.Nodes = append(l.Nodes, node)
			}
			return nil
		}); err != nil || *old == "" {
			return err
		}
		if l.Node(*old) == nil {
			// Either an earlier run has done it all, or the name is mistyped.
			seated, err := s.hasSeat(ctx, l.Name, node.Name)
			if err == nil && !seated {
				return noNode(l, *old)
			}
			return err
		}
		if err := s.passSeat(ctx, l.Name, *old, node.Name); err != nil {
			return err
		}
		s.result.Next = "back up the keys of " + node.Name
		return s.removeNode(ctx, l.Name, *old)
	})
}

// passSeat rotates one node's validator key out and another's in, as soon as the nodes can say which those are.
func (s *session) passSeat(ctx context.Context, ledger, from, to string) error {
	var seats *admin.Seats
	var validators []identity.PublicKey
	if err := until(ctx, func() error {
		return s.asAdmin(ledger, func(client *admin.Admin) (err error) {
			if seats, err = client.Seats(ctx); err == nil {
				validators, err = seats.Passing(from, to)
			}
			return err
		})
	}); err != nil {
		return hint.Next(err, "%s keeps its seat: see that the other nodes and %s run, and run this again; or name "+
			"the whole set with `ferry admin rotate --validators`", from, to)
	}
	present := seats.Validators
	if validators != nil {
		if err := s.on(ledger, "seat "+to+" in place of "+from, func(client *admin.Admin) (uint64, error) {
			return patiently(ctx, func() (uint64, error) { return client.Rotate(ctx, seats.Registry, validators) })
		}); err != nil {
			return err
		}
		present = validators
	}
	// An earlier run may have been cut short between the rotation and this.
	return s.noteRotation(ledger, present)
}

func (a *app) nodeMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move LEDGER NAME HOST:PORT",
		Short: "Publish a node's new address or key",
		Long: `Publish a node's new address or key. It keeps its validator keys.

A running node takes the new address if that is on its machine.
If not, stop it afterwards and move its data and keys there.

A new --key or --consensus is refused if the ledger could not go on without the node.`,
		Args: Arguments(3, 3),
	}
	key := keyFlag(cmd, "its new public `key` (default the one that it has)")
	consensus := cmd.Flags().String("consensus", "", "its new `host:port` for the other CometBFT nodes")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		l, err := s.nodesOf(ctx, args[0])
		if err != nil {
			return err
		}
		return s.publish(ctx, l.Name, "move node "+args[1], func(next *draftRecord) error {
			node := next.Ledgers[0].Node(args[1])
			if node == nil {
				return noNode(l, args[1])
			}
			node.Address, node.ConsensusAddress, node.Key = args[2], cmp.Or(*consensus, node.ConsensusAddress),
				cmp.Or(*key, node.Key)
			return nil
		})
	})
}

func (a *app) nodeRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "remove LEDGER NAME", Short: "Remove an adapter, or a node that is not a validator",
		Args: Arguments(2, 2),
	}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		l, err := s.nodesOf(ctx, args[0])
		if err != nil {
			return err
		}
		listed := l.Node(args[1]) != nil
		if err := s.removing("node "+l.Name+" "+args[1], listed, noNode(l, args[1])); err != nil {
			return err
		}
		if listed && l.Traits().Consensus {
			seated, err := s.hasSeat(ctx, l.Name, args[1])
			if err != nil {
				return err
			}
			if seated {
				return hint.Next(fmt.Errorf("%s is a validator, or no other node has shown that it is not", args[1]),
					"put another node in its place with `ferry admin node add --replace`")
			}
		}
		return s.removeNode(ctx, l.Name, args[1])
	})
}

// hasSeat waits until the nodes show whether one of them is a validator.
func (s *session) hasSeat(ctx context.Context, ledger, node string) (bool, error) {
	seat := -1
	err := until(ctx, func() error {
		return s.asAdmin(ledger, func(client *admin.Admin) error {
			seats, err := client.Seats(ctx)
			if err == nil {
				seat, err = seats.Of(node)
			}
			return err
		})
	})
	return seat >= 0, hint.Next(err, "see that the other nodes of %s run, and run this again", ledger)
}

// removeNode returns only once no reader counts a key that the node has just given up, and the nodes that run have
// dropped their links to it. Both times count from the moment at which the record is final.
func (s *session) removeNode(ctx context.Context, ledger, name string) error {
	if err := s.publish(ctx, ledger, "remove node "+name, func(next *draftRecord) error {
		next.Ledgers[0].Nodes = slices.DeleteFunc(next.Ledgers[0].Nodes, func(n netfile.Node) bool {
			return n.Name == name
		})
		return nil
	}); err != nil || !s.network.Ledger(ledger).Traits().Consensus {
		return err
	}
	// The removal is made, so this takes its few seconds whatever --wait has left.
	if ctx := s.cmd.Context(); !wake.Sleep(ctx, max(leaseWait, directory.Spreading)) {
		return ctx.Err()
	}
	return nil
}

// nodesOf returns a ledger whose nodes a record can change, with those that it has now.
func (s *session) nodesOf(ctx context.Context, name string) (*netfile.Ledger, error) {
	if _, err := findLedger(s.network, name); err != nil {
		return nil, err
	}
	if err := s.catchUp(ctx, name); err != nil {
		return nil, err
	}
	if s.network.Member(name) == nil {
		return nil, hint.Next(fmt.Errorf("%s has no record in which to publish its nodes", name),
			"run `ferry member publish%s %s` first", s.pathFlags(), name)
	}
	return s.network.Ledger(name), nil
}

func noNode(l *netfile.Ledger, name string) error {
	return hint.Next(fmt.Errorf("%s has no node %.80q", l.Name, name), "`ferry admin show %s` lists its nodes", l.Name)
}

// nodeKeys makes the keys of a new node on this machine, unless they are here, and returns its TLS key.
func (a *app) nodeKeys(l *netfile.Ledger, name string) (identity.PublicKey, error) {
	if err := process.CheckGenesis(a.layout(), l); err != nil {
		return identity.PublicKey{}, err
	}
	key, err := a.processKey(name, identity.PublicKey{})
	if err != nil || l.Traits().Attached {
		return key, err
	}
	return key, a.layout().FirstValidator(l, name)
}
