package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/ledger"
)

// A restore works inside a node's data directory, which may be a mount point.
const (
	incomingDir    = "restoring"
	replacedPrefix = "replaced-"
)

// Restored is what Restore did.
type Restored struct {
	Height uint64 `json:"height"`
	// Nodes now have the data, and Elsewhere are the ledger's nodes whose keys are not on this machine.
	Nodes     []string `json:"nodes"`
	Elsewhere []string `json:"elsewhere"`
	// Replaced are the directories that keep what the nodes had before.
	Replaced []string `json:"replaced"`
	// Unasked says why each place that might have seen later blocks gave no answer.
	Unasked map[string]string `json:"unasked"`
}

// Restore gives one node's data directory to each node of a CometBFT ledger whose key is on this machine. They must
// all be stopped. It changes nothing if a watermark, a node, the archive or a peer ledger shows a later block.
func Restore(ctx context.Context, config Config, network *netfile.Network, l *netfile.Ledger, from string) (
	*Restored, error,
) {
	if !l.Traits().Consensus {
		return nil, hint.Next(fmt.Errorf("ledger %s does not run on CometBFT", l.Name),
			"put its node's latest data directory in place, and start it")
	}
	tip, err := comet.TipOf(from, network.Name, l.Name, l.GenesisUnixMS)
	if err == nil && tip.Height == 0 {
		err = fmt.Errorf("%s holds no block of ledger %s", from, l.Name)
	}
	if err != nil {
		return nil, hint.Next(err, "name the data directory of one of its nodes, such as %s, with that node stopped",
			config.Layout.NodeData(l.Nodes[0].Name))
	}
	done := &Restored{Height: tip.Height, Unasked: map[string]string{}}
	local, err := localNodes(config, network, l, done)
	if err != nil {
		return nil, err
	}
	for _, p := range local {
		// The watermark's lock keeps the node from starting meanwhile.
		signed, err := watermark.Open(vfs.Default, p.Layout.Watermark(p.Name), true)
		if err != nil {
			return nil, hint.Next(err, "stop %s, and run this again", p.Name)
		}
		defer signed.Close()
		if err := checkNotPast(p, signed.Mark().Height, tip); err != nil {
			return nil, err
		}
	}
	if err := checkNoneSawPast(ctx, local[0], tip, done); err != nil {
		return nil, err
	}
	for _, p := range local {
		replaced, err := replaceData(p.Layout.NodeData(p.Name), from)
		if err != nil {
			return nil, hint.Next(fmt.Errorf("copy the data to %s: %w", p.Name, err),
				"remove the cause, and run this again")
		}
		done.Nodes = append(done.Nodes, p.Name)
		if replaced != "" {
			done.Replaced = append(done.Replaced, replaced)
		}
	}
	return done, nil
}

func localNodes(config Config, network *netfile.Network, l *netfile.Ledger, done *Restored) ([]*process, error) {
	var local []*process
	for _, place := range network.Processes() {
		if place.Role != netfile.RoleLedger || place.Ledger.Name != l.Name {
			continue
		}
		path := config.Layout.ProcessKey(place.Name)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			done.Elsewhere = append(done.Elsewhere, place.Name)
			continue
		}
		key, err := identity.LoadKeyFor(path, place.Key)
		if err != nil {
			return nil, hint.Next(err, "put back the key that the network file names for %s", place.Name)
		}
		p := &process{Config: config, Process: place, Network: network, PrivateKey: key}
		if err := checkState(p); err != nil {
			return nil, err
		}
		local = append(local, p)
	}
	if len(local) == 0 {
		return nil, hint.Next(fmt.Errorf("no node of ledger %s has its key in %s", l.Name, config.Layout.Keys),
			"put the nodes' keys back from their backup, or name their directory with --keys")
	}
	return local, nil
}

// checkNotPast refuses a tip that a stopped node has gone past.
func checkNotPast(p *process, signed uint64, tip hindsight.Tip) error {
	dir := p.Layout.NodeData(p.Name)
	// Data that cannot be read is what a restore is for, and is kept.
	if own, _ := comet.TipOf(dir, p.Network.Name, p.Ledger.Name, p.Ledger.GenesisUnixMS); own.Height > tip.Height {
		return hint.Next(fmt.Errorf("%s has block %d, and this data ends at block %d", p.Name, own.Height, tip.Height),
			"restore from %s instead", hint.Quote(dir))
	}
	if signed > tip.Height {
		return hint.Next(fmt.Errorf("the watermark of %s shows that it signed block %d, and this data ends at block %d",
			p.Name, signed, tip.Height), findLater)
	}
	return nil
}

const findLater = "restore from data that has that block: going on from here could undo saved or executed calls"

func checkNoneSawPast(ctx context.Context, p *process, tip hindsight.Tip, done *Restored) error {
	past, err := historyOf(p)
	if err != nil {
		return err
	}
	peers := peerNodes(p.Network, p.Ledger, func(int, int) bool { return true })
	sources := append(nodeSources(peers, p.PrivateKey), archiveSource(past))
	for _, node := range ledger.NodesOf(p.Ledger) {
		if slices.Contains(done.Elsewhere, node.Name) {
			peer := catchup.Peer{Name: node.Name, Address: node.Address, Key: node.Key}
			sources = append(sources, hindsight.Source{
				Name: "node " + node.Name,
				Ask: func(ctx context.Context, next uint64) ([][]byte, error) {
					blocks, errBlocks := catchup.Attestations(ctx, peer, p.PrivateKey, next)
					handovers, errHandovers := sighting.Ask(ctx, node, p.PrivateKey, next)
					return append(blocks, handovers...), cmp.Or(errBlocks, errHandovers)
				},
			})
		}
	}
	proof, silent := tip.Search(ctx, p.Verifiers, sources)
	if proof != nil {
		return hint.Next(errors.New(proof.Explain(tip.Height)), findLater)
	}
	for name, err := range silent {
		done.Unasked[name] = err.Error()
	}
	return ctx.Err()
}

// replaceData returns once dir durably holds a copy of from. What it held is moved to the directory that is returned,
// if it held anything.
func replaceData(dir, from string) (replaced string, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	target, errTarget := os.Stat(dir)
	source, errSource := os.Stat(from)
	if err := errors.Join(errTarget, errSource); err != nil || os.SameFile(target, source) {
		return "", err
	}
	incoming := filepath.Join(dir, incomingDir)
	if err := errors.Join(os.RemoveAll(incoming), os.Mkdir(incoming, 0o700)); err != nil {
		return "", err
	}
	err = eachDatum(from, func(name string) error {
		_, err := vfs.Clone(vfs.Default, vfs.Default, filepath.Join(from, name), filepath.Join(incoming, name),
			vfs.CloneSync)
		return errors.Join(err, os.Chmod(filepath.Join(incoming, name), 0o700))
	})
	if err != nil {
		return "", err
	}
	aside := filepath.Join(dir, replacedPrefix+time.Now().UTC().Format("20060102T150405.000"))
	err = eachDatum(dir, func(name string) error {
		replaced = aside
		return errors.Join(os.MkdirAll(aside, 0o700), os.Rename(filepath.Join(dir, name), filepath.Join(aside, name)))
	})
	if err != nil {
		return "", err
	}
	err = eachDatum(incoming, func(name string) error {
		return os.Rename(filepath.Join(incoming, name), filepath.Join(dir, name))
	})
	return replaced, errors.Join(err, os.Remove(incoming), identity.SyncDir(dir), identity.SyncDir(filepath.Dir(dir)))
}

// eachDatum visits the entries of a data directory, but not what a restore or the file system has put there.
func eachDatum(dir string, visit func(name string) error) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		name := entry.Name()
		foreign := name == incomingDir || name == "lost+found" || strings.HasPrefix(name, replacedPrefix)
		if err == nil && !foreign {
			err = visit(name)
		}
	}
	return err
}
