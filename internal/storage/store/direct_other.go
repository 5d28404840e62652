//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// uncached changes nothing on this system.
type uncached struct{}

func (uncached) Apply(vfs.File) {}
