package store

import "github.com/cockroachdb/pebble/v2/vfs"

// No store reads these files.
const scratchName, seamsName = "incoming-state", "seams"

// Scratch names a file in the data directory, in which the caller may keep the chunks of an Import over a restart.
func (s *Store) Scratch() (fs vfs.FS, path string) { return s.log.dir.fs, s.log.dir.join(scratchName) }

// Seams names a file in the data directory, in which the caller may note the blocks that came before an Import.
func (s *Store) Seams() (fs vfs.FS, path string) { return s.log.dir.fs, s.log.dir.join(seamsName) }
