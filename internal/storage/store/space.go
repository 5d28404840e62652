package store

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Space returns the bytes that are free on the store's disk, and how many of them should be left to the calls
// that are already saved. If few are, it starts a sweep.
func (s *Store) Space() (free, reserve int64) {
	if free, reserve = s.space(); free < sweepReserves*reserve {
		s.startSweep()
	}
	return free, reserve
}

func (s *Store) space() (free, reserve int64) {
	return s.log.dir.free(), minReserveBytes + s.tables.bytes.Load()/reserveShare
}

// free takes a disk that cannot tell for a full one. A file system in memory has no size.
func (d directory) free() int64 {
	usage, err := d.fs.GetDiskUsage(d.path)
	if errors.Is(err, vfs.ErrUnsupported) {
		return math.MaxInt64
	} else if err != nil {
		return 0
	}
	return int64(min(usage.AvailBytes, math.MaxInt64))
}
