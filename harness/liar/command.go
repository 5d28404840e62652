package liar

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/storage/archive"
)

// Command returns `liar DIR ledger NAME [FLAGS]`. It runs the rest of its command line as a node that lies when a
// Remote tells it to. DIR holds the network, laid out in the usual way.
func Command() *cobra.Command {
	return &cobra.Command{
		Use:                "liar DIR ledger NAME",
		Short:              "Run a node that can be told to lie",
		Hidden:             true,
		DisableFlagParsing: true,
		Args:               cobra.MinimumNArgs(3),
		RunE: func(command *cobra.Command, args []string) error {
			layout := netfile.In(args[0])
			network, err := netfile.Load(layout.File)
			if err != nil {
				return err
			}
			node, err := process.Find(network, netfile.RoleLedger, args[2])
			if err != nil {
				return err
			}
			l := New(Config{
				Seed: binary.BigEndian.Uint64(node.Key[:]), Interval: node.Ledger.Interval(), Admin: node.Ledger.Admin,
				ValidatorKeys: layout.SigningKeys(node.Ledger, node.Index),
			})
			var spoiling sync.WaitGroup
			defer spoiling.Wait()
			ctx, stop := context.WithCancel(command.Context())
			defer stop()
			if node.Ledger.Archive != "" {
				shared, err := openArchive(layout, network.Name, node)
				if err != nil {
					return fmt.Errorf("open the archive of %s: %w", node.Name, err)
				}
				spoiling.Go(func() { l.Spoil(ctx, shared) })
			}
			command.Root().SetArgs(args[1:])
			return command.Root().ExecuteContext(l.Wrap(ctx))
		},
	}
}

func openArchive(layout netfile.Layout, network string, node netfile.Process) (*archive.Archive, error) {
	key, err := identity.LoadKey(layout.ProcessKey(node.Name))
	if err != nil {
		return nil, err
	}
	config := archive.Config{Dir: layout.ArchiveDir(node.Ledger), Network: network, Ledger: node.Ledger.Name, Key: key}
	config.Bucket, _ = node.Ledger.ArchiveURL() // The file was checked when it was loaded.
	for _, other := range node.Ledger.Nodes {
		config.Nodes = append(config.Nodes, other.Key)
	}
	return archive.Open(config)
}
