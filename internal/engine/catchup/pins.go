package catchup

import (
	"fmt"
	"sync"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/store"
)

// pins are the states that peers are copying, one at most for each.
type pins struct {
	mu   sync.Mutex
	held map[identity.PublicKey]*pin
}

type pin struct {
	export *store.Export
	expiry *time.Timer
	// holders counts the requests that read it, and the peer itself.
	holders int
}

// set renews or replaces a peer's pin. Height 0 only ends it.
func (p *pins) set(peer identity.PublicKey, from *store.Store, height uint64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if held := p.held[peer]; held != nil && held.export.Height() == height {
		held.expiry.Reset(pinLife)
		return nil
	}
	p.drop(peer)
	if height == 0 {
		return nil
	}
	export, err := from.Export(height)
	if err != nil {
		return err
	}
	held := &pin{export: export, holders: 1}
	held.expiry = time.AfterFunc(pinLife, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.held[peer] == held {
			p.drop(peer)
		}
	})
	p.held[peer] = held
	return nil
}

// read lends a peer's pinned state.
func (p *pins) read(peer identity.PublicKey, height uint64, use func(*store.Export) error) error {
	p.mu.Lock()
	held := p.held[peer]
	if held == nil || held.export.Height() != height {
		p.mu.Unlock()
		return fmt.Errorf("block %d is not pinned: %w", height, store.ErrNoState)
	}
	held.holders++
	p.mu.Unlock()
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		held.release()
	}()
	return use(held.export)
}

func (p *pins) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for peer := range p.held {
		p.drop(peer)
	}
}

// drop and release need the lock.
func (p *pins) drop(peer identity.PublicKey) {
	if held := p.held[peer]; held != nil {
		delete(p.held, peer)
		held.expiry.Stop()
		held.release()
	}
}

func (p *pin) release() {
	p.holders--
	if p.holders == 0 {
		p.export.Release()
	}
}
