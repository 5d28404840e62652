package decide

import (
	"maps"
	"slices"
	"testing"
	"time"
)

var sevenValidators = Turns{"b", "c", "d", "e", "f", "g", "a"}

// watcher is validator a of seven, half an interval before the slot of block 70, at which the others are level.
func watcher() *Node {
	n := New(Config{Pacer: Pacer{Interval: time.Hour}, Peers: peerNames[:6]})
	n.facts.Now = time.Unix(1_800_000_000, 0)
	n.moveTo(70)
	return n
}

func (n *Node) moveTo(height int64) {
	n.Begin(n.facts.Now.Add(29*time.Minute), time.Time{}, Ballot{Height: height, Turns: sevenValidators})
	n.ballot.opened, n.machine = n.facts.Now.Add(-time.Minute), &machine{joined: height}
	n.Seat(height-1, []Address{"a"}, "a", false)
	for _, peer := range peerNames[:6] {
		n.hear(peer, Report{Height: height - 1, Signing: true, Keys: [][]byte{[]byte(peer)}})
	}
}

func (n *Node) absent() []Address { return slices.Sorted(maps.Keys(n.outlook().Absent)) }

func TestDeadPausedAndCatchingUpProposersAreNotWaitedFor(t *testing.T) {
	n := watcher()
	if absent := n.absent(); len(absent) > 0 {
		t.Fatalf("%q are absent from a healthy ledger", absent)
	}
	n.Lose(0)
	n.hear("c", Report{Height: 68, Signing: true, Keys: [][]byte{{'c'}}})
	n.hear("d", Report{Height: 69, Keys: [][]byte{{'d'}}})
	if absent := n.absent(); !slices.Equal(absent, []Address{"b", "c", "d"}) {
		t.Errorf("%q are absent", absent)
	}
	n.ballot.opened = n.facts.Now.Add(time.Minute)
	if absent := n.absent(); !slices.Equal(absent, []Address{"b", "d"}) {
		t.Errorf("%q are absent while the last block is new", absent)
	}
	n.ballot.slot = n.facts.Now.Add(time.Hour)
	if absent := n.absent(); len(absent) > 0 {
		t.Errorf("%q are given up on a whole interval before the slot", absent)
	}
}

// Validators b and c vote and report, but never propose.
func TestSilentProposersAreSoonPassedOver(t *testing.T) {
	n, waited := watcher(), map[Address]int{}
	for height := int64(70); height < 70+7*40; height++ {
		n.moveTo(height)
		absent, round := n.outlook().Absent, int32(0)
		for ; n.proposer(round) == "b" || n.proposer(round) == "c"; round++ {
			if proposer := n.proposer(round); !absent[proposer] {
				waited[proposer]++
			}
		}
		n.Decided(round)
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
		n.Decided(round)
	}
	// The second miss costs it 16 turns, the third 32 and the fourth 64.
	if wasted != 4 || len(n.misses) != 0 {
		t.Errorf("it wasted %d turns, and the validators in doubt are %v", wasted, n.misses)
	}
}

func TestSilenceIsJudgedOnlyWhileAProposalIsOwed(t *testing.T) {
	n := watcher()
	awaited := func() (names []string) {
		for i, name := range n.cfg.Peers {
			if !n.Awaits(i).IsZero() {
				names = append(names, name)
			}
		}
		return names
	}
	if got := awaited(); got != nil {
		t.Errorf("an idle ledger awaits %q", got)
	}
	n.ballot.busy = n.facts.Now
	if got := awaited(); !slices.Equal(got, []string{"b", "c"}) || !n.Awaits(0).Equal(n.ballot.slot) {
		t.Errorf("a busy ledger awaits %q from %v", got, n.Awaits(0))
	}
	n.Proposed(Offer{})
	if got := awaited(); got != nil {
		t.Errorf("with the proposal in hand it awaits %q", got)
	}
}

func TestASilentProposerIsWaitedForIfNoQuorumCanSkipItsRound(t *testing.T) {
	n := watcher()
	n.SetSilent(0, true)
	n.Lose(4)
	if absent := n.absent(); !slices.Equal(absent, []Address{"b", "f"}) {
		t.Errorf("with a seat to spare, %q are absent", absent)
	}
	n.Lose(5)
	if absent := n.absent(); !slices.Equal(absent, []Address{"f", "g"}) {
		t.Errorf("with none to spare, %q are absent", absent)
	}
}

func TestASilentProposerIsAbsentAndHasMissedOnlyIfThatTookLongToFind(t *testing.T) {
	for waited, misses := range map[time.Duration]int{100 * time.Millisecond: 0, 2 * time.Second: 1} {
		n := watcher()
		n.ballot.busy, n.facts.Now = n.facts.Now, n.ballot.slot.Add(waited)
		n.SetSilent(0, true)
		absent := n.absent()
		if n.Decided(1); !slices.Equal(absent, []Address{"b"}) || len(n.misses) != misses {
			t.Errorf("after %v, %q are absent and the misses are %v", waited, absent, n.misses)
		}
	}
}
