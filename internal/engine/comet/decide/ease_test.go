package decide

import (
	"slices"
	"testing"
	"time"
)

// pacing is a node whose ledger always has work, and whose blocks are decided 30 ms after their cuts.
type pacing struct {
	*Node
	cut time.Time
	// calm is how many of its peers have cores to spare. The rest wait as long as it does.
	calm int
	// stepsPerS is the ledger's load.
	stepsPerS uint64
}

func newPacing(p Pacer) *pacing {
	n := New(Config{Pacer: p, Peers: []string{"b", "c", "d"}})
	n.advance(1, fourValidators, fourValidators[:1])
	return &pacing{Node: n, cut: origin}
}

// decide begins the ballot after a block that was cut at a time.
func (p *pacing) decide(cut time.Time, coreWait time.Duration) {
	if !p.MayEase() {
		coreWait = 0
	}
	for peer, validator := range fourValidators[1:] {
		report := Report{Keys: [][]byte{[]byte(validator)}, CoreWait: coreWait}
		if peer < p.calm {
			report.CoreWait = calmWait / 2
		}
		p.Hear(peer, report)
	}
	now, steps := cut.Add(30*ms), p.stepsPerS*uint64(p.plan.Gap)/uint64(time.Second)
	p.Begin(now, now, Ballot{Height: 2, Turns: fourValidators, LastStamp: cut, CoreWait: coreWait, LastSteps: steps})
	p.cut = cut
}

// run cuts blocks as the node plans them, and returns their gaps.
func (p *pacing) run(blocks int, coreWait time.Duration) (gaps []time.Duration) {
	for range blocks {
		p.decide(p.cut, coreWait)
		cut := later(p.ballot.slot, p.ballot.begun)
		gaps, p.cut = append(gaps, cut.Sub(p.cut)), cut
	}
	return gaps
}

func TestOnlyAFastLedgerEasesAndOnlyWhileItIsShortOfCores(t *testing.T) {
	fast := Pacer{Interval: 200 * ms, Saves: SavedSlots}
	for _, c := range []struct {
		name string
		Pacer
		coreWait, gap time.Duration
	}{
		{"cores to spare", fast, calmWait, 200 * ms},
		{"few cores", fast, calmWait * 3 / 2, 500 * ms},
		{"no cores", fast, time.Hour, 500 * ms},
		{"a very fast ledger", Pacer{Interval: 50 * ms, Saves: SavedSlots}, time.Hour, 150 * ms},
		{"a slow ledger", Pacer{Interval: 500 * ms, Saves: SavedSlots}, time.Hour, 500 * ms},
		{"empty blocks", Pacer{Interval: 200 * ms}, time.Hour, 200 * ms},
	} {
		for _, gap := range newPacing(c.Pacer).run(50, c.coreWait)[7:] {
			if gap != c.gap {
				t.Fatalf("%s: a gap is %v, want %v", c.name, gap, c.gap)
			}
		}
	}
}

func TestAnEasedLedgerSavesNoSlotsAndComesBackToItsGrid(t *testing.T) {
	p := newPacing(Pacer{Interval: 200 * ms, Saves: SavedSlots})
	p.run(100, time.Hour)
	eased := p.cut
	p.run(30, 0)
	if took := p.cut.Sub(eased); took < 30*200*ms || took > 40*200*ms || p.cut.Sub(origin)%(200*ms) != 0 {
		t.Errorf("30 blocks took %v, and the last is at %v", took, p.cut.Sub(origin))
	}
}

func TestALoneCallOnAFullMachineStillGetsItsBlockAtOnce(t *testing.T) {
	p := newPacing(Pacer{Interval: 200 * ms, Saves: SavedSlots})
	p.run(10, time.Hour)
	if p.cut = p.cut.Add(time.Minute); p.run(1, time.Hour)[0] != 30*ms || p.MayEase() {
		t.Error("a rested ledger eases")
	}
}

// Validators' machines differ, so each must take the blocks of one that eases more or less than it does.
func TestValidatorsNeedNotAgreeOnTheGap(t *testing.T) {
	for _, waits := range [][2]time.Duration{{0, time.Hour}, {time.Hour, 0}} {
		pacer := Pacer{Interval: 200 * ms, Saves: SavedSlots}
		proposer, voter := newPacing(pacer), newPacing(pacer)
		for range 50 {
			voter.decide(proposer.cut, waits[1])
			proposer.run(1, waits[0])
			b := voter.ballot
			b.busy = b.begun
			givesUp := voter.beginning(&Outlook{Patience: pacer.Patience()})
			if proposer.cut.Before(b.granted) || givesUp.Sub(proposer.cut) < pacer.Patience() {
				t.Fatalf("waits %v: a block comes at %v, and the voter takes one from %v to %v", waits,
					proposer.cut.Sub(origin), b.granted.Sub(origin), givesUp.Sub(origin))
			}
		}
	}
}

func TestAFastLedgerLooksLessOftenAtACallThatStaysHeld(t *testing.T) {
	n := New(Config{Pacer: Pacer{Interval: 200 * ms, Saves: SavedSlots}})
	gapAfter := func(polls bool, facts Facts) (gap time.Duration) {
		n.Begin(origin, origin, Ballot{Height: 2, Turns: fourValidators, LastStamp: origin, Polls: polls})
		for n.facts = facts; ; gap += ms {
			if n.facts.Now = origin.Add(gap); n.needsBlock() {
				return gap
			}
		}
	}
	held := Facts{Chore: true}
	for range quickPolls {
		if gap := gapAfter(true, held); gap != 200*ms {
			t.Fatalf("an early look comes after %v", gap)
		}
	}
	got := [...]time.Duration{
		gapAfter(true, held), gapAfter(true, Facts{Chore: true, Work: true}),
		gapAfter(true, Facts{Chore: true, Wanted: 5}), gapAfter(false, held),
	}
	if got != [...]time.Duration{500 * ms, 0, 200 * ms, 200 * ms} {
		t.Errorf("a later look, a transaction, a wanted height and a look after a step wait %v", got)
	}
}

func TestTheGapSettlesWhereTheMachineHasRoom(t *testing.T) {
	p, gap := newPacing(Pacer{Interval: 200 * ms, Saves: SavedSlots}), 200*ms
	for range 30 {
		gap = p.run(1, calmWait*(300*ms)/gap)[0]
	}
	if (gap - 300*ms).Abs() > 10*ms {
		t.Errorf("the machine has room for a block in 300 ms, and the gap is %v", gap)
	}
}

func TestALedgerSavesNoSlotsWhileItsWorkWaitsForAttestations(t *testing.T) {
	p := newPacing(Pacer{Interval: 200 * ms, Saves: SavedSlots})
	for cut := origin; cut.Before(origin.Add(time.Minute)); cut = cut.Add(time.Second) {
		if p.decide(cut, 0); !p.MayEase() && cut.After(origin) {
			t.Fatalf("after %v its next slot is at %v", cut.Sub(origin), p.nextSlot.Sub(origin))
		}
		p.ballot.opened, p.ballot.busy = cut.Add(time.Second), cut.Add(time.Second)
	}
}

func TestALedgerEasesOnlyWhileAQuorumIsShortOfCores(t *testing.T) {
	for calm, want := range []time.Duration{500 * ms, 500 * ms, 200 * ms, 200 * ms} {
		p := newPacing(Pacer{Interval: 200 * ms, Saves: SavedSlots})
		p.calm = calm
		if gap := p.run(50, time.Hour)[49]; gap != want {
			t.Errorf("%d of four have cores to spare, and the gap is %v", calm, gap)
		}
	}
}

func TestAGapGrowsOnlyUntilItsBlockIsFull(t *testing.T) {
	for stepsPerS, want := range map[uint64]time.Duration{500: 500 * ms, 1000: 300 * ms, 2000: 200 * ms} {
		p := newPacing(Pacer{Interval: 200 * ms, Saves: SavedSlots})
		p.stepsPerS = stepsPerS
		if gap := p.run(50, time.Hour)[49]; (gap - want).Abs() > 5*ms {
			t.Errorf("with %d steps a second, the gap is %v", stepsPerS, gap)
		}
	}
}

func TestAMildRushOfTwoSecondsIsSoonOver(t *testing.T) {
	p := newPacing(Pacer{Interval: 200 * ms, Saves: SavedSlots})
	p.run(10, 0)
	var gaps []time.Duration
	for began := p.cut; p.cut.Sub(began) < 2*time.Second; {
		gaps = append(gaps, p.run(1, calmWait*6/5)...)
	}
	if gaps = append(gaps, p.run(7, calmWait/2)...); slices.Max(gaps) > 360*ms || gaps[len(gaps)-1] != 200*ms {
		t.Errorf("the gaps are %v", gaps)
	}
}
