package process

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/transport/ledger"
)

// A member's node cannot check an order, so one that it has only from a sibling may be crowded out by a liar's. Each
// must therefore get it from its author. A restore leaves those that it has missed to its node. A member that the
// operator has named is not told.

// untoldFile is in a node's data, for as long as it has an order to deliver. So each machine that is restored from that
// data delivers it too. Release 0.7.0 kept it among the node's state.
const untoldFile = "untold.json"

type untoldOrder struct {
	Word  unseating `json:"word"`
	Nodes []string  `json:"nodes"`
}

func (p *process) untoldPath() string {
	if former := filepath.Join(p.Layout.NodeState(p.Name), untoldFile); netfile.Has(former) {
		return former
	}
	return filepath.Join(p.Layout.NodeData(p.Name), untoldFile)
}

// keepUntold returns once the disk has the nodes that still lack the order, if the word has one.
func (d *dismisser) keepUntold() error {
	if d.word.Order == nil {
		return nil
	}
	kept := untoldOrder{Word: d.word}
	for _, node := range d.untold {
		kept.Nodes = append(kept.Nodes, node.Name)
	}
	if len(kept.Nodes) == 0 {
		return os.RemoveAll(d.untoldPath())
	}
	encoded, _ := json.Marshal(kept) // The order was read from JSON.
	return files.Replace(vfs.Default, d.untoldPath(), encoded)
}

// tellUntold goes on from keepUntold, until every node has the order or ctx ends.
func (p *process) tellUntold(ctx context.Context) {
	var kept untoldOrder
	encoded, err := files.Read(vfs.Default, p.untoldPath())
	if errors.Is(err, fs.ErrNotExist) {
		return
	} else if err == nil {
		err = json.Unmarshal(encoded, &kept)
	}
	if err != nil {
		p.Logger.Warn("cannot read the order that some members still lack", "error", err)
		return
	}
	d := &dismisser{process: p, word: kept.Word}
	for _, peer := range peersOf(p.Latest.withHeard(), p.Ledger) {
		d.untold = append(d.untold, slices.DeleteFunc(ledger.NodesOf(peer), func(node ledger.Node) bool {
			return !slices.Contains(kept.Nodes, node.Name)
		})...)
	}
	d.keepTelling(ctx)
}
