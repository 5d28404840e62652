package sites_test

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var generationName = regexp.MustCompile(`\d+-\d+-[0-9a-f]{64}-\d+`)

func TestRestoreAsksForMoreMachinesOnlyUntilThereAreEnough(t *testing.T) {
	e := newEstate(t)
	e.loseSite()
	first := e.machines[0].OK("restore", "port")
	if !strings.Contains(first, "on 1 more") {
		t.Errorf("the first machine does not ask for one more:\n%s", first)
	}
	second := e.machines[1].OK("restore", "port", "--generation", generationName.FindString(first))
	if strings.Contains(second, "run this") || !strings.Contains(second, "that is enough") {
		t.Errorf("the second machine does not say that two are enough:\n%s", second)
	}
	e.startAll()
	e.call()
}

func TestARestoreThatLacksTheArchivesPlaceSaysWhereToGetIt(t *testing.T) {
	e := newEstate(t)
	e.loseSite()
	m := e.machines[0]
	const file = "archive.json"
	e.Must(os.Remove(filepath.Join(m.Layout.ProcessKeys(m.node), file)))
	m.Expect("restore port", 1, "copy "+file+" from the kit of any of its nodes")
	other := e.machines[1]
	e.Must(os.Link(filepath.Join(other.Layout.ProcessKeys(other.node), file),
		filepath.Join(m.Layout.ProcessKeys(m.node), file)))
	m.Expect("restore port", 0, "Restored port")
}

// This follows "Force the true history" in docs/on-call/recovery.md, with true data that only one machine has.
func TestAVouchSaysHowManyNodesNeedItsDataAndThatTheFenceHolds(t *testing.T) {
	e := newEstate(t)
	e.killPort()
	heights := map[*machine]int{}
	for _, m := range e.machines {
		m.Env = func(string) []string { return []string{"FERRY_MEMORY=" + m.Layout.Dir} }
		heights[m] = lastBlock(m.Operator, m.Layout.NodeData(m.node))
	}
	slices.SortFunc(e.machines, func(a, b *machine) int { return cmp.Compare(heights[b], heights[a]) })
	kept, others := e.machines[0], e.machines[1:]
	for _, m := range others {
		e.Must(errors.Join(os.RemoveAll(m.Layout.NodeData(m.node)), os.Remove(m.Layout.Watermark(m.node))))
	}
	said := kept.OK("vouch", "port")
	if !strings.Contains(said, "which is 2 of 4") {
		t.Errorf("the vouch does not say how many nodes need its data:\n%s", said)
	}
	e.Must(os.CopyFS(others[0].Layout.NodeData(others[0].node), os.DirFS(kept.Layout.NodeData(kept.node))))
	for _, m := range others {
		joined := m.OK("vouch", "port", "--generation", generationName.FindString(said))
		if strings.Contains(joined, "may not be stopped") {
			t.Errorf("%s doubts the fence:\n%s", m.node, joined)
		}
	}
	e.startAll()
	e.check()
}
