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

var unaided = flag.Bool("unaided", false, "have TestMutants draw faults as TestSeeds does")

// mutantSeeds is many times what any of the bugs takes.
const mutantSeeds = 1000

// A mutant is a bug that one build can switch on. Its code goes in after the anchor, and runs if it is planted.
type mutant struct {
	name, file, anchor, code string
	// symptom must be in the failure.
	symptom string
	// needs, if set, is the only fault that its seeds meet, which saves time. With -unaided they meet all.
	needs fault
}

const engine = "internal/engine/comet/"

var mutants = []mutant{
	// Locking.
	{
		name: "a restart forgets the lock", symptom: "broke its lock", needs: blackout,
		file:   engine + "bft/log.go",
		anchor: "func readLog(l Log, height int64) (entries []logged, err error) {",
		code:   "return nil, nil",
	},
	{
		name: "the lock is not synced before a precommit", symptom: "broke its lock", needs: blackout,
		file:   engine + "bft/signer.go",
		anchor: "func (v voter) SignVote(_ string, vote *cmtproto.Vote) error {",
		code:   "if vote.Type == cmtproto.PrecommitType { v.log = &logWriter{log: v.log.log} }",
	},

	// Signing.
	{
		name: "earlier signatures are ignored", symptom: "signed twice", needs: blackout,
		file:   engine + "bft/signer.go",
		anchor: "func (l *LastSigned) record(at decide.Step, digest, detail []byte) error {",
		code:   "return nil",
	},
	{
		name: "a vote is not synced", symptom: "signed twice", needs: blackout,
		file:   "internal/engine/watermark/watermark.go",
		anchor: "func (f *File) Advance(mark Mark) error {",
		code:   "f.file = unsynced{f.file}",
	},
	{
		name: "a block is signed before it is synced", symptom: "no progress|exited", needs: blackout,
		file:   "internal/storage/store/journal.go",
		anchor: "j.saltOf(last.number).putHeader(frame[0], height, 0, parts...)",
		code:   "j.file = unsynced{j.file}",
	},
	{
		name: "the store is not synced", symptom: "exited", needs: blackout,
		file:   "internal/storage/store/log.go",
		anchor: "const recordAt = frameHeaderBytes + 4",
		code:   "l.file = unsynced{l.file}",
	},
	{
		name: "a proposal's signature is not checked", symptom: "forged proposal",
		file:   engine + "bft/epoch.go",
		anchor: "func (e *Epoch) CheckProposal(proposed *Block) error {",
		code:   "return nil",
	},
	{
		name: "a vote's signature is not checked", symptom: "is accused",
		file:   engine + "bft/epoch.go",
		anchor: "func (e *Epoch) CheckVote(vote decide.Vote) error {",
		code:   "return nil",
	},

	// Catching up.
	{
		name: "a node answers before it has caught up", symptom: "stale answer", needs: lostDisk,
		file:   engine + "decide/standing.go",
		anchor: "func (s *standing) mayAnswer() bool {",
		code:   "return s.height > 0",
	},
	{
		name: "a node votes before it has caught up", symptom: "signed twice", needs: lostDisk,
		file:   engine + "decide/standing.go",
		anchor: "func (s *standing) maySign(height int64, inFreshRound bool) bool {",
		code:   "return true",
	},
	{
		name: "a peer's word for a decision is taken", symptom: "forged precommit",
		file:   engine + "bft/epoch.go",
		anchor: "func (e *Epoch) CheckDecision(decided *Block) error {",
		code:   "return nil",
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
			symptom := regexp.MustCompile("FAILED: .*(" + m.symptom + ")")
			sound := program
			if m.needs != "" && !*unaided {
				sound.arguments = []string{string(m.needs)}
			}
			broken := sound
			broken.environment = []string{"PLANTED=" + m.name}
			eachSeed(mutantSeeds, func(seed uint64) bool {
				if r := broken.play(t, seed); symptom.MatchString(r.failure) {
					caught.CompareAndSwap(nil, &r)
				}
				return caught.Load() == nil
			})
			r := caught.Load()
			if r == nil {
				t.Fatal("no seed caught it")
			}
			t.Logf("seed %d: %.200s", r.seed, r.failure)
			if control := sound.play(t, r.seed); control.failure != "" {
				t.Errorf("seed %d also fails without the bug, meeting %q: %s", r.seed, sound.arguments, control.failure)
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
