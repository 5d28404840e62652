package hindsight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/attest"
)

// cast reads witnesses such as "bank++- archive!". Each sign is a source, which denies a later block, is silent, or
// objects.
func cast(witnesses string) (sources []Source) {
	for word := range strings.FieldsSeq(witnesses) {
		name := strings.TrimRight(word, "+-!")
		of := Witness{Role: Member, Name: name, Quorum: (len(word)-len(name))*2/3 + 1}
		of.Role = cmp.Or(map[string]Role{"archive": Archive, "operator": Operator, "gate": Fence}[name], Member)
		of.Keeper = strings.HasPrefix(name, "keeper")
		for i, sign := range word[len(name):] {
			source := showing(fmt.Sprint(name, i), map[rune]time.Duration{'-': never}[sign])
			if source.Of = of; sign == '!' {
				source.Ask = func(context.Context, Tip) ([][]byte, error) { return nil, sighting.ErrOldData }
			}
			sources = append(sources, source)
		}
	}
	return sources
}

// P5: no node goes on while a witness that it must hear is unknown.
func TestWhomALedgerWaitsFor(t *testing.T) {
	starts := map[string]func(*Tip){
		"cold":           func(*Tip) {},
		"cold, unmet":    func(tip *Tip) { tip.Heads = nil },
		"cold, settled":  func(tip *Tip) { tip.Heads["customs"] = goneHead },
		"remembered":     func(tip *Tip) { tip.Continuity = watermark.Unbroken },
		"old watermark":  func(tip *Tip) { tip.Start = watermark.Start{Continuity: watermark.WentBack, Traced: 8} },
		"old data":       func(tip *Tip) { tip.Start = watermark.Start{Continuity: watermark.WentBack, Traced: 9} },
		"vouched":        func(tip *Tip) { tip.Continuity = watermark.Vouched },
		"empty":          func(tip *Tip) { tip.Height, tip.Marked = 0, 0 },
		"empty, undated": func(tip *Tip) { tip.Height, tip.Marked, tip.GenesisMs = 0, 0, 0 },
		"new":            func(tip *Tip) { tip.Height, tip.Start = 0, watermark.Start{Continuity: watermark.Founded} },
		"new keys only":  func(tip *Tip) { tip.Start = watermark.Start{Continuity: watermark.Founded} },
	}
	for _, c := range []struct{ start, witnesses, awaited string }{
		{"cold", "customs+ archive+", ""},
		{"cold", "customs-", "from customs ("},
		{"cold", "customs- bank+", "from customs ("},
		{"cold", "customs! bank+", "denied by customs ("},
		{"cold", "customs++--", "from customs ("},
		{"cold", "customs+++-", ""},
		{"cold", "customs+++!", ""},
		{"cold", "customs+ archive-", "from archive ("},
		{"cold", "customs+ archive!", "denied by archive ("},
		{"cold", "archive- operator+", "from archive ("},
		{"cold", "", "knows of no member"},
		{"cold", "archive+", "knows of no member"},
		{"cold", "operator+", ""},
		{"cold", "gate+ archive+ customs- bank+", ""},
		{"cold", "gate+ archive+ customs- bank-", "waits for one member"},
		{"cold", "gate+ archive+ customs- operator+", ""},
		{"cold", "gate+ archive+ stranger-", ""},
		{"cold", "gate+ archive+", ""},
		{"cold", "gate+ archive+ customs!", "denied by customs ("},
		{"cold", "gate+ archive! customs+", "denied by archive ("},
		{"cold", "gate+ archive- customs+", "from archive ("},
		{"cold", "gate+ customs-", "from customs ("},
		{"cold", "gate- archive+ customs-", "from customs ("},
		{"cold", "gate! archive+ customs+", ""},
		{"remembered", "gate+ archive+ customs-", ""},
		{"cold, unmet", "customs-", "from customs ("},
		{"cold, settled", "customs- bank+", ""},
		{"cold, settled", "customs+", "knows of no member"},
		{"remembered", "", ""},
		{"remembered", "archive-", ""},
		{"remembered", "customs- archive+", "from customs ("},
		{"remembered", "customs!", "from customs ("},
		{"remembered", "customs- mint! bank+ archive-", ""},
		{"remembered", "bank+ archive!", "denied by archive ("},
		{"remembered", "keeperA- keeperB- bank+", "one of its keepers"},
		{"remembered", "keeperA- keeperB+ bank-", ""},
		{"remembered", "keeperA- keeperB- gate+ archive+", ""},
		{"old watermark", "customs- bank+", ""},
		{"old data", "customs- bank+", "from customs ("},
		{"vouched", "customs- bank! archive-", ""},
		{"empty", "", "knows of no member"},
		{"empty", "archive+", ""},
		{"empty", "operator+", ""},
		{"new", "", ""},
		{"empty", "customs- bank+", "from customs ("},
		{"empty", "archive-", "from archive ("},
		{"empty, undated", "customs-", "from customs ("},
		{"new", "customs- archive-", ""},
		{"new", "customs!", "denied by customs ("},
		{"new keys only", "customs-", "from customs ("},
	} {
		onNode(t, func(n *node) {
			starts[c.start](&n.tip)
			found, took := n.start(cast(c.witnesses)...)
			if !strings.Contains(found.Awaited, c.awaited) || c.awaited == "" && took > patience {
				n.t.Errorf("%v: after %v: %q", c, took, found.Awaited)
			}
		})
	}
}

func TestNoFirstBlockComesBeforeTheGenesisTime(t *testing.T) {
	onNode(t, func(n *node) {
		n.tip = Tip{GenesisMs: ago(-2 * time.Hour), Start: watermark.Start{Continuity: watermark.Founded}}
		if _, took := n.start(); took < 2*time.Hour || took > 2*time.Hour+longestUrgentWait {
			n.t.Errorf("it went on after %v", took)
		}
	})
}

func TestAnArchiveThatHasObjectedIsNotPassedOverOnceItFails(t *testing.T) {
	onNode(t, func(n *node) {
		n.tip.Continuity = watermark.Unbroken
		sources, said := cast("archive!"), sighting.ErrOldData
		sources[0].Ask = func(context.Context, Tip) ([][]byte, error) {
			defer func() { said = context.DeadlineExceeded }()
			return nil, said
		}
		if found, took := n.start(sources...); found.Awaited == "" {
			n.t.Errorf("it went on after %v", took)
		}
	})
}

func TestAStartWithAnOldMemoryHearsItsOneWitnessAmongSeveralMembers(t *testing.T) {
	onNode(t, func(n *node) {
		n.tip.Continuity = watermark.Unbroken
		paused := of("customs", 1, showing("customs", 8*time.Second, n.block(9, ago(0))))
		paused.Of.Needed = true
		if found, took := n.start(append(cast("bank+"), paused)...); found.Proof == nil {
			n.t.Errorf("it went on after %v", took)
		}
	})
}

func TestARememberedStartHearsItsOneWitnessAmongSeveralMembers(t *testing.T) {
	onNode(t, func(n *node) {
		n.tip.Continuity = watermark.Unbroken
		paused := of("customs", 1, showing("customs", 8*time.Second, n.block(9, ago(0))))
		var wrong error
		if found, took := n.start(append(cast("bank+"), paused)...); found.Proof == nil {
			wrong = fmt.Errorf("it went on after %v", took)
		}
		openbug.Shows(n.t, "A ledger that is put back with its machines' memory can outrun its witness", wrong)
	})
}

func TestAPeerThatAColdStartDidNotWaitForStaysInDoubtAcrossRestarts(t *testing.T) {
	onNode(t, func(n *node) {
		n.tip.CheckFence = func(context.Context, uint64) error { return nil }
		want := func(start, witnesses string, doubted ...string) {
			if found, _ := n.start(cast(witnesses)...); found.Awaited != "" || !slices.Equal(found.Doubted, doubted) {
				n.t.Errorf("%s awaits %q, and doubts %q", start, found.Awaited, found.Doubted)
			}
		}
		want("a cold start", "archive+ bank+ stranger- customs-", "customs")
		n.tip.Continuity = watermark.Unbroken
		want("a restart", "archive+ bank+ customs-", "customs")
		want("one that hears the peer", "archive+ bank+ customs+")
		want("one after that", "archive+ bank+ customs-")
	})
}

func TestOnlyAnAnswerEndsADoubt(t *testing.T) {
	for name, change := range map[string]func(*Tip, []Source){
		"a start that waits for no member": func(_ *Tip, sources []Source) {
			for i := range sources {
				sources[i].Of.Spared = true
			}
		},
		"a start with no fence": func(tip *Tip, _ []Source) { tip.CheckFence = nil },
	} {
		onNode(t, func(n *node) {
			n.tip.CheckFence = func(context.Context, uint64) error { return nil }
			search, err := Open(n.disk, "/", attest.NewVerifiers(), nil)
			n.check(err)
			n.check(search.TakeUpDoubt(n.tip))
			n.tip.Continuity = watermark.Unbroken
			sources := cast("bank+ customs-")
			change(&n.tip, sources)
			if found, _ := n.start(sources...); found.Awaited != "" || !slices.Contains(found.Doubted, "customs") {
				n.t.Errorf("%s awaits %q, and doubts %q", name, found.Awaited, found.Doubted)
			}
		})
	}
}

func TestAFencedStartGivesAllItsMembersOnePatienceAndHeedsALateProof(t *testing.T) {
	onNode(t, func(n *node) {
		n.tip.CheckFence = func(context.Context, uint64) error { return nil }
		sources := append(cast("archive+ bank+"),
			of("customs", 1, showing("customs", 20*time.Second, n.block(9, ago(0)))))
		for member := range 1000 {
			sources = append(sources, cast(fmt.Sprint("member", member, "----"))...)
		}
		search, err := Open(n.disk, "/", attest.NewVerifiers(), Fixed(sources...))
		n.check(err)
		began, wentOn := time.Now(), time.Duration(0)
		n.check(search.Run(n.t.Context(), n.tip, func(found Finding) bool {
			if wentOn == 0 && found.Awaited == "" {
				wentOn = time.Since(began)
			}
			return found.Proof == nil && time.Since(began) < time.Minute
		}))
		if wentOn != patience || time.Since(began) > 21*time.Second {
			n.t.Errorf("it went on after %v, and had the proof after %v", wentOn, time.Since(began))
		}
	})
}

// B1: a peer that was restored has its cursor, and no attestation of the block that it took.
// B1: the ledger leaves its new blocks with a restored peer too.
func TestABlockSinceTheStartDoesNotExplainALostSegment(t *testing.T) {
	onNode(t, func(n *node) {
		n.tip.CheckFence, n.tip.Running = func(context.Context, uint64) error { return nil }, true
		customs := of("customs", 1, Source{Name: "customs", Ask: func(context.Context, Tip) ([][]byte, error) {
			return [][]byte{n.block(9, ago(0))}, errors.Join(sighting.ErrOldData, sighting.ErrLostSegment)
		}})
		found, _ := n.start(append(cast("archive+"), customs)...)
		if !slices.Equal(found.Doubted, []string{"customs"}) {
			n.t.Errorf("the node doubts %q", found.Doubted)
		}
	})
}

func TestAPeersBareWordThatItHasTakenMoreKeepsItInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		shown   []int
		doubted []string
	}{
		"nothing":        {nil, []string{"customs"}},
		"an older block": {[]int{-1}, []string{"customs"}},
		"a block since":  {[]int{-1, 1}, nil},
	} {
		onNode(t, func(n *node) {
			n.tip.CheckFence, n.tip.Running = func(context.Context, uint64) error { return nil }, true
			var shown [][]byte
			for _, ahead := range c.shown {
				shown = append(shown, n.block(uint64(int(n.tip.Height)+ahead), ago(0)))
			}
			customs := of("customs", 1, Source{Name: "customs", Ask: func(context.Context, Tip) ([][]byte, error) {
				return shown, sighting.ErrOldData
			}})
			if found, _ := n.start(append(cast("archive+"), customs)...); !slices.Equal(found.Doubted, c.doubted) {
				n.t.Errorf("when the peer shows %s, the node doubts %q", name, found.Doubted)
			}
		})
	}
}
