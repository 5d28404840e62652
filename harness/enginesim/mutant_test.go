package main

import (
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/harness/overlay"
)

var mutantSeeds = flag.Uint64("mutant-seeds", 1000, "how many seeds may try to catch a planted bug")

// A mutant is a bug that one build can switch on. Its code goes in after the anchor, and runs if it is planted.
type mutant struct {
	name, file, anchor, code string
	// symptom must be in the failure.
	symptom string
}

const engine = "internal/engine/comet/"

var mutants = []mutant{
	// Locking.
	{
		"a restart forgets the lock", engine + "consensuslog.go",
		"func (l consensusLog) read(height int64) (entries []logged, err error) {", "return nil, nil", "broke its lock",
	},
	{
		"the lock is not synced before a precommit", engine + "consensuslog.go",
		"func (v loggedVoter) SignVote(chainID string, vote *cmtproto.Vote) error {",
		"if vote.Type == cmtproto.PrecommitType { return v.voter.SignVote(chainID, vote) }", "broke its lock",
	},

	// Signing.
	{
		"earlier signatures are ignored", engine + "signer.go",
		"func (l *lastSigned) record(at step, digest, detail []byte) error {", "return nil", "signed twice",
	},
	{
		"a vote is not synced", "internal/engine/watermark/watermark.go",
		"func (f *File) Advance(mark Mark) error {", "f.file = unsynced{f.file}", "signed twice",
	},
	{
		"a block's transactions are not synced", engine + "recent.go",
		"file := &r.files[height%recentFiles]", "file.File = unsynced{file.File}", "no progress",
	},
	{
		"a block is signed and never synced", "internal/storage/store/log.go",
		"const recordAt = frameHeaderBytes + 4", "l.file = unsynced{l.file}", "bank.node. exited",
	},
	{
		"a proposal's signature is not checked", engine + "epoch.go",
		"func (e *epoch) checkProposal(proposal *types.Proposal) error {", "return nil", "forged proposal",
	},
	{
		"a vote's signature is not checked", engine + "epoch.go",
		"func (e *epoch) checkVote(vote *types.Vote) error {", "return nil", "is accused",
	},

	// Catching up.
	{
		"a node answers before it has caught up", engine + "standing.go",
		"func (s *standing) mayAnswer() bool {", "return s.height > 0", "stale answer",
	},
	{
		"a node votes before it has caught up", engine + "standing.go",
		"func (s *standing) maySign(height int64, inFreshRound bool) bool {", "return true", "signed twice",
	},
	{
		"a peer's word for a decision is taken", engine + "epoch.go",
		"func (e *epoch) checkCommit(commit *types.Commit) error {", "return nil", "forged precommit",
	},
}

// plantedSource is added to each package that has a mutant.
const plantedSource = `package %s

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var planted = os.Getenv("PLANTED")

type unsynced struct{ vfs.File }

func (unsynced) SyncData() error { return nil }
`

// A simulation that passes proves little until it is seen to fail.
func TestMutants(t *testing.T) {
	program := build(t, plantAll()...)
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			var caught atomic.Pointer[result]
			symptom := regexp.MustCompile("FAILED: .*" + m.symptom)
			eachSeed(*mutantSeeds, func(seed uint64) bool {
				if r := play(t, program, seed, "PLANTED="+m.name); symptom.MatchString(r.failure) {
					caught.CompareAndSwap(nil, &r)
				}
				return caught.Load() == nil
			})
			r := caught.Load()
			if r == nil {
				t.Fatal("no seed caught it")
			}
			t.Logf("seed %d: %.200s", r.seed, r.failure)
			if sound := play(t, program, r.seed); sound.failure != "" {
				t.Errorf("the seed also fails without the bug: %v", sound)
			}
		})
	}
}

func plantAll() (edits []overlay.Edit) {
	for _, m := range mutants {
		file := filepath.Join(module, m.file)
		dir := filepath.Dir(file)
		guarded := fmt.Sprintf("%s\nif planted == %q { %s }\n", m.anchor, m.name, m.code)
		edits = append(edits, overlay.Edit{File: file, Old: m.anchor, New: guarded},
			overlay.Edit{File: filepath.Join(dir, "planted.go"), New: fmt.Sprintf(plantedSource, filepath.Base(dir))})
	}
	return edits
}
