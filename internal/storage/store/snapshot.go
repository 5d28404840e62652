package store

import (
	"sync/atomic"

	"tidewater.example/ferry/internal/wire/kv"
)

// epoch is where committed state lies between two rotations, newest first. The tables are pinned
// as they were when it began, so later checkpoints do not show through.
type epoch struct {
	memory *generation
	tables *pinnedTables
	// blocks are the generation's committed ones, for new snapshots. The store's lock guards them, and earliest.
	blocks blocks
	// earliest is the first height whose state is whole here.
	earliest uint64
	holders  atomic.Int64
}

func (e *epoch) hold() *epoch {
	e.holders.Add(1)
	return e
}

func (e *epoch) release() {
	if e.holders.Add(-1) == 0 {
		e.tables.close()
	}
}

// Snapshot is the state after one block. It is safe for concurrent use, and must be released once.
type Snapshot struct {
	epoch     *epoch
	blocks    blocks
	committed uint64
	pending   []*layer
}

// snapshot needs the store's lock.
func (e *epoch) snapshot(committed uint64, pending []*layer) *Snapshot {
	return &Snapshot{epoch: e.hold(), blocks: e.blocks, committed: committed, pending: pending}
}

// Height returns the height of the block.
func (s *Snapshot) Height() uint64 { return s.committed + uint64(len(s.pending)) }

// Get implements kv.Reader. It panics with a kv.Failure if the disk cannot be read.
func (s *Snapshot) Get(key []byte) []byte { return s.get(tagOf(key), key) }

func (s *Snapshot) get(tag uint32, key []byte) []byte {
	s.epoch.memory.mu.RLock()
	value, found := s.fromMemory(tag, key)
	s.epoch.memory.mu.RUnlock()
	if found {
		return value
	}
	return s.fromTables(tag, key)
}

// Release lets go of the memory and files that the snapshot holds. Values read from it stay valid.
func (s *Snapshot) Release() {
	s.epoch.release()
	s.epoch, s.blocks, s.pending = nil, nil, nil
}

// fromMemory needs the generation's lock.
func (s *Snapshot) fromMemory(tag uint32, key []byte) (value []byte, found bool) {
	for i := len(s.pending) - 1; i >= 0; i-- {
		if value, found := s.pending[i].get(tag, key); found {
			return value, true
		}
	}
	memory := s.epoch.memory
	p, found := memory.asOf(*memory.slot(tag, key), s.committed)
	if found {
		_, value = s.blocks.write(p)
	}
	return value, found
}

func (s *Snapshot) fromTables(tag uint32, key []byte) (value []byte) {
	tables := s.epoch.tables
	if value, found := tables.memo.get(tag, key); found {
		return value
	}
	if err := tables.read(func(c *cursor) { value = c.get(key) }); err != nil {
		panic(kv.Failure{Err: err})
	}
	tables.memo.put(tag, key, value)
	return value
}

// View lends the state after the last committed block, and fails if that cannot be read.
func (s *Store) View(use func(kv.Reader)) (err error) {
	defer kv.Catch(&err)
	state := s.Final()
	defer state.Release()
	use(state)
	return nil
}
