package scenario

import (
	"fmt"
	"strconv"
	"time"
)

// Ledger is one member of a group.
type Ledger struct {
	*Group
	// Label is its name in a scenario, such as port/0, and Name its name in the network, port-0.
	Label, Name string
}

// Ledgers lists every ledger. A ledger's place in the list is its number throughout the harness.
func (s *Scenario) Ledgers() []Ledger {
	var ledgers []Ledger
	for g := range s.Groups {
		group := &s.Groups[g]
		for i := range group.Count {
			number := strconv.Itoa(i)
			ledgers = append(ledgers,
				Ledger{Group: group, Label: group.Name + "/" + number, Name: group.Name + "-" + number})
		}
	}
	return ledgers
}

// Select returns the numbers of the ledgers that "all", a group or one ledger's label stands for.
func (s *Scenario) Select(selector string) ([]int, error) {
	var numbers []int
	for i, ledger := range s.Ledgers() {
		if selector == "all" || selector == ledger.Group.Name || selector == ledger.Label {
			numbers = append(numbers, i)
		}
	}
	if numbers == nil {
		return nil, fmt.Errorf("%q is not \"all\", a group, or a ledger such as %q", selector, s.Groups[0].Name+"/0")
	}
	return numbers, nil
}

// LongestGap is the longest planned time between two blocks.
func (g *Group) LongestGap() time.Duration {
	return time.Duration(g.BlockMS+min(2*g.JitterMS, g.BlockMS)) * time.Millisecond
}

// Finality is the planned time from a block's cut until it is final. On CometBFT there is none.
// A Cosmos chain's block is attested by the next.
func (g *Group) Finality() time.Duration {
	switch g.Engine {
	case EngineComet:
		return 0
	case EngineCosmos:
		return time.Duration(g.BlockMS) * time.Millisecond
	}
	return time.Duration(g.FinalityMS) * time.Millisecond
}

// SlowestFloor is the floor of a call that just misses a block at each of its three hops.
func SlowestFloor(from, to Ledger) time.Duration {
	return 2*(from.LongestGap()+from.Finality()) + to.LongestGap() + to.Finality()
}
