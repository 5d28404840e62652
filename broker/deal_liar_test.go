package broker_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

var liarSeeds = flag.Int("deal-seeds", usualSeeds, "how many networks the test of lying ledgers runs, of 50 deals each")

const (
	dealsOfASeed = 50
	// Each of the usual seeds must have deals of both fates. In a rare later one, the liar spoils none.
	usualSeeds = 12
)

// A story has deals in flight over routes that deliver at random. One ledger makes no blocks of its own: its validators
// sign whatever the story makes up.
type story struct {
	*dealing
	*rand.Rand
	liar   *brokertest.Ledger
	honest []*brokertest.Ledger
	// deals have had their legs' bodies made, and sent counts those that each leg's ledger has had, or has answered.
	deals []route.Manifest
	sent  map[string]uint64
}

func TestD5NoLiarSplitsOrStrandsTheHonestLedgers(t *testing.T) {
	for seed := range *liarSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := &story{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), sent: map[string]uint64{}}
			s.dealing = newDealing(t, brokertest.Terms(), 2+seed%3)
			if s.liar = s.source; seed%2 == 1 {
				s.liar = s.legs[s.IntN(len(s.legs))]
			}
			s.honest = s.without(s.liar)
			s.begin()
			for step := range 40 * len(s.honest) {
				l := s.honest[s.IntN(len(s.honest))]
				deliveries := [][]byte{s.liar.Forge(l, s.lies(l, step < 3*len(s.honest))...)}
				for _, peer := range s.honest {
					pending := peer.Pending(l)
					deliveries = append(deliveries, pending[:s.IntN(len(pending)+1)]...)
				}
				s.equal(slices.IndexFunc(l.Step(deliveries...).Errors, func(err error) bool { return err != nil }), -1)
				s.judge(false)
			}
			for range 6 {
				s.wait(11 * time.Minute)
				s.rounds(3, s.honest...)
			}
			committed, aborted := s.judge(true)
			s.equal(committed > 0 && (aborted > 0 || seed >= usualSeeds), true)
		})
	}
}

// begin gives the deals deadlines throughout the story.
func (s *story) begin() {
	nowMs := s.source.Env.Time.UnixMilli()
	for i := range uint64(dealsOfASeed) {
		op := s.deal(many("x", len(s.legs))...)
		op.Timeout = time.Duration(1+s.IntN(60)) * time.Second
		m := route.Manifest{Source: appOf("s"), DeadlineMs: nowMs + op.Timeout.Milliseconds()}
		for _, l := range s.legs {
			digest := route.LegDigest(make([]byte, route.SaltBytes), []byte("x"))
			m.Legs = append(m.Legs, route.LegEntry{To: appOf(l.Name), Index: i + 1, Digest: digest})
		}
		if s.deals = append(s.deals, m); s.liar != s.source {
			s.deals[i] = s.saved(s.source.Step(s.source.Sign("gateway", op)))
			s.source.Env.Time = s.source.Env.Time.Add(-s.source.Env.Interval)
		}
	}
}

// saved returns the manifest of a block's one deal.
func (s *story) saved(block brokertest.Block) route.Manifest {
	s.equal(block.Results[0].Code, event.Saved)
	for _, m := range brokertest.Messages(block.Segments[0].Body) {
		if body, err := route.DecodeLegBody(m.Body, allFeatures); m.Leg && err == nil {
			return body.Manifest
		}
	}
	panic("the block has no leg")
}

// lies are valid in form, so that the liar is not frozen. It says little at first, so that deals get under way.
func (s *story) lies(hearer *brokertest.Ledger, early bool) (messages []route.Message) {
	pair := route.Pair{From: "app", To: "app"}
	word := func(m *route.Manifest, stance route.Stance) {
		w := route.DealWord{Stance: stance, ID: m.ID(), Manifest: *m}
		messages = append(messages, route.Message{Kind: route.Word, Body: w.Encode()})
	}
	// A lying source sends most legs, some of them under another manifest, and never the last few.
	for next := s.sent[hearer.Name]; s.liar == s.source && next < dealsOfASeed-3 && s.IntN(20) > 0; next++ {
		body := route.LegBody{Manifest: s.deals[next], Salt: make([]byte, route.SaltBytes), Payload: []byte("x")}
		if s.IntN(20) == 0 {
			body.Manifest.Source.Service = "vetting"
		}
		s.sent[hearer.Name]++
		messages = append(messages, route.Message{
			Kind: route.Call, Leg: true, Pair: pair, Index: next + 1, DeadlineMs: body.Manifest.DeadlineMs,
			Body: body.Encode(),
		})
	}
	for i := range s.deals {
		m, index := &s.deals[i], uint64(i+1)
		switch roll := s.IntN(100); {
		case s.liar == s.source && roll < 10:
			word(m, route.SaysCommit)
		case s.liar == s.source && roll < 12 && index <= s.sent[hearer.Name]:
			messages = append(messages, route.Message{Kind: route.Cancel, Pair: pair, Index: index})
		case s.liar == s.source && roll < 13:
			word(m, route.Stance(s.IntN(128)))
		case s.liar == s.source:
		case hearer == s.source && roll < 50:
			word(m, route.SaysPrepared)
		case hearer == s.source && roll < 53 && !early:
			messages = append(messages, route.Message{
				Kind: route.Ending, Pair: pair, Index: index, Reason: contract.Reason(s.IntN(2)),
			})
		case roll < 12 && !early:
			word(m, []route.Stance{
				route.SaysLocked, route.SaysLocked, route.SaysDoubt, route.SaysSure, route.SaysNever, route.SaysNever,
				route.SaysCommit, route.Stance(s.IntN(128)),
			}[s.IntN(8)])
		}
	}
	return messages
}

// judge requires that no two honest ledgers have ended a deal differently, and at last that all have ended if one has.
func (s *story) judge(last bool) (commits, aborts int) {
	s.Helper()
	runs := map[*brokertest.Ledger][]string{}
	for _, l := range s.honest {
		noted, _ := l.View().QueryContract("app", nil)
		runs[l] = strings.Fields(string(noted))
	}
	for index := 1; index <= dealsOfASeed; index++ {
		var committed, aborted, open []string
		for _, l := range s.honest {
			ran := func(what string) bool { return slices.Contains(runs[l], fmt.Sprint(what, index)) }
			switch {
			case ran("commit:x") || ran("pay"):
				committed = append(committed, l.Name)
			case ran("abort:x") || ran("refund"):
				aborted = append(aborted, l.Name)
			case ran("prepare:x") || ran("lock:") && len(s.legs) > 2: // Of two legs, a source cannot tell which lies.
				open = append(open, l.Name)
			case last && l != s.source:
				aborted = append(aborted, l.Name) // It never prepared, and the deadline has passed.
			}
		}
		if len(committed) > 0 && len(aborted) > 0 || last && len(open) > 0 && len(committed)+len(aborted) > 0 {
			s.Fatalf("%s lies, and deal %d is committed on %v, aborted on %v and open on %v", s.liar.Name, index,
				committed, aborted, open)
		}
		commits, aborts = commits+min(1, len(committed)), aborts+min(1, len(aborted))
	}
	return commits, aborts
}

// The source hears of the legs' end in its first block after the deadline, before it keeps its own appointment.
func TestD3ADealThatItsLegsGaveUpHasExpired(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 2)
	a, b := f.legs[0], f.legs[1]
	f.source.Do(f.deal("x", "x"))
	a.Receive(f.source)
	f.wait(2 * time.Minute)
	f.rounds(4, a, b)
	f.rounds(4, f.all...)
	f.ended(contract.Expired, "")
}

func TestD5ALedgerThatHasDisownedADealKeepsItsWordThoughItsClockFalls(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 2)
	a, b := f.legs[0], f.legs[1]
	f.source.Do(f.deal("x", "x"))
	a.Receive(f.source)
	before := b.Env.Time
	f.wait(2 * time.Minute)
	f.rounds(4, a, b)
	f.runs(a, "prepare:x1 abort:x1")
	b.Env.Clock = before
	b.Receive(f.source)
	f.runs(b, "")
}

// The source tells one leg to commit and another to abort, and the third leg bears it out to the first.
func TestD5TwoLiarsSplitNoDeal(t *testing.T) {
	s := &story{dealing: newDealing(t, brokertest.Terms(), 3)}
	a, b, c, op := s.legs[0], s.legs[1], s.legs[2], s.deal("x", "x", "x")
	m := s.saved(s.source.Step(s.source.Sign("gateway", op)))
	a.Receive(s.source)
	b.Receive(s.source)
	for _, lie := range []struct {
		liar   *brokertest.Ledger
		stance route.Stance
	}{{s.source, route.SaysCommit}, {c, route.SaysSure}} {
		word := route.DealWord{Stance: lie.stance, ID: m.ID(), Manifest: m}
		a.Step(lie.liar.Forge(a, route.Message{Kind: route.Word, Body: word.Encode()}))
	}
	s.source.Do(withKind(txn.Cancel, op))
	b.Receive(s.source)
	s.runs(b, "prepare:x1 abort:x1")
	var wrong error
	if runs, _ := a.View().QueryContract("app", nil); strings.Contains(string(runs), "commit") {
		wrong = errors.New("one honest leg has committed, and another has aborted")
	}
	openbug.Shows(t, "Two ledgers that lie together can split a deal", wrong)
}

// The source gives its legs payloads about different shipments, and their contracts read no terms.
func TestD7LegsThatCheckNoTermsCommitToOneThing(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 2)
	f.source.Do(f.deal("tea", "coal"))
	f.rounds(8, f.all...)
	var wrong error
	first, _ := f.legs[0].View().QueryContract("app", nil)
	second, _ := f.legs[1].View().QueryContract("app", nil)
	if strings.Contains(string(first), "commit:tea") && strings.Contains(string(second), "commit:coal") {
		wrong = errors.New("one leg has committed to tea, and the other to coal")
	}
	openbug.Shows(t, "A lying source can have a deal's legs commit to different things", wrong)
}
