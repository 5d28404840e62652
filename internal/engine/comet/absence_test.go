package comet

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/ferry/internal/engine/comet/bft"
)

// watcher is validator a of seven, half an interval before the slot of block 70, at which the others are level.
func watcher() *node {
	n := &node{
		cfg: &Config{Interval: time.Hour}, pacer: &pacer{interval: time.Hour},
		metrics:  newMetrics(prometheus.NewRegistry()),
		chain:    &chain{epoch: &bft.Epoch{Turns: []address{"b", "c", "d", "e", "f", "g", "a"}}},
		standing: newStanding(0, 2), signer: &bft.Signer{Address: "a"},
		keys: newValidatorKeys(""), misses: map[address]misses{},
	}
	n.keys.keys["a"] = []byte{}
	n.moveTo(70)
	return n
}

func (n *node) moveTo(height int64) {
	n.ballot = &ballot{
		height: height, slot: time.Now().Add(29 * time.Minute), opened: time.Now().Add(-time.Minute),
		skipped: map[address]bool{}, joined: true,
	}
	n.standing.advance(height-1, n.chain.epoch.Turns, []address{"a"})
	for _, peer := range n.chain.epoch.Turns[:6] {
		n.standing.hear(string(peer), report{Height: height - 1, Signing: true, Keys: [][]byte{[]byte(peer)}})
	}
}

func (n *node) absent() []address { return slices.Sorted(maps.Keys(n.outlook().Absent)) }

func TestDeadPausedAndCatchingUpProposersAreNotWaitedFor(t *testing.T) {
	n := watcher()
	if absent := n.absent(); len(absent) > 0 {
		t.Fatalf("%q are absent from a healthy ledger", absent)
	}
	n.standing.lose("b")
	n.standing.hear("c", report{Height: 68, Signing: true, Keys: [][]byte{{'c'}}})
	n.standing.hear("d", report{Height: 69, Keys: [][]byte{{'d'}}})
	if absent := n.absent(); !slices.Equal(absent, []address{"b", "c", "d"}) {
		t.Errorf("%q are absent", absent)
	}
	n.ballot.opened = time.Now().Add(time.Minute)
	if absent := n.absent(); !slices.Equal(absent, []address{"b", "d"}) {
		t.Errorf("%q are absent while the last block is new", absent)
	}
	n.ballot.slot = time.Now().Add(time.Hour)
	if absent := n.absent(); len(absent) > 0 {
		t.Errorf("%q are given up on a whole interval before the slot", absent)
	}
}

// Validators b and c vote and report, but never propose.
func TestSilentProposersAreSoonPassedOver(t *testing.T) {
	n, waited := watcher(), map[address]int{}
	for height := int64(70); height < 70+7*40; height++ {
		n.moveTo(height)
		absent, round := n.outlook().Absent, int32(0)
		for ; n.chain.epoch.Proposer(height, round) == "b" || n.chain.epoch.Proposer(height, round) == "c"; round++ {
			if proposer := n.chain.epoch.Proposer(height, round); !absent[proposer] {
				waited[proposer]++
			}
		}
		n.judgeProposers(round)
	}
	// Two turns show it, and one more in forty finds out whether it has recovered.
	if waited["b"] != 3 || waited["c"] != 3 || len(n.misses) != 2 {
		t.Errorf("in 40 turns each, they were waited for %v times, and %d validators are in doubt", waited,
			len(n.misses))
	}
}

// Validator b wastes every other turn that it is given, and later mends its ways.
func TestAProposerCannotWasteEveryOtherTurn(t *testing.T) {
	n, given, wasted := watcher(), 0, 0
	for turn := range int64(200) {
		n.moveTo(70 + 7*turn)
		passedOver, wastes := n.outlook().Absent["b"], turn < 100 && given%2 == 0
		round := int32(0)
		if passedOver || wastes {
			round = 1
		}
		if !passedOver {
			given, wasted = given+1, wasted+int(round)
		}
		n.judgeProposers(round)
	}
	// The second miss costs it 16 turns, the third 32 and the fourth 64.
	if wasted != 4 || len(n.misses) != 0 {
		t.Errorf("it wasted %d turns, and the validators in doubt are %v", wasted, n.misses)
	}
}
