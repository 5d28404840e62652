package store

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/transport/listen"
)

// PebbleOptions are those of a database that has no log of its own, survives a power cut, and never wakes
// while it is idle. failed is told of damage, and of background work that could not write.
func PebbleOptions(disk vfs.FS, logger *slog.Logger, failed func(error)) *pebble.Options {
	options := &pebble.Options{
		FS:                 manifestFirst{disk},
		FormatMajorVersion: pebble.FormatVirtualSSTables,
		Logger:             pebbleLogger{logger},
		DisableWAL:         true,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { failed(fmt.Errorf("compact the state: %w", err)) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				failed(fmt.Errorf("%w: %w", ErrCorrupt, info.Details))
			},
		},
	}
	// The default scheduler wakes ten times a second to see if its limit has changed, and ours is fixed.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	// Reads of absent keys would otherwise set off compactions that spare them nothing.
	options.Experimental.ReadSamplingMultiplier = -1
	return options
}

// OpenPebble opens a database that keeps open one in share of the files that the process may, and Pebble's usual
// number at most. Pebble's own setting goes no lower than 64.
func OpenPebble(path string, options *pebble.Options, share int) (*pebble.DB, error) {
	options = options.Clone()
	options.FileCache = pebble.NewFileCache(1, min(max(1, listen.Descriptors()/share), mostOpenTables))
	defer options.FileCache.Unref()
	return pebble.Open(path, options)
}

// PebbleGet returns a copy of a key's value, or nil if it is absent.
func PebbleGet(db *pebble.DB, key []byte) ([]byte, error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, classify(err)
	}
	return slices.Clone(value), closer.Close()
}

// manifestFirst syncs the directory after Pebble creates a manifest. Pebble itself syncs it only after
// also creating the marker that names the manifest, so a power cut could keep the marker alone.
type manifestFirst struct{ vfs.FS }

func (m manifestFirst) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(path, category)
	if err != nil || !strings.HasPrefix(m.PathBase(path), "MANIFEST-") {
		return file, err
	}
	if err := (directory{m.FS, m.PathDir(path)}).sync(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error("pebble", "message", fmt.Sprintf(format, args...))
}

// Fatalf must not return. Pebble calls it when it cannot write its manifest; the log still holds
// every block that the manifest lacks.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.logger.Error("stopping: the state cannot be written; no finalized block is lost",
		"cause", fmt.Sprintf(format, args...))
	os.Exit(1)
}
