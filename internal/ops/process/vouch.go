package process

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
)

// Vouch records, for each node of a ledger whose key is on this machine, that its data is the ledger's latest. They
// must all be stopped.
func Vouch(config Config, network *netfile.Network, l *netfile.Ledger) (_ *Nodes, err error) {
	if l.TrustRoot != nil {
		return nil, errors.New("an attached ledger keeps its own blocks, and its adapters look for no later ones")
	}
	var nodes Nodes
	local, err := localNodes(config, network, l, &nodes)
	if err != nil {
		return nil, err
	}
	marks, traces := make([]uint64, len(local)), make([][]string, len(local))
	for i, p := range local {
		defer func() { err = errors.Join(err, handBack(p)) }()
		var held io.Closer
		if marks[i], held, err = holdWatermark(p.Layout.Watermark(p.Name)); err != nil {
			return nil, hint.Next(err, "stop %s, and run this again", p.Name)
		}
		defer held.Close()
		if traces[i] = tracesOf(p); len(traces[i]) == 0 {
			return nil, hint.Next(errors.New("there is no directory in memory to leave word in"),
				"set $FERRY_MEMORY to one, for this command and for %s", p.Name)
		}
	}
	for i, p := range local {
		if err := hindsight.Vouch(vfs.Default, p.Layout.NodeState(p.Name), marks[i], traces[i]...); err != nil {
			return nil, err
		}
	}
	return &nodes, nil
}

// holdWatermark keeps a node from starting. A watermark that cannot be read has height zero, and is left as it is.
func holdWatermark(path string) (height uint64, held io.Closer, err error) {
	if signed, err := watermark.Open(vfs.Default, path, false); err == nil {
		return signed.Mark().Height, signed, nil
	}
	held, err = watermark.Lock(vfs.Default, path)
	return 0, held, err
}
