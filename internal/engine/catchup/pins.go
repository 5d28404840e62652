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
	// mu is held for reading while a chunk is made.
	mu   sync.RWMutex
	held map[identity.PublicKey]*pin
}

type pin struct {
	export *store.Export
	expiry *time.Timer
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
	held := &pin{export: export}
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
	p.mu.RLock()
	defer p.mu.RUnlock()
	held := p.held[peer]
	if held == nil || held.export.Height() != height {
		return fmt.Errorf("block %d is not pinned: %w", height, store.ErrNoState)
	}
	return use(held.export)
}

func (p *pins) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for peer := range p.held {
		p.drop(peer)
	}
}

// drop needs the lock.
func (p *pins) drop(peer identity.PublicKey) {
	if held := p.held[peer]; held != nil {
		delete(p.held, peer)
		held.expiry.Stop()
		held.export.Release()
	}
}
