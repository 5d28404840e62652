package broker_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// split fails if some ledgers have ended the deal in both ways.
func split(ledgers ...*brokertest.Ledger) error {
	ends := map[string][]string{}
	for _, l := range ledgers {
		ends[endAt(l)] = append(ends[endAt(l)], l.Name)
	}
	if ends["done"] != nil && ends["undone"] != nil {
		return fmt.Errorf("the deal has committed at %v, and is rolled back at %v", ends["done"], ends["undone"])
	}
	return nil
}

func dealUnder(t *testing.T, rules uint32, legs int) *dealing {
	return dealAmong(t, slices.Repeat([]uint32{rules}, legs+1)...)
}

// dealAmong takes the rules of the source, and then those of each leg.
func dealAmong(t *testing.T, rules ...uint32) *dealing {
	legs := len(rules) - 1
	f := newDealing(t, brokertest.Terms(), legs, rules...)
	f.codes(f.source.Do(f.deal(slices.Repeat([]string{"ok"}, legs)...)), event.Saved)
	return f
}

// settleAmidLateWords loses some ledgers part way through a deal. What they have sealed still arrives, in any order
// with the survivors' own words, the deadline and the settlements.
func settleAmidLateWords(f *dealing, random *rand.Rand, lost int, copied bool) (survivors []*brokertest.Ledger) {
	oneOf := func(ledgers []*brokertest.Ledger) *brokertest.Ledger { return ledgers[random.IntN(len(ledgers))] }
	carry := func(from, to *brokertest.Ledger) {
		pending := from.Pending(to)
		to.Step(pending[:min(1, len(pending))]...) // A closed route refuses it.
	}
	f.rounds(random.IntN(4), f.all...)
	for range random.IntN(2 * len(f.all) * len(f.all)) {
		carry(oneOf(f.all), oneOf(f.all))
	}
	var gone []*brokertest.Ledger
	for range lost {
		gone = append(gone, oneOf(f.without(gone...)))
	}
	survivors = f.without(gone...)
	for _, turn := range random.Perm(lost * len(survivors)) {
		l, peer := survivors[turn/lost], gone[turn%lost]
		f.suspendPeer(l, peer.Name)
		for range random.IntN(len(f.all) * len(f.all)) {
			carry(oneOf(f.all), oneOf(survivors))
		}
		s := f.byGuess(l, peer)
		if copied {
			s = f.byCopy(l, peer)
		}
		f.admin(l, signedFor(l, s))
		f.wait(time.Duration(random.IntN(3)) * time.Minute)
		f.rounds(random.IntN(3), survivors...)
	}
	for range 3 {
		f.wait(10 * time.Minute)
		f.rounds(3, survivors...)
	}
	if !copied && lost > 1 && endAt(f.source) == "done" {
		return survivors // A leg may rightly wait for a settlement to be corrected.
	}
	f.tidy(f.without(append(gone, f.source)...)...)
	return survivors
}

func underEachRules(t *testing.T, test func(t *testing.T, rules uint32)) {
	for rules := uint32(broker.OldestRules); rules <= broker.NewestRules; rules++ {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) { test(t, rules) })
	}
}

func TestR29LateWordsSplitNoDealIfOneLedgerIsGoneOrAllAreCopied(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules uint32) {
		ends := map[string]int{}
		for seed := range 36 {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				legs, lost, copied := 2+seed%3, 1, seed%2 == 0
				if copied {
					lost += seed / 6 % (legs - 1)
				}
				f := dealUnder(t, rules, legs)
				bound := settleAmidLateWords(f, rand.New(rand.NewPCG(uint64(seed), 1)), lost, copied)
				if ends[endAt(bound[0])]++; copied {
					bound = f.all
				}
				f.equal(split(bound...), nil)
			})
		}
		if ends["done"] == 0 || ends["undone"] == 0 {
			t.Errorf("the deals all ended alike: %v", ends)
		}
	})
}

// The last vote is the gone leg's own, or that of the leg which is left.
func TestR29ALateVoteCommitsNoDealThatASettlementHasRolledBack(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules uint32) {
		for late := range 2 {
			f := dealUnder(t, rules, 2)
			gone, left := f.legs[0], f.legs[1]
			gone.Receive(f.source)
			left.Receive(f.source)
			vote := f.legs[late].Pending(f.source)
			f.source.Receive(f.legs[1-late])
			f.settle(f.source, gone.Name, agreed(1, 1, contract.Cancelled))
			f.equal(errors.Is(f.source.Step(vote...).Errors[0], broker.ErrFrozen), f.legs[late] == gone)
			f.rounds(4, f.source, left)
			f.ended(contract.Cancelled, "")
			f.equal(endAt(left), "undone")
		}
	})
}

// loseTwoLegs has one wrong settlement: that of the leg which has committed, and has left no copy. Its sure reaches one
// survivor late, or never.
func loseTwoLegs(f *dealing, arrives bool) error {
	slow, quick, committed, other := f.legs[0], f.legs[1], f.legs[2], f.legs[3]
	f.rounds(3, f.all...)
	committed.Receive(slow, quick, other)
	f.settle(slow, other.Name)
	f.settle(quick, other.Name)
	f.settle(quick, committed.Name)
	for _, gone := range []*brokertest.Ledger{committed, other} {
		f.settle(f.source, gone.Name, agreed(1, 1, contract.Cancelled))
	}
	f.wait(2 * time.Minute)
	f.rounds(5, f.source, slow, quick)
	want := "undone"
	if arrives {
		slow.Receive(committed)
		want = "done"
	}
	f.settle(slow, committed.Name)
	f.wait(10 * time.Minute)
	f.rounds(6, f.source, slow, quick)
	f.tidy(slow, quick)
	f.equal(endAt(slow), want)
	return split(slow, quick)
}

func TestR29ALateWordSplitsNoDealThatHasLostTwoLegs(t *testing.T) {
	underEachRules(t, func(t *testing.T, quick uint32) {
		under := func(slow uint32) *dealing { return dealAmong(t, quick, slow, quick, quick, quick) }
		f := &fixture{T: t}
		f.equal(loseTwoLegs(under(broker.NewestRules), true), nil)
		f.equal(loseTwoLegs(under(broker.NewestRules), false), nil)
		f.equal(loseTwoLegs(under(broker.OldestRules), true), nil)
		f.equal(loseTwoLegs(under(broker.OldestRules), false), nil)
	})
}

func outliveTwoThatCommitted(f *dealing) (left *brokertest.Ledger) {
	left = f.legs[0]
	f.rounds(3, f.all...)
	for _, gone := range f.legs[1:] {
		gone.Receive(f.without(gone)...)
		f.settle(left, gone.Name)
	}
	f.rounds(3, f.without(left)...)
	f.wait(2 * time.Minute)
	f.rounds(4, f.source, left)
	return left
}

func TestR29TwoWrongSettlementsDoNotPartALegFromItsSource(t *testing.T) {
	f := dealUnder(t, broker.NewestRules, 3)
	left := outliveTwoThatCommitted(f)
	f.equal([]string{endAt(f.source), endAt(left)}, []string{"done", ""})

	// One of the two admins corrects its word.
	f.admin(left, signedFor(left, f.byCopy(left, f.legs[1])))
	f.rounds(4, f.source, left)
	f.equal(endAt(left), "done")
	f.tidy(left)
}

func TestR29ThreeWrongSettlementsDoNotPartALegFromItsSource(t *testing.T) {
	f := dealUnder(t, broker.NewestRules, 4)
	left, heard, idle, late := f.legs[0], f.legs[1], f.legs[2], f.legs[3]
	f.rounds(3, f.all...)
	heard.Receive(left, idle, late)
	late.Receive(left, heard, idle)
	f.rounds(2, heard, late)
	f.source.Receive(heard)
	for _, gone := range []*brokertest.Ledger{heard, idle} {
		f.settle(f.source, gone.Name, agreed(1, 1, contract.Cancelled))
	}
	for _, gone := range f.legs[1:] {
		f.settle(left, gone.Name)
	}
	f.wait(10 * time.Minute)
	f.rounds(6, f.source, left)
	f.source.Receive(late)
	f.rounds(3, f.source, left)
	f.equal([]string{endAt(f.source), endAt(left)}, []string{"done", ""})
	f.admin(left, signedFor(left, f.byCopy(left, late)))
	f.rounds(4, f.source, left)
	f.equal(endAt(left), "done")
}

// The source's settlements are corrected after the leg has had its leave, and before it hears that the leg has ended.
func TestR29ASourceKeepsToTheLeaveThatItHasGiven(t *testing.T) {
	f := dealUnder(t, broker.NewestRules, 3)
	left := f.legs[0]
	f.rounds(3, f.all...)
	for _, gone := range f.legs[1:] {
		gone.Receive(f.without(gone)...)
		gone.Step()
		f.settle(left, gone.Name)
		f.settle(f.source, gone.Name, agreed(1, 1, contract.Cancelled))
	}
	f.wait(2 * time.Minute)
	left.Step()
	f.source.Receive(left)
	left.Receive(f.source)
	left.Step()
	for _, gone := range f.legs[1:] {
		f.admin(f.source, signedFor(f.source, f.byCopy(f.source, gone)))
	}
	f.rounds(4, f.source, left)
	f.equal([]string{endAt(f.legs[1]), endAt(f.source), endAt(left)}, []string{"done", "undone", "undone"})
}

func TestR29ASourceFollowsTheLastLegThoughASettlementBringsAnotherEnding(t *testing.T) {
	f := dealUnder(t, broker.NewestRules, 2)
	left, gone := f.legs[0], f.legs[1]
	f.rounds(3, f.all...)
	gone.Receive(left)
	gone.Step()
	f.settle(left, gone.Name)
	f.wait(2 * time.Minute)
	f.rounds(4, f.source, left)
	f.equal([]string{endAt(f.source), endAt(gone), endAt(left)}, []string{"", "done", "undone"})
	f.suspendPeer(f.source, gone.Name)
	f.admin(f.source, signedFor(f.source, f.byCopy(f.source, gone)))
	f.rounds(2, f.source, left)
	f.equal(endAt(f.source), "undone")
}

func TestR29TwoWrongSettlementsDoNotPartALegFromItsSourceUnderRules7(t *testing.T) {
	f := dealUnder(t, registry.GuardedRules-1, 3)
	openbug.Shows(t, "Under rules 7, wrong settlements can split a deal that has lost two legs",
		split(f.source, outliveTwoThatCommitted(f)))
}

func TestR29TwoSettlementsByGuessPartNoSurvivors(t *testing.T) {
	ends := map[string]int{}
	for seed := range 120 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := dealUnder(t, broker.NewestRules, 3+seed%2)
			survivors := settleAmidLateWords(f, rand.New(rand.NewPCG(uint64(seed), 2)), 2, false)
			f.equal(split(survivors...), nil)
			ends[endAt(survivors[len(survivors)-1])]++
		})
	}
	if ends["done"] == 0 || ends["undone"] == 0 {
		t.Errorf("the deals all ended alike: %v", ends)
	}
}

var settlementSeeds = flag.Int("settlement-seeds", 40, "random deals that lose three legs or more")

// Each link has a lag of its own, so that a lost leg's words reach some survivors and not others. Any settlement may be
// corrected at any later time, and all are in the end.
func TestR29AnySettlementsByGuessPartNoSurvivors(t *testing.T) {
	ends := map[string]int{}
	for seed := range *settlementSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, legs := rand.New(rand.NewPCG(uint64(seed), 3)), 4+seed%2
			f := dealUnder(t, broker.NewestRules, legs)
			f.rounds(3, f.all...)
			gone := f.legs[:3+random.IntN(legs-3)]
			for _, l := range gone {
				if random.IntN(3) > 0 {
					l.Receive(f.without(l)...)
					l.Step()
				}
			}
			survivors := f.without(gone...)
			for range 30 {
				l, from := survivors[random.IntN(len(survivors))], f.all[random.IntN(len(f.all))]
				switch isLost := slices.Contains(gone, from); {
				case !isLost:
					f.wait(3 * time.Minute)
					l.Step(from.Pending(l)...)
					f.rounds(random.IntN(3), survivors...)
				case random.IntN(5) == 0:
					l.Step(from.Pending(l)...)
				case !l.View().Gone(from.Name):
					f.suspendPeer(l, from.Name)
					f.admin(l, signedFor(l, f.byGuess(l, from)))
				case l == f.source:
					f.admin(l, signedFor(l, f.byCopy(l, from)))
				}
			}
			f.equal(split(survivors...), nil)
			for _, l := range survivors {
				for _, from := range gone {
					f.suspendPeer(l, from.Name)
					f.admin(l, signedFor(l, f.byCopy(l, from)))
				}
			}
			for range 4 {
				f.wait(10 * time.Minute)
				f.rounds(4, survivors...)
			}
			for _, l := range survivors {
				f.equal(endAt(l), cmp.Or(endAt(f.source), "an end"))
			}
			ends[endAt(f.source)]++
		})
	}
	if ends["done"] == 0 || ends["undone"] == 0 {
		t.Errorf("the deals all ended alike: %v", ends)
	}
}

// The slow leg has heard nothing of the others' ends, and the source has forgotten the deal when it asks.
func TestR29ALegThatHasLostTwoFollowsASourceThatHasRolledBack(t *testing.T) {
	for _, rules := range []uint32{registry.GuardedRules - 1, broker.NewestRules} {
		t.Run(fmt.Sprint("rolled back under rules ", rules), func(t *testing.T) {
			followARolledBackSource(dealUnder(t, rules, 4), rules < broker.NewestRules)
		})
	}
}

func followARolledBackSource(f *dealing, upgrades bool) {
	slow, first, second, lost := f.legs[0], f.legs[1], f.legs[2], f.legs[3]
	f.rounds(3, f.all...)
	for _, l := range []*brokertest.Ledger{slow, first, second} {
		f.settle(l, lost.Name)
	}
	f.wait(2 * time.Minute)
	for _, l := range []*brokertest.Ledger{first, second, slow} {
		l.Step()
	}
	slow.Receive(first, second)
	first.Receive(slow, second)
	second.Receive(slow, first)
	first.Receive(second)
	f.rounds(4, f.source, first, second)
	f.equal([]string{endAt(f.source), endAt(slow)}, []string{"undone", ""})
	if upgrades {
		f.upgrade(f.source)
		f.upgrade(slow)
		f.rounds(4, f.source, slow)
	}
	f.settle(slow, first.Name)
	f.wait(10 * time.Minute)
	f.rounds(4, f.source, slow)
	f.settle(slow, second.Name)
	f.wait(10 * time.Minute)
	f.rounds(4, f.source, slow)
	f.equal(endAt(slow), "undone")
}

// To the slow leg this looks like loseTwoLegs among legs that never waver, and it must end the other way.
func TestR29ALiarsNeverDoesNotOutweighALateSureAfterASettlement(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules uint32) {
		f := dealUnder(t, rules, 4)
		slow, liar, committed, gone := f.legs[0], f.legs[1], f.legs[2], f.legs[3]
		f.rounds(3, f.all...)
		committed.Receive(slow, liar, gone)
		f.settle(slow, gone.Name)
		f.wait(2 * time.Minute)
		slow.Receive(liar)
		never := route.DealWord{Stance: route.SaysNever, ID: f.byCopy(slow, committed).Committed[0]}
		lie := liar.Forge(slow, route.Message{Kind: route.Word, Body: never.Encode()})
		f.equal(errors.Join(slow.Step(lie).Errors...), nil)
		f.rounds(4, slow, committed)
		f.equal([]string{endAt(slow), endAt(committed)}, []string{"done", "done"})
		f.tidy(slow)
	})
}

func TestR29ADealThatIsStillOpenIsNotShownAsAgreed(t *testing.T) {
	f := dealUnder(t, broker.NewestRules, 2)
	for _, leg := range f.legs {
		leg.Receive(f.source)
		f.source.Receive(leg)
	}
	f.settle(f.source, f.legs[0].Name, agreed(1, 1, contract.Cancelled))
	open := f.source.View().LookupKey("app", "k1")
	f.equal([]bool{open.GetDeal().GetCommitting(), open.Agreed}, []bool{true, false})
}
