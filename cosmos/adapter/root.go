package adapter

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/spf13/cobra"

	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/node"
)

func rootCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "root LEDGER", Short: "Print the present trust root, for a peer's admin or an adapter to trust by hand",
		Long: `Print the present trust root, if it follows from the newest that this machine has.

That is the network file's, or one that an adapter here has kept. If it has expired, or with --chain-id, the root
rests on the word of the adapters' full nodes, and the command says what to compare before you use it.`,
		Args: node.Arguments(1, 1),
	}
	chainID := command.Flags().String("chain-id", "",
		"take the root of the chain with this `ID`, though it does not follow from the known one")
	return OnLedger(command, func(ctx context.Context, s Session, _ []string) error {
		return printRoot(ctx, s, *chainID)
	})
}

func printRoot(ctx context.Context, s Session, chainID string) error {
	known, err := newestFooting(s.Ledger)
	var doubt string
	switch {
	case chainID != "":
		doubt = "you named its chain"
	case err != nil:
		return err
	case checkExpiry(known.root) != nil:
		doubt = "the one that it follows from expired at " + expiryOf(known.root)
	}
	witnesses := 1
	if doubt != "" {
		witnesses = s.Ledger.Believed()
	}
	last, err := agreedTip(ctx, s.Ledger, witnesses, func(ctx context.Context, adapter int) (sighting, error) {
		return askTip(ctx, s.Ledger, adapter, known, chainID)
	})
	if errors.Is(err, errUntrusted) && chainID == "" {
		return node.Next(err, "check where each node's chain.rpc and chain.grpc lead. If the chain has a new ID, "+
			"or has lost the header that ended a root, name it with --chain-id")
	} else if err != nil {
		return node.Next(err, "check each node's chain.rpc and chain.grpc, and run this where enough are in reach")
	}
	if doubt == "" && last.Header.ChainID != known.root.ChainID {
		doubt = newID(last, known)
	}
	if doubt != "" {
		askToCompare(s.Command.ErrOrStderr(), doubt, last.Header, last.root)
	}
	encoded := last.root.TrustRoot().Data
	result := map[string]any{"root": encoded, "expires": expiryOf(last.root), "proven": doubt == ""}
	return node.Print(s.Command, result, func(w io.Writer) {
		fmt.Fprintln(w, base64.StdEncoding.EncodeToString(encoded))
	})
}

// newestFooting is among those that this user can read on this machine.
func newestFooting(l *node.Ledger) (newest footing, err error) {
	if newest.root, err = attestation.DecodeRoot(l.Genesis.Root.Data); err != nil {
		return newest, err
	}
	for _, adapter := range l.Nodes {
		switch kept, err := memoryIn(l.StateDir(adapter.Name), l.Spec).load(); {
		case errors.Is(err, fs.ErrPermission):
		case err != nil:
			return newest, err
		case kept.root.After > newest.root.After,
			kept.root.After == newest.root.After && kept.head.Blocks > newest.head.Blocks:
			newest = kept
		}
	}
	return newest, nil
}

// A sighting is a tip, with the ID that its full node gives itself.
type sighting struct {
	*tip
	by string
}

// askTip checks the last header of one adapter's full node from a root. For a chain that is named, the root is the one
// that the node claims.
func askTip(ctx context.Context, l *node.Ledger, adapter int, known footing, chainID string) (sighting, error) {
	full, err := dial(l.Spec, l.Nodes[adapter].Settings)
	if err != nil {
		return sighting{}, err
	}
	defer full.node.Close()
	if chainID != "" {
		status, err := full.node.Module.Status(ctx, &modulev1.StatusRequest{})
		if err != nil {
			return sighting{}, err
		}
		if known.root, err = attestation.DecodeRoot(status.Root); err != nil {
			return sighting{}, err
		}
		known.root.ChainID, known.head = chainID, attestation.Head{}
	}
	chainHeight, err := full.node.Height(ctx)
	if err != nil {
		return sighting{}, err
	}
	last, err := full.tipAt(ctx, known, chainHeight)
	if err != nil {
		return sighting{}, err
	}
	id, err := full.node.ID(ctx)
	return sighting{last, id}, err
}

// agreedTip returns a tip whose root so many full nodes give, or all if the adapters name fewer.
func agreedTip(
	ctx context.Context, l *node.Ledger, witnesses int, ask func(context.Context, int) (sighting, error),
) (*tip, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		adapter int
		last    sighting
		err     error
	}
	asked := oneForEachFullNode(l)
	answers := make(chan answer, len(asked))
	for _, adapter := range asked {
		go func() {
			last, err := ask(ctx, adapter)
			answers <- answer{adapter, last, err}
		}()
	}
	needed, alike := min(witnesses, len(asked)), map[string][]string{}
	failures := fmt.Errorf("no one root comes from %d of the full nodes", needed)
	for range asked {
		given := <-answers
		var root string
		if given.err == nil {
			if root = string(given.last.root.TrustRoot().Data); slices.Contains(alike[root], given.last.by) {
				given.err = errors.New("it is another adapter's under another address, so give both the same")
			}
		}
		if given.err != nil {
			failures = errors.Join(failures, fmt.Errorf("that of %s: %w", l.Nodes[given.adapter].Name, given.err))
			continue
		}
		if alike[root] = append(alike[root], given.last.by); len(alike[root]) == needed {
			return given.last.tip, nil
		}
	}
	return nil, failures
}

// oneForEachFullNode leaves out the adapters that name an earlier one's full node. One with no address counts.
func oneForEachFullNode(l *node.Ledger) (adapters []int) {
	named := map[string]bool{}
	for adapter, n := range l.Nodes {
		if address := n.Settings[SettingGRPC]; address == "" || !named[address] {
			named[address], adapters = true, append(adapters, adapter)
		}
	}
	return adapters
}
