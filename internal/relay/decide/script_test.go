package decide_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/wire/hold"
)

var update = flag.Bool("update", false, "rewrite the expected effects in testdata; read the diff")

// TestScripts plays each file of testdata against one route. A line is a time
// in milliseconds, an event, and after "=>" the effects that must follow.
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
			s := script{t: t}
			lines := strings.Split(string(text), "\n")
			for i, line := range lines {
				if line == "" || line[0] == '#' {
					continue
				}
				event, want, _ := strings.Cut(line, "=>")
				got := s.play(strings.Fields(event))
				if !*update && got != strings.TrimSpace(want) {
					t.Fatalf("%s:%d: %s\ngot: %s", file, i+1, line, got)
				}
				lines[i] = fmt.Sprintf("%-58s => %s", strings.TrimSpace(event), got)
			}
			if *update {
				if err := os.WriteFile(file, []byte(strings.Join(lines, "\n")), 0o644); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

type script struct {
	t     *testing.T
	route *decide.Route
	// A script that is learning feeds the route's own lateness back to it.
	learning bool
	lateness decide.Lateness
}

var (
	carriers = map[string]decide.Carrier{"self": decide.Self, "higher": decide.Higher, "lower": decide.Lower}
	answers  = map[string]decide.Answer{
		"accepted": decide.Accepted, "duplicate": decide.Duplicate, "refused": decide.Refused,
	}
)

func (s *script) play(words []string) string {
	now, verb, args := time.Duration(s.number(words[0]))*time.Millisecond, words[1], words[2:]
	options := map[string]string{}
	for _, arg := range args {
		name, value, _ := strings.Cut(arg, "=")
		options[name] = value
	}
	has := func(name string) bool { _, ok := options[name]; return ok }
	link := [32]byte{byte(s.number(options["link"]))}
	switch verb {
	case "start", "adopt":
		s.route = decide.New(s.number(options["rank"]))
		s.route.SetRoundTrips(time.Duration(s.number(options["trips"])) * time.Millisecond)
		s.route.SetSpread(time.Duration(s.number(options["spread"])) * time.Millisecond)
		s.route.SetStrain(time.Duration(s.number(options["strain"])) * time.Millisecond)
		s.route.SetTimetable(hold.Timetable{Interval: time.Duration(s.number(options["cuts"])) * time.Millisecond})
		s.lateness, s.learning = decide.Lateness{}, has("learning")
		s.route.SourceConnected(true)
		s.route.DestinationConnected(true)
		if verb == "adopt" {
			s.route.Summoned(now)
		}
	case "rank":
		s.route.SetRank(s.number(args[0]))
	case "source":
		s.route.SourceConnected(has("up"))
	case "destination":
		s.route.DestinationConnected(has("up"))
	case "head", "push":
		head := decide.Head{Segment: uint64(s.number(args[0])), Link: link, Size: s.number(options["kib"]) << 10}
		head.Beside = s.number(options["beside"]) << 10
		head.Busy = time.Duration(s.number(options["busy"])) * time.Millisecond
		if verb == "push" {
			head.Delivery = make([]byte, head.Size+1)
		}
		s.route.Head(now, head)
	case "cursor":
		s.route.Cursor(now, decide.Cursor{
			Pending: uint64(s.number(args[0])), Link: link, Blocked: has("blocked"),
			Carrier: carriers[options["by"]], Offered: uint64(s.number(options["offered"])),
			Answer: answers[options["answer"]],
		})
	case "fetched":
		var parcels []decide.Parcel
		for _, arg := range args {
			parcels = append(parcels, s.parcel(arg))
		}
		s.route.Fetched(now, parcels)
	case "unsent":
		s.route.Unsent(now, s.parcel(args[0]))
	case "summoned":
		s.route.Summoned(now)
	case "fetching":
		s.route.Fetching(now)
	case "delivering":
		s.route.Delivering(now)
	case "tick":
	default:
		s.t.Fatalf("unknown event %q", verb)
	}
	s.route.SetAllowance(s.lateness.Allowance(now))
	fx := s.route.Next(now)
	if s.learning {
		s.lateness.Observe(now, fx.Late)
	}
	if hesitation := s.route.Hesitation(); hesitation > 0 {
		return fmt.Sprint(describe(fx), ", hesitate ", hesitation.Milliseconds())
	}
	return describe(fx)
}

// parcel reads "first-last". Fetched parcels are as large as segments can be.
func (s *script) parcel(text string) decide.Parcel {
	first, last, _ := strings.Cut(text, "-")
	return decide.Parcel{After: uint64(s.number(first) - 1), Last: uint64(s.number(last)), Bytes: make([]byte, 512<<10)}
}

func (s *script) number(text string) int {
	if text == "" {
		return 0
	}
	n, err := strconv.Atoi(text)
	if err != nil {
		s.t.Fatal(err)
	}
	return n
}

func describe(fx decide.Effects) string {
	var parts []string
	add := func(when bool, format string, args ...any) {
		if when {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	add(fx.WatchSource == decide.Heads, "watch heads")
	add(fx.WatchSource == decide.Deliveries, "watch deliveries")
	add(fx.WatchDestination, "ask cursor")
	add(fx.DoubtSource, "doubt source")
	add(fx.Fetch, "fetch after %d", fx.FetchAfter)
	for _, parcel := range fx.Deliver {
		add(true, "deliver %d-%d", parcel.After+1, parcel.Last)
	}
	add(fx.Deadline != 0, "wake at %d", fx.Deadline.Milliseconds())
	add(fx.Done, "done")
	add(len(parts) == 0, "rest")
	return strings.Join(parts, ", ")
}
