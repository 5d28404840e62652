package store

import "math"

// Space returns the bytes that are free on the store's disk, and how many of them should be left to the calls
// that are already saved.
func (s *Store) Space() (free, reserve int64) {
	return s.log.dir.free(), minReserveBytes + s.tables.bytes.Load()/reserveShare
}

// free takes a disk that cannot tell for an empty one. Writing to it will show if it is not.
func (d directory) free() int64 {
	usage, err := d.fs.GetDiskUsage(d.path)
	if err != nil {
		return math.MaxInt64
	}
	return int64(min(usage.AvailBytes, math.MaxInt64))
}
