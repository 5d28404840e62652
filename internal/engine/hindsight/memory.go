package hindsight

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/storage/files"
)

// File is the name of a search's memory. It lies beside the watermark, so that it outlasts the data.
const File = "later-blocks"

// vouchLife is long enough to go round a ledger's machines and start them.
const vouchLife = time.Hour

// memory is what earlier searches have found out.
type memory struct {
	// Source showed the last proof, which is this Attestation. It is checked anew at each use, so it is never deleted.
	Source      string `json:"source,omitempty"`
	Attestation []byte `json:"attestation,omitempty"`
	// FirstMs is when the data was found to be the first of two histories. It has grown younger than the second since.
	FirstMs int64 `json:"first_ms,omitempty"`
	watermark.Word
	// Boot is the machine's when that word was given.
	Boot string `json:"vouched_boot,omitempty"`
}

// recall returns an empty memory if there is no file.
func recall(disk vfs.FS, dir string) (m memory, err error) {
	path := disk.PathJoin(dir, File)
	stored, err := files.Read(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	}
	if err == nil {
		err = json.Unmarshal(stored, &m)
	}
	if err != nil {
		return m, fmt.Errorf("read %s, which may hold proof of a later block: %w", path, err)
	}
	return m, nil
}

// store returns once the memory is on the disk.
func (m memory) store(disk vfs.FS, dir string) error {
	encoded, _ := json.Marshal(m) // every field has a type that marshals
	if err := files.Replace(disk, disk.PathJoin(dir, File), encoded); err != nil {
		return fmt.Errorf("record what is known of later blocks: %w", err)
	}
	return nil
}

// Keep returns once a proof will outlast a restart.
func (s *Search) Keep(source string, attestation []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.memory.Source, s.memory.Attestation = source, attestation
	return s.memory.store(s.disk, s.dir)
}

// recalled returns the proof that was last kept, if it is still of a block after the tip.
func (s *Search) recalled(tip Tip) *Proof {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Check(tip, s.memory.Source, s.memory.Attestation)
}

// precedes reports whether the tip is of an earlier history than a rival block at its height.
func (s *Search) precedes(tip Tip, rivalMs int64) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if rivalMs < s.memory.FirstMs {
		return true, nil
	}
	if rivalMs < tip.TimeMs {
		return false, nil
	}
	s.memory.FirstMs = max(time.Now().UnixMilli(), rivalMs+1)
	return true, s.memory.store(s.disk, s.dir)
}

// Word is the last that an operator gave for the data.
func (s *Search) Word() watermark.Word { return s.word }

// isVouchedFor reports whether the operator's word is about this start. A backup that was made after it has it too.
// The watermark tells whether a block has been made since, for block time may be ahead of the operator's clock.
func (s *Search) isVouchedFor(tip Tip) bool {
	return tip.Continuity != watermark.WentBack && tip.Marked == s.word.Marked && s.word.TimeMs > tip.GenesisMs &&
		s.opened.Sub(time.UnixMilli(s.word.TimeMs)) < vouchLife && s.sameBoot
}

// bootID changes when the machine boots, which is also when it loses its trace. Only Linux has one.
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}

// Vouch records an operator's word that a stopped node's data is the latest. No block made so far counts against it,
// and if it starts within vouchLife and before a boot, it waits for no peer until it has made another. marked is its
// watermark.
func Vouch(disk vfs.FS, dir string, marked uint64) error {
	word := watermark.Word{TimeMs: time.Now().UnixMilli(), Marked: marked}
	return memory{Word: word, Boot: bootID()}.store(disk, dir)
}
