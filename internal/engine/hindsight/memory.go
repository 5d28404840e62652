package hindsight

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/storage/files"
)

// File is the name of a search's memory. It lies beside the watermark, so that it outlasts the data.
const File = "later-blocks"

// mostNamed bounds each list of blocks in a memory. A source shows only a few.
const mostNamed = 1024

// memory is what earlier searches have found out.
type memory struct {
	// Source showed the last proof, which is this Attestation. It is checked anew at each use.
	Source      string `json:"source,omitempty"`
	Attestation []byte `json:"attestation,omitempty"`
	// RivalSource showed Rival, which attests another block than the node's own at that height.
	RivalSource string `json:"rival_source,omitempty"`
	Rival       []byte `json:"rival,omitempty"`
	watermark.Word
	// Ahead names the later blocks that were shown since that word and dated ahead of the clock, and Disowned those
	// shown before it. No time tells them from the blocks that are yet to be made.
	Ahead    []string `json:"ahead,omitempty"`
	Disowned []string `json:"disowned,omitempty"`
	// InDoubt says that the node has gone on from a cold start without the answers of some peers.
	InDoubt bool `json:"in_doubt,omitempty"`
	// DoubtedAfter is the last block that the lost history must share, and DoubtedRoot attested the next.
	DoubtedAfter uint64 `json:"doubted_after,omitempty"`
	DoubtedRoot  []byte `json:"doubted_root,omitempty"`
	// LostBeforeMs is the generation's.
	LostBeforeMs int64 `json:"lost_before_ms,omitempty"`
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
	source, attestation := s.memory.Source, s.memory.Attestation
	s.mu.Unlock()
	return s.Check(tip, source, attestation)
}

// Word is the last that an operator gave for the data.
func (s *Search) Word() watermark.Word { return s.word }

// Vouch records an operator's word that a stopped node's data is the latest. No block counts against it that is dated
// earlier, or that the node has been shown. The node's next start waits for no peer, if it has one of the traces.
func Vouch(disk vfs.FS, dir string, word watermark.Word, traces ...string) error {
	if err := Heed(disk, dir, word); err != nil {
		return err
	}
	recorded, err := recall(disk, dir)
	for _, trace := range traces {
		if err == nil && word.TimeMs != 0 {
			err = recorded.Issue(trace)
		}
	}
	return err
}

// Heed is Vouch for a word that the operator gave on other machines, and ends no wait. A word counts once, so that to
// repeat it disowns no block that was made since.
func Heed(disk vfs.FS, dir string, word watermark.Word) error {
	earlier, _ := recall(disk, dir) // One that is damaged is replaced.
	if word.TimeMs == 0 || word.TimeMs == earlier.TimeMs {
		return nil
	}
	return memory{Word: word, Disowned: latestOf(append(earlier.Disowned, earlier.Ahead...))}.store(disk, dir)
}

// isDisowned reports whether an operator's word names a proof's block. It notes one that the next must name.
func (s *Search) isDisowned(proof *Proof) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.memory.Disowned, proof.block) {
		return true
	}
	if proof.timeMs > time.Now().UnixMilli() && !slices.Contains(s.memory.Ahead, proof.block) {
		s.memory.Ahead, s.unstored = latestOf(append(s.memory.Ahead, proof.block)), true
	}
	return false
}

// storeNoted returns once the blocks that were noted will outlast a restart.
func (s *Search) storeNoted() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.unstored {
		return nil
	}
	s.unstored = false
	return s.memory.store(s.disk, s.dir)
}

func latestOf(blocks []string) []string { return blocks[max(0, len(blocks)-mostNamed):] }
