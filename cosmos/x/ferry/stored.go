package ferry

import (
	storetypes "github.com/cosmos/cosmos-sdk/store/v2/types"
	"golang.org/x/mod/sumdb/tlog"

	"tidewater.example/ferry/cosmos/api/modulev1"
)

// Stored reads the module's store from outside the chain. It is a function that gives the value of one of the store's
// keys, or nil, so that its caller can prove each.
type Stored func(key []byte) []byte

// getOnly is a store of which nothing but Get may be called.
type getOnly struct {
	storetypes.KVStore
	leaf Stored
}

func (g getOnly) Get(key []byte) []byte { return g.leaf(key) }

func (s Stored) state() state { return state{getOnly{leaf: s}} }

// Get returns the value of one of the broker's keys, or nil.
func (s Stored) Get(key []byte) []byte { return brokerReader{s.state()}.Get(key) }

// Params returns ErrNotJoined until the chain is a ledger.
func (s Stored) Params() (*modulev1.Params, error) { return s.state().params() }

// Block returns nil if the ledger has none of that height.
func (s Stored) Block(height uint64) *modulev1.Block { return s.state().block(height) }

// Handover returns nil unless the block at that height rotated.
func (s Stored) Handover(height uint64) *modulev1.Handover { return s.state().handover(height) }

// Tree returns the root that the log had with so many blocks.
func (s Stored) Tree(blocks uint64) (tlog.Hash, error) {
	return tlog.TreeHash(int64(blocks), s.state())
}
