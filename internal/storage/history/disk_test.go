package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

// state is a ledger's, which all its nodes share. It has no catalog until list.
type state struct {
	mu     sync.RWMutex
	memory kv.Memory
}

func (s *state) change(edit func(kv.Store)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.memory == nil {
		s.memory = kv.Memory{}
	}
	edit(s.memory)
}

func (s *state) list(blocks []*ledgerv1.Block) {
	s.change(func(memory kv.Store) {
		for _, block := range blocks {
			catalog.Add(memory, block, route.Seed{1})
		}
	})
}

// disk is a node's store. It has every block of its history, unless it has a fault for it.
type disk struct {
	blocks []*ledgerv1.Block
	state  *state
	// read and forgot, if set, come before each read and after each Forget.
	read, forgot func()
	full         atomic.Bool
	// dawdles says that its node claims to have each block, and never sends one.
	dawdles bool

	mu                 sync.Mutex
	faults             map[uint64]error
	forgotten, covered uint64
}

func (d *disk) setFault(fault error, first, last uint64) *disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.faults == nil {
		d.faults = map[uint64]error{}
	}
	for height := first; height <= last; height++ {
		d.faults[height] = fault
	}
	return d
}

// without leaves the gap that a copy of the state does.
func (d *disk) without(last uint64) *disk { return d.setFault(store.ErrNoBlock, 1, last) }

func (d *disk) damage(first, last uint64) *disk { return d.setFault(store.ErrCorrupt, first, last) }

func (d *disk) freed() *disk {
	_ = d.Forget(forgettable)
	return d
}

func (d *disk) fault(height uint64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if height == 0 || height >= uint64(len(d.blocks)) {
		return store.ErrNoBlock
	}
	return d.faults[height]
}

func (d *disk) isWhole() bool {
	return !slices.ContainsFunc(d.blocks[1:], func(b *ledgerv1.Block) bool { return d.fault(b.Height) != nil })
}

func (d *disk) Block(height uint64) (*ledgerv1.Block, error) {
	if d.read != nil {
		d.read()
	}
	if err := d.fault(height); err != nil {
		return nil, err
	}
	return proto.CloneOf(d.blocks[height]), nil
}

func (d *disk) IsIntact(height uint64) bool { return d.fault(height) == nil }

func (d *disk) View(use func(kv.Reader)) error {
	s := cmp.Or(d.state, new(state))
	s.mu.RLock()
	defer s.mu.RUnlock()
	use(s.memory)
	return nil
}

func (d *disk) First() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.forgotten + 1
}

func (d *disk) Lacking(from uint64) uint64 {
	for !errors.Is(d.fault(from), store.ErrNoBlock) {
		from++
	}
	return from
}

func (d *disk) Cover(height uint64) (uint64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.covered = max(d.covered, height)
	return height, nil
}

func (d *disk) Forget(height uint64) error {
	if d.forgot != nil {
		defer d.forgot()
	}
	d.without(height)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forgotten = height
	return nil
}

func (d *disk) Refill(blocks []*ledgerv1.Block) error {
	if d.full.Load() {
		return store.ErrNoRoom
	}
	for _, block := range blocks {
		_ = d.Replace(block)
	}
	return nil
}

// Replace panics at a false block, since no test may ever get one stored.
func (d *disk) Replace(block *ledgerv1.Block) error {
	if !proto.Equal(block, d.blocks[block.Height]) && !store.IsHole(block) {
		panic(fmt.Sprint("a false block was stored: ", block))
	}
	d.setFault(map[bool]error{true: store.ErrCorrupt}[store.IsHole(block)], block.Height, block.Height)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forgotten = min(d.forgotten, block.Height-1)
	return nil
}
