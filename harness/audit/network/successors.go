package network

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// validators is the size of the sets that `ferry init` makes.
const validators = 4

// Successors returns the sets of validators that a ledger is to rotate through, each as keys joined
// by commas. They are made with the network, so that every host's copy of it has them.
func (n *Network) Successors(ledger string) ([]string, error) {
	data, err := os.ReadFile(n.successorsFile(ledger))
	return strings.Fields(string(data)), err
}

func (n *Network) successorsFile(ledger string) string {
	return filepath.Join(n.Own().Dir, ledger+".successors")
}

func (n *Network) makeSuccessors(ctx context.Context, l Ledger, sets int) error {
	var lines []byte
	for range sets {
		keys := make([]string, validators)
		for i := range keys {
			output, err := n.Command(ctx, "member", "key", l.Nodes[i%len(l.Nodes)].Name).Output()
			if err != nil {
				return fmt.Errorf("making a validator's key for %s: %w", l.Name, err)
			}
			keys[i] = strings.TrimSpace(string(output))
		}
		lines = fmt.Appendln(lines, strings.Join(keys, ","))
	}
	return os.WriteFile(n.successorsFile(l.Name), lines, 0o644)
}
