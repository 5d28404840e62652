package local

import (
	"errors"
	"sync"

	cmtdb "github.com/cometbft/cometbft-db"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
)

// Some of CometBFT's goroutines outlive a node that has stopped. This file keeps them harmless in a process
// that goes on, if only to finish its own shutdown.

// refusePeersOnceStopped closes the connection of a dial that ends after the node has stopped. CometBFT would
// leave it open, and the peer would then turn this node's next run away as a duplicate for over a minute.
func refusePeersOnceStopped(peers *p2p.Switch) {
	p2p.SwitchPeerFilters(func(p2p.IPeerSet, p2p.Peer) error {
		if !peers.IsRunning() {
			return errors.New("the node has stopped")
		}
		return nil
	})(peers)
}

// emptyOnceClosed finds nothing after Close. A peer's routine may wake then and read a commit, and the
// block store would panic at an error.
type emptyOnceClosed struct {
	cmtdb.DB
	mu     sync.RWMutex
	closed bool
}

func openDatabase(wanted *cmtconfig.DBContext) (cmtdb.DB, error) {
	db, err := cmtconfig.DefaultDBProvider(wanted)
	if err != nil || wanted.ID != "blockstore" {
		return db, err
	}
	return &emptyOnceClosed{DB: db}, nil
}

func (d *emptyOnceClosed) Get(key []byte) ([]byte, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.closed {
		return nil, nil
	}
	return d.DB.Get(key)
}

func (d *emptyOnceClosed) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	return d.DB.Close()
}
