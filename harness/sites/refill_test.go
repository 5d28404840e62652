package sites_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
)

// outliveThreeDisks leaves only the last machine its data, and wants the ledger to go on from the archive unaided.
func (e *estate) outliveThreeDisks() {
	e.Helper()
	lost := e.machines[:3]
	lost[0].Group.Process(lost[0].node).Kill()
	e.call() // The survivor has had to vote for it.
	for _, m := range lost[1:] {
		m.Group.Process(m.node).Kill()
	}
	for _, m := range lost {
		e.keepOnlyTheKit(m)
		m.Start()
	}
	e.check()
	if !slices.ContainsFunc(lost, func(m *machine) bool {
		log, err := os.ReadFile(m.Group.Process(m.node).Log)
		return err == nil && strings.Contains(string(log), "it has read its data from the archive")
	}) {
		e.Error("no node has needed the archive")
	}
}

func TestThreeEmptyValidatorsGoOnFromTheArchiveBesideATrimmedLog(t *testing.T) {
	e := newEstate(t)
	e.rotateAndCheckpoint()
	payload := filepath.Join(t.TempDir(), "payload")
	e.Must(os.WriteFile(payload, make([]byte, 250<<10), 0o600))
	survivor := e.machines[3]
	e.until("the survivor has trimmed its log", func() bool {
		e.Try("call", "bank/echo", "port/echo", "--payload-file", payload)
		logs := func(kind string) []string {
			return objects(survivor.Layout.NodeData(survivor.node), "ledger/"+kind+"-00000000000000000001")
		}
		return len(logs("log"))+len(logs("kept")) == 0
	})
	e.outliveThreeDisks()
}

func TestThreeEmptyValidatorsGoOnFromTheArchiveInALaterGeneration(t *testing.T) {
	e := newEstate(t)
	e.rotateAndCheckpoint()
	e.comeBack()
	e.call()
	e.outliveThreeDisks()
}

func TestThreeEmptyValidatorsWithKitsFromBeforeAMoveFindTheBucket(t *testing.T) {
	first, second := newSwitchedBucket(t), newSwitchedBucket(t)
	e := newEstateIn(t, first.url)
	noteOf := func(m *machine) string { return filepath.Join(m.Layout.NodeState(m.node), "archive.json") }
	stale, err := os.ReadFile(noteOf(e.machines[3]))
	e.Must(err)
	e.moveTo(second.url)
	e.call()
	present, err := os.ReadFile(noteOf(e.machines[3]))
	e.Must(err)
	lost := e.machines[:3]
	lost[0].Group.Process(lost[0].node).Kill()
	e.call() // The survivor has had to vote for it.
	replace := func(note []byte) {
		for _, m := range lost {
			m.Group.Process(m.node).Kill()
		}
		for _, m := range lost {
			e.keepOnlyTheKit(m)
			e.Must(os.WriteFile(noteOf(m), note, 0o600))
			m.Start()
		}
	}
	replace(stale)
	var wrong error
	e.until("the ledger goes on, or a node says why it does not", func() bool {
		if said, _, _ := e.Try("doctor"); strings.Contains(said, "this node has its former settings") {
			_, why, code := e.Try("call", "port/echo", "bank/echo", "--key", "held", "--wait", "10s")
			if code != 0 {
				wrong = errors.New(why)
			}
			return true
		}
		_, _, code := e.Try("call", "bank/echo", "port/echo", "--wait", "2s")
		return code == 0
	})
	openbug.Shows(t, "Kits from before a move of the bucket halt a ledger that has only one disk left", wrong)

	t.Log("the survivor's note mends it")
	replace(present)
	e.Eventually("call port/echo bank/echo --key held", "executed", fmt.Sprint("index ", len(e.keys)+1))
}
