package adapter

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/node"
)

func trustCommand() *cobra.Command {
	return OnLedger(&cobra.Command{
		Use: "trust LEDGER ROOT", Short: "Have this machine's adapters check the chain from another trust root",
		Long: `Have this machine's adapters check the chain from a trust root that "ferry cosmos root" has printed.

An adapter needs this once its own root has expired, or if its chain has a new ID or does not follow from that root.
It need not be restarted. Unless its root has only expired, it also stops requiring the blocks that it has proven.
If the chain lacks one that it has shown, it exits, and follows the chain at its next start.`,
		Args: node.Arguments(2, 2),
	}, setTrust)
}

func setTrust(_ context.Context, s Session, args []string) error {
	root, err := parseRoot(args[0])
	if err != nil {
		return node.Next(err, "give what `ferry cosmos root "+s.Ledger.Ledger+"` prints now")
	}
	var adapters []string
	for _, adapter := range s.Ledger.Nodes {
		dir := s.Ledger.StateDir(adapter.Name)
		if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := memoryIn(dir, s.Ledger.Spec).trust(root); err != nil {
			return err
		}
		adapters = append(adapters, adapter.Name)
	}
	if adapters == nil {
		return node.Next(fmt.Errorf("no adapter of %s has its keys here", s.Ledger.Ledger),
			"run this on each adapter's machine")
	}
	return node.Print(s.Command, map[string]any{"adapters": adapters, "chain_id": root.ChainID}, func(w io.Writer) {
		for _, adapter := range adapters {
			fmt.Fprintf(w, "%s now checks chain %q from this root.\n", adapter, root.ChainID)
		}
	})
}

func parseRoot(text string) (attestation.Root, error) {
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return attestation.Root{}, fmt.Errorf("the trust root: %w", err)
	}
	root, err := attestation.DecodeRoot(data)
	if err != nil {
		return root, err
	}
	return root, errors.Join(attestation.Verifier{}.CheckRoot(data), checkExpiry(root))
}
