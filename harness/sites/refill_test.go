package sites_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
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
