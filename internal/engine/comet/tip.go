package comet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

// TipOf returns where a stopped node's data directory ends, which is at height 0 if it has no blocks. It fails if
// the data is of another ledger.
func TipOf(dataDir, network, ledger string, genesisMs int64) (_ hindsight.Tip, err error) {
	path := filepath.Join(dataDir, "ledger")
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return hindsight.Tip{}, nil
	}
	blocks, err := store.Open(path, store.Options{})
	if err != nil {
		return hindsight.Tip{}, err
	}
	defer func() { err = errors.Join(err, blocks.Close()) }()
	defer kv.Catch(&err)
	if blocks.Height() == 0 {
		return hindsight.Tip{}, nil
	}
	read := blocks.Block
	if blocks.Attested() < blocks.Height() {
		read = blocks.Logged
	}
	last, err := read(blocks.Height())
	if err != nil {
		return hindsight.Tip{}, err
	}
	if last.GetTimeUnixMs() < genesisMs {
		return hindsight.Tip{}, fmt.Errorf("%s ends before the genesis of ledger %s", dataDir, ledger)
	}
	for _, statement := range last.GetStatements() {
		claim, err := route.DecodeClaim(route.StateTopic, statement)
		if err == nil && (claim.Network != network || claim.Ledger != ledger) {
			return hindsight.Tip{}, fmt.Errorf("%s holds ledger %s of network %s", dataDir, claim.Ledger, claim.Network)
		}
	}
	state := blocks.Final()
	defer state.Release()
	root := broker.New(broker.Config{Network: network, Ledger: ledger}).View(state).Registry().Root
	recent, err := openRecent(vfs.Default, filepath.Join(dataDir, "consensus"))
	if err != nil {
		return hindsight.Tip{}, err
	}
	defer func() { err = errors.Join(err, recent.close()) }()
	return hindsight.Tip{Height: recent.reach(last.GetHeight()), GenesisMs: genesisMs, Root: root}, nil
}
