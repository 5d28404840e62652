package decide

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

var update = flag.Bool("update", false, "rewrite the expected effects in testdata; read the diff")

// TestScripts plays each file of testdata against validator a of four, with a block each second. A line is a time in
// milliseconds, events with commas between them, and after "=>" the effects that must follow, and the next wake-up.
func TestScripts(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(files) == 0 {
		t.Fatalf("no scripts: %v", err)
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			s, lines := new(script), strings.Split(string(text), "\n")
			for i, line := range lines {
				if line == "" || line[0] == '#' {
					continue
				}
				events, want, _ := strings.Cut(line, "=>")
				got := s.play(events)
				if !*update && got != strings.TrimSpace(want) {
					t.Fatalf("%s:%d: %s\ngot: %s", file, i+1, line, got)
				}
				lines[i] = fmt.Sprintf("%-48s => %s", strings.TrimSpace(events), got)
			}
			if *update {
				if err := os.WriteFile(file, []byte(strings.Join(lines, "\n")), 0o644); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

// origin is a slot, and time 0 of every script.
var origin = time.Unix(1_800_000_000, 0)

type script struct {
	node  *Node
	turns Turns
	facts Facts
	// outlook is the last one that was printed.
	outlook string
}

// words is an event: its name, its arguments, and then any flags or name=number.
type words []string

func (w words) has(flag string) bool { return slices.Contains(w, flag) }

func (w words) number(at int) int64 {
	number, err := strconv.ParseInt(w[at], 10, 64)
	if err != nil {
		panic(err)
	}
	return number
}

func (w words) named(name string) int64 {
	for _, word := range w {
		if value, found := strings.CutPrefix(word, name+"="); found {
			return words{value}.number(0)
		}
	}
	return 0
}

// offer takes a round, and a block that is named by a letter.
func (w words) offer() Offer {
	id := Hash{w[2][0]}
	return Offer{
		Round: int32(w.number(1)), Manifest: id, Block: BlockID{Hash: id}, Age: time.Duration(w.named("age")) * ms,
		NewKey: w.has("key"),
	}
}

// result has a sum, and if it is traced three runs, of which the second did that.
func (w words) result(manifest Hash) Result {
	r := Result{Manifest: manifest, Sum: uint32(w.named("sum"))}
	if w.has("traced") {
		r.Runs = []RunSum{{1, 0}, {2, uint16(r.Sum)}, {3, 0}}
	}
	return r
}

func (s *script) play(line string) string {
	at, events, _ := strings.Cut(line, " ")
	s.facts.Now = origin.Add(time.Duration(words{at}.number(0)) * ms)
	for event := range strings.SplitSeq(events, ",") {
		s.tell(strings.Fields(event))
	}
	var out []string
	for _, effect := range s.node.Next(s.facts) {
		if text := s.word(effect); text != "" {
			out = append(out, text)
		}
	}
	return strings.Join(append(out, fmt.Sprint("wake ", s.node.Deadline().Sub(origin).Milliseconds())), ", ")
}

func (s *script) tell(w words) {
	n, f := s.node, &s.facts
	switch w[0] {
	case "tick":
	case "start":
		*s = script{turns: fourValidators, facts: Facts{Now: f.Now, Loaded: !w.has("empty"), Whole: true}}
		if w.has("alone") {
			s.turns = s.turns[:1]
		}
		s.node = New(Config{
			Pacer: Pacer{Interval: time.Second}, Peers: peerNames[:len(s.turns)-1], Marked: w.named("marked"),
		})
	case "settled": // a node that started long ago, and whose peers have the block before a ballot
		s.tell(words{"start"})
		s.tell(words{"searched"})
		s.tell(words{"ballot", "1"})
		s.tell(words{"hear", "bcd", "0"})
		s.node.cfg.Saves = int(w.named("saves"))
		s.node.cfg.Interval = cmp.Or(time.Duration(w.named("interval"))*ms, time.Second)
		s.node.startedAt = origin.Add(-time.Hour)
		s.tell(append(words{"ballot"}, w[1:]...))
		s.tell(words{"hear", "bcd", fmt.Sprint(w.number(1) - 1), "signing"})
		s.node.Next(s.facts)
	case "ballot": // a proposes in round 0 of every fourth height
		f.Height, f.Attested, f.Decided, f.Work, f.Trial = w.number(1)-1, w.number(1)-1, false, false, Trial{}
		next := Ballot{Height: w.number(1), Turns: s.turns, Parts: w.has("parts"), Ahead: w.named("ahead")}
		next.LastRun = time.Duration(w.named("ran")) * ms
		if next.Height > 1 {
			next.LastStamp = f.Now
		}
		if w.has("rotated") {
			next.BeginsEpoch, next.Root = true, route.TrustRoot{Kind: "next"}
		}
		n.Begin(f.Now, f.Now, next)
		n.Seat(f.Attested, []Address{"a"}, "a", false)
	case "hear", "lose", "signed", "prevote", "result":
		for _, name := range w[1] {
			s.tellOf(string(name), slices.Delete(slices.Clone(w), 1, 2))
		}
	case "searched":
		n.Searched(strings.Join(w[1:], " "))
	case "prove":
		n.Prove(f.Now, Proof{Height: w.number(1), Explain: func(uint64) string { return "proven" }})
	case "entered":
		n.Entered(n.ballot.Height, int32(w.number(1)))
	case "wants":
		n.Wants(n.ballot.Height)
	case "found": // so many milliseconds of work
		n.FoundWork(time.Duration(w.number(1)) * time.Millisecond)
	case "hascut":
		n.HasCut(Hash{w[1][0]})
	case "offer":
		n.TakeOffer(w.offer())
	case "keybacked":
		n.KeyBacked(int32(w.number(1)))
	case "gathered":
		n.Gathered(Hash{w[1][0]}, nil)
	case "objected":
		n.Gathered(Hash{w[1][0]}, errors.New("objection"))
	case "doubt":
		n.Doubts(Doubt{Offer: w.offer(), Height: n.ballot.Height, Since: f.Now, Lost: w.has("lost")})
	case "stopped":
		n.Stopped()
	case "trial":
		f.Trial = Trial{Manifest: Hash{w[1][0]}, Began: f.Now}
	case "passes":
		if f.Trial.Passed = true; w.named("sum") != 0 {
			f.Trial.Result = new(w.result(f.Trial.Manifest))
		}
	case "overran":
		n.Overran()
		f.Trial.Failed = true
	case "work":
		f.Work = true
	case "late":
		f.Late = true
	case "chore":
		f.Chore = true
	case "wanted":
		f.Wanted = w.number(1)
	case "decided":
		f.Decided = true
	case "asking":
		f.Decided, f.Asking = true, true
	case "orphaned":
		f.LacksParent = true
	case "unattested":
		f.Attested, f.Unattested, n.ballot.opened = f.Height-1, f.Now, time.Time{}
	case "attested":
		f.Attested = f.Height
	case "unlifted":
		f.Unlifted = "unlifted"
	case "unstored":
		f.Unstored = f.Now
	default:
		panic(fmt.Sprint("no such event: ", w))
	}
}

// tellOf takes an event about one peer.
func (s *script) tellOf(name string, w words) {
	n, peer := s.node, slices.Index(peerNames, name)
	switch w[0] {
	case "lose":
		n.Lose(peer)
	case "signed":
		n.HearSigned(peer, w.number(1))
	case "result":
		n.HearResult(peer, w.result(Hash{w[1][0]}))
	case "prevote":
		n.Votes().Add(Vote{
			Step: Step{n.ballot.Height, w.offer().Round, Prevote}, Validator: Address(name), Block: w.offer().Block,
		})
	case "hear":
		r := from(name, w.number(1), !w.has("searching"))
		r.Searching, r.Late = w.has("searching"), w.has("late")
		r.Compares = !w.has("old")
		if w.has("spare") {
			r.Keys = nil
		}
		r.Signing, r.Oldest, r.Wanted = w.has("signing"), w.named("oldest"), w.named("wanted")
		r.Signed = Step{r.Height + 1, int32(w.named("round")), Prevote}.Number()
		if w.has("lifts") {
			r.LiftsTo = registry.OldestRules
		} else if w.has("last") { // the last release
			r.LiftsTo = registry.OldestRules - 1
		}
		if w.has("passed") {
			r.Passed = r.Signed
		}
		if !n.peers[peer].linked {
			n.Meet(peer)
		}
		n.Hear(peer, r)
	}
}

func (s *script) word(effect any) string {
	name := strings.TrimPrefix(fmt.Sprintf("%T", effect), "decide.")
	switch e := effect.(type) {
	case *Outlook:
		text := fmt.Sprint("Outlook", slices.Sorted(maps.Keys(e.Absent)))
		if text == s.outlook {
			return ""
		}
		s.outlook = text
		return text
	case Result:
		return fmt.Sprint("Result{", e.Sum, "}")
	case Halt:
		s.outlook = ""
	case Store:
		s.facts.Unstored = time.Time{}
	case Report:
		return fmt.Sprintf("Report{%d witness:%v signing:%v}", e.Height, e.Witness, e.Signing)
	case Explain:
		return fmt.Sprintf("Explain{%.26q %v}", e.Reason, e.Lasted)
	case Proof:
		return fmt.Sprintf("Proof{%d}", e.Height)
	case Remember:
		return fmt.Sprintf("Remember{%d}", e.Height)
	case CutPart:
		return fmt.Sprintf("CutPart{%d %v}", e.Stamp.Sub(origin).Milliseconds(), e.Work)
	case Pass:
		return fmt.Sprintf("Pass{%d/%d}", e.UpTo.Height, e.UpTo.Round)
	case Propose:
		return fmt.Sprintf("Propose{%c}", e.Manifest[0])
	case Try:
		return fmt.Sprintf("Try{%c}", e.Manifest[0])
	}
	return name + strings.TrimSuffix(fmt.Sprint(effect), "{}")
}
