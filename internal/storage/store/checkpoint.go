package store

import (
	"fmt"
	"math/rand/v2"
)

// drawTarget picks the active generation's weight at random, so that ledgers which share a machine
// and a load do not all checkpoint at once.
func (s *Store) drawTarget() {
	usual := s.options.GenerationBytes
	s.target = usual*2/3 + rand.IntN(usual*2/3+1)
}

// fullness is 1 or more once the active generation should be closed.
func (s *Store) fullness() float64 {
	g := s.epoch.memory
	weight, blocks := float64(g.weight), float64(g.own())
	return max(weight/float64(s.options.hugeBytes),
		min(weight/float64(s.target), blocks/minGenerationBlocks),
		min(weight/float64(heavyGenerationFactor*s.options.GenerationBytes), blocks/minHeavyGenerationBlocks))
}

// rotateIfFull lets the active generation take the place of the previous, once that is checkpointed.
func (s *Store) rotateIfFull() error {
	s.checkpointIfDue() // in case the last block has not been attested
	if s.fullness() < 1 {
		return nil
	}
	full := s.epoch.memory
	select {
	case <-s.checkpointing:
	default:
		heavy := full.weight >= stallGenerationFactor*s.options.GenerationBytes
		if (!heavy || full.own() <= minHeavyGenerationBlocks) && full.weight < s.options.hugeBytes {
			return nil
		}
		<-s.checkpointing
	}
	if err := s.Err(); err != nil {
		return err
	}
	if err := s.log.start(full.height() + 1); err != nil {
		return err
	}
	s.drawTarget()
	s.unsaved = true
	s.pinning.Lock()
	defer s.pinning.Unlock()
	return s.beginEpoch(full.successor(), full.height())
}

// beginEpoch needs everything before the generation to be in the tables. The epoch can be read from a height on.
func (s *Store) beginEpoch(memory *generation, height uint64) error {
	if s.nextMemo == nil {
		s.nextMemo = s.newMemo(0)
	}
	pinned, err := s.tables.pin(s.nextMemo)
	s.nextMemo = nil
	if err != nil {
		return err
	}
	next := &epoch{memory: memory, tables: pinned, blocks: memory.blocks, earliest: height}
	s.mu.Lock()
	ended := s.epoch
	s.epoch, s.height = next.hold(), height
	s.mu.Unlock()
	if ended != nil {
		ended.release()
	}
	return nil
}

// checkpointIfDue starts the previous generation's checkpoint, always before the active one is full.
func (s *Store) checkpointIfDue() {
	if !s.unsaved || !s.overdue && s.fullness() < checkpointFullness {
		return
	}
	done, e := make(chan struct{}), s.epoch
	s.checkpointing, s.unsaved, s.overdue = done, false, false
	go func() {
		defer close(done)
		if err := s.checkpoint(e); err != nil {
			_ = s.fail(fmt.Errorf("checkpoint at block %d: %w", e.memory.start(), err))
		}
	}()
}

// checkpoint moves the previous generation into the tables, less the keys that the next has written again:
// hot records, and the segments of calls that have since settled. Nobody can miss those, because the
// next generation is durable in the log, and stands in front of these tables for every reader.
func (s *Store) checkpoint(e *epoch) error {
	// What has been shed from these was superseded by both of the heights that are read below.
	s.mu.Lock()
	height, blocks := e.memory.start(), e.blocks
	s.mu.Unlock()
	attested, err := s.history.sync()
	if err != nil {
		return err
	}
	whole := s.Height()
	if s.shared.Load() {
		// A peer may need the state of the last attested block, even after a restart.
		whole = min(whole, attested)
	}
	whole = max(whole, height)
	last := e.memory.unsuperseded(whole)
	staged := s.tables.stage()
	defer staged.abandon()
	s.nextMemo = s.newMemo(len(last))
	e.tables.memo.copyTo(s.nextMemo)
	err = e.tables.read(func(c *cursor) {
		writes := sieve{old: c, staged: staged}
		for key, value := range blocks.sorted(last) {
			writes.add(key, value)
			s.nextMemo.update(key, value)
		}
		writes.flush()
	})
	if err != nil {
		return err
	}
	if err := staged.apply(mark{height: height, whole: whole}); err != nil {
		return err
	}
	defer s.tablesChanged()
	return s.log.trim(min(height, attested), s.worthKeeping, s.Height())
}
