package store

import "github.com/cockroachdb/pebble/v2/vfs"

// scratchName is a file that no store reads.
const scratchName = "incoming-state"

// Scratch names a file in the data directory, in which the caller may keep the chunks of an Import over a restart.
func (s *Store) Scratch() (fs vfs.FS, path string) { return s.log.dir.fs, s.log.dir.join(scratchName) }
