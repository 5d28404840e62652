package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/headroom"
	"tidewater.example/ferry/internal/keyring"
	"tidewater.example/ferry/internal/ledger"
	"tidewater.example/ferry/internal/netfile"
)

func (a *app) ledgerCommand() *cobra.Command {
	var allowFaults bool
	var consensusListen string
	cmd := a.processCommand(netfile.RoleLedger, "Run one node of a ledger", func(ctx context.Context, p *process) error {
		if err := keepName(p); err != nil {
			return err
		}
		past, err := historyOf(p)
		if err != nil {
			return err
		}
		headroom.Limit()
		return abandonIfStuck(ctx, p, func() error {
			if p.Ledger.Traits().Attached {
				return runAdapter(ctx, p, past, a.Options)
			}
			if p.Ledger.Engine == netfile.Comet {
				return afterLedger(runComet(ctx, p, past, allowFaults, consensusListen))
			}
			return afterLedger(runSim(ctx, p, past))
		})
	})
	cmd.Flags().StringVar(&consensusListen, "consensus-listen", "", "listen for the other CometBFT nodes on this `host:port`, not on consensus_address")
	cmd.Flags().BoolVar(&allowFaults, "allow-faults", false, "let the admin inject a scenario's faults into a CometBFT node; for tests")
	return cmd
}

// keepName refuses a network file that names another network than the one that the node has served.
// The name is in every seal, so a ledger that took a new one could never again prove an old segment.
func keepName(p *process) error {
	path := filepath.Join(p.Layout.ProcessKeys(p.Name), "network")
	if served, _ := os.ReadFile(path); len(served) == 0 {
		ready, record := p.Ready, sync.OnceFunc(func() {
			if err := os.WriteFile(path, []byte(p.Network.Name), 0o600); err != nil {
				p.Logger.Warn("cannot record the network's name", "error", err)
			}
		})
		p.Ready = func(is bool) { record(); ready(is) }
	} else if string(served) != p.Network.Name {
		return WithNext(fmt.Errorf("ledger %s belongs to the network %q, but %s names %q", p.Ledger.Name, served, p.Layout.File, p.Network.Name),
			"put the name back: a network that has started cannot be renamed")
	}
	return nil
}

// afterLedger adds the next step to the error that ended a node.
func afterLedger(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG) {
		return WithNext(err, "make room on that disk, without deleting any of the ledger's files, and start it again")
	}
	return WithNext(err, "check --data and --keys, and that this binary has the ledger's contracts; docs/runbook.md goes through each cause")
}

// keyringOf describes where a node of a replicated ledger finds the ledger's decryption key.
func keyringOf(p *process) keyring.Config {
	siblings := slices.Delete(ledger.NodesOf(p.Ledger), p.Index, p.Index+1)
	return keyring.Config{Dir: p.Layout.DecryptionKeys(p.Name), Siblings: siblings, Key: p.PrivateKey}
}
