package adapter

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/node"

	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/spf13/cobra"

	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/cosmos/x/ferry"
)

// Command returns `ferry cosmos`, for node.Options.
func Command() *cobra.Command {
	command := &cobra.Command{Use: "cosmos", Short: "Attach a Cosmos SDK chain", GroupID: node.GroupAdmin}
	command.AddCommand(
		OnLedger(&cobra.Command{
			Use: "accounts LEDGER", Short: "List the accounts that pay the adapters' fees", Args: node.Arguments(1, 1),
		}, printAccounts),
		OnLedger(&cobra.Command{
			Use: "join LEDGER AUTHORITY", Short: "Print the message with which the chain's authority joins the network",
			Args: node.Arguments(2, 2),
		}, printJoin),
		rootCommand(), trustCommand(),
	)
	return command
}

// Session is a command's hold on the ledger that its first argument names.
type Session struct {
	Command *cobra.Command
	Ledger  *node.Ledger
	// Node is the full node of the first adapter for which this machine's network file names one.
	Node *link.Node
}

// OnLedger makes a command run with a session, and the rest of its arguments.
func OnLedger(command *cobra.Command, run func(context.Context, Session, []string) error) *cobra.Command {
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		s := Session{Command: command}
		if s.Ledger, err = node.LoadLedger(command, Name, args[0]); err != nil {
			return err
		}
		first := slices.IndexFunc(s.Ledger.Nodes, func(n chain.Node) bool { return len(n.Settings) > 0 })
		settings := s.Ledger.Nodes[max(first, 0)].Settings
		if s.Node, err = link.Dial(settings[SettingRPC], settings[SettingGRPC]); err != nil {
			return err
		}
		defer s.Node.Close()
		ctx, cancel := context.WithTimeout(command.Context(), askLimit)
		defer cancel()
		return run(ctx, s, args[1:])
	}
	return command
}

func (s Session) accounts(ctx context.Context) (addresses []string, err error) {
	for _, adapter := range s.Ledger.Nodes {
		address, err := s.Node.Address(ctx, adapter.Key)
		if err != nil {
			return nil, node.Next(err, "check the first node's chain.grpc, and that the chain is running")
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

func printAccounts(ctx context.Context, s Session, _ []string) error {
	addresses, err := s.accounts(ctx)
	if err != nil {
		return err
	}
	return node.Print(s.Command, map[string]any{"accounts": addresses}, func(w io.Writer) {
		for _, address := range addresses {
			fmt.Fprintln(w, address)
		}
	})
}

func printJoin(ctx context.Context, s Session, args []string) error {
	adapters, err := s.accounts(ctx)
	if err != nil {
		return err
	}
	spec := s.Ledger.Spec
	if err := checkTerms(spec); err != nil {
		return err
	}
	interfaces := codectypes.NewInterfaceRegistry()
	ferry.AppModule{}.RegisterInterfaces(interfaces)
	join := &modulev1.MsgJoin{Authority: args[0], Params: ParamsOf(spec, adapters), Registry: spec.Genesis.Encode()}
	encoded, err := codec.NewProtoCodec(interfaces).MarshalInterfaceJSON(join)
	if err != nil {
		return err
	}
	return node.Print(s.Command, json.RawMessage(encoded), func(w io.Writer) { fmt.Fprintf(w, "%s\n", encoded) })
}
