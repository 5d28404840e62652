package webhook

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/bbolt"

	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/transport/wake"
)

// The spool only copies the ledger. So once it is full the streams wait, and deliveries make room.

const (
	mostSpooledBytes = 1 << 30
	// writeBytes bounds one write of verdicts. All that gather during a wait might never fit the disk at once.
	writeBytes = 128 << 10
)

var errFull = errors.New("it has 1 GiB of requests, or half of its disk's room")

// hasRoom leaves as much of the disk as the messages take, since a removal too must write. An empty spool has room.
func (s *spool) hasRoom() bool {
	var size int64
	_ = s.db.View(func(tx *bbolt.Tx) error { size = tx.Size(); return nil }) // It fails only once closed.
	reusable := int64(s.db.Stats().FreeAlloc)
	disk, err := vfs.Default.GetDiskUsage(filepath.Dir(s.db.Path()))
	used := size - reusable
	fits := err != nil || uint64(used) < disk.AvailBytes+uint64(reusable)
	return s.waiting.Load() == 0 || used < s.most && fits
}

// withRoom repeats a write to the spool while that or its disk is full.
func (k *connector) withRoom(work string, write func() error) error {
	s := &connect.Setback{Pair: k.Service, Kind: work}
	defer k.troubles.clear(s)
	for {
		err := write()
		if !errors.Is(err, errFull) && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		s.Last = fmt.Sprintf("this waits for room in %s: %v", k.State, err)
		if k.troubles.note(s); !wake.Sleep(k.ctx, lag/4) {
			return k.ctx.Err()
		}
	}
}

func (k *connector) lag() connect.Lag {
	oldest := connect.Lag{Events: k.spool.waiting.Load()}
	for name, p := range k.pairs.Range {
		if since := p.(*pair).owedSince.Load(); since != nil && time.Since(*since) > oldest.Age {
			oldest.Age, oldest.Pair = time.Since(*since), name.(string)
		}
	}
	return oldest
}
