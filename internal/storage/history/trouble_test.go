package history

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/store/disktest"
)

// A node whose disk has failed closes its history before it exits.
func TestAnIndexThatCannotBeWrittenKeepsNobodyWaiting(t *testing.T) {
	var full atomic.Bool
	failing := disktest.Before(vfs.NewMem(), func(string) error {
		if full.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	var log bytes.Buffer
	h, err := Open(Config{IndexDir: "index", fs: failing}, &disk{}, slog.New(slog.NewTextHandler(&log, nil)), nil)
	must(t, err)
	must(t, h.index.set(key(keptKind, nil, 1), []byte("unflushed")))
	full.Store(true)
	if err := h.index.sync(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a sync gave %v", err)
	}
	if err := h.index.set(key(keptKind, nil, 2), nil); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write gave %v", err)
	}
	h.Close()
	if lines := strings.Count(log.String(), "is failing"); lines != 1 {
		t.Errorf("the failure was logged %d times", lines)
	}
}
