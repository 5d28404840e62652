package scenario

import (
	"bytes"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const small = `name = "small"
seed = 3
load_s = 20
drain_s = 5
ledgers = [
  { group = "port", count = 3, block_ms = 250, jitter_ms = 25, finality_ms = 100 },
  { group = "bank", count = 2, block_ms = 500, engine = "comet" },
]
relays = { count = 4 }
pairs = 600
routes = [
  { name = "mesh", from = "all",  to = "all",  routes = 20, pairs = 500, share = 0.75 },
  { name = "pay",  from = "port", to = "bank", routes = 3,  pairs = 100, share = 0.25 },
]
rate = [ [0, 0], [10, 2000], [20, 2000] ]
`

func parse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse("s.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestShippedScenariosReadAlikeFromWindows(t *testing.T) {
	paths, _ := filepath.Glob("../../scenarios/*.toml")
	if len(paths) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range paths {
		s, err := Read(path)
		if err != nil {
			t.Fatal(err)
		}
		windows := parse(t, "\uFEFF"+string(bytes.ReplaceAll(s.Text, []byte("\n"), []byte("\r\n"))))
		if windows.Text = s.Text; !reflect.DeepEqual(s, windows) || s.Name+".toml" != filepath.Base(path) {
			t.Errorf("%s: read as %+v and as %+v", path, s, windows)
		}
	}
}

func TestMistakesNameLineAndField(t *testing.T) {
	replace := func(old, with string) string { return strings.Replace(small, old, with, 1) }
	fault := func(fields string) string { return small + "faults = [\n{ name = 'f', at_s = 1, " + fields + " },\n]" }
	for _, test := range []struct{ text, want string }{
		{replace("seed", "sead"), "s.toml:2: sead: unknown field"},
		{replace("jitter_ms", "jitter"), "s.toml:6: ledgers[0].jitter: unknown field"},
		{replace("count = 3", "count = 'three'"), "s.toml:6: ledgers[0].count: "},
		{replace("load_s = 20", "load_s = nan"), "s.toml:3: load_s: NaN is not from"},
		{replace("drain_s = 5", ""), "s.toml: drain_s: is missing"},
		{replace("jitter_ms = 25", "archive_ms = [1, 2]"), `s.toml:6: ledgers[0].archive_ms: needs engine = "comet"`},
		{replace("block_ms = 500", "archive_ms = [2]"), "s.toml:7: ledgers[1].archive_ms: must be [a, b]"},
		{replace("routes = 3,", "routes = 3, app = { wasm = true },"), "s.toml:13: routes[1].app.wasm: all services"},
		{
			replace("routes = 3,", "routes = 3, document_bytes = [ { share = 1, range = [1, 2e9] } ],"),
			"s.toml:13: routes[1].document_bytes[0].range: must be",
		},
		{replace(`"comet"`, `"evm"`), `s.toml:7: ledgers[1].engine: "evm" is not`},
		{replace(`group = "bank"`, `group = "port"`), `s.toml:7: ledgers[1].group: "port" is used twice`},
		{replace("routes = 20", "routes = 21"), "s.toml:12: routes[0].routes: there are only 20"},
		{replace(`to = "bank"`, `to = "bank/2"`), `s.toml:13: routes[1].to: "bank/2" is not`},
		{fault("kind = 'pause', target = 'workers:all'"), "s.toml:17: faults[0].target: the scenario has 0 workers"},
		{fault("kind = 'slow', target = 'workers:1', delay_ms = 5"), "s.toml:17: faults[0].target: workers take only"},
		{small + "app = { copies = 2 }", "s.toml:16: app.copies: needs worker = true"},
		{small + "app = { worker = true, copies = 0 }", "s.toml:16: app.copies: 0 is not from 1 to 16"},
		{small + "app = { worker = true, wait_ms = [9, 2] }", "s.toml:16: app.wait_ms: must be [a, b]"},
		{small + "app = { worker = true, follow_on = 0.1 }", "s.toml:16: app.worker: does not go with follow_on"},
		{replace("0.75", "0.5"), "s.toml:11: routes: the shares add up to 0.75"},
		{replace("pairs = 600", "pairs = 60"), "s.toml:10: pairs: is 60, but"},
		{replace("[10, 2000]", "[10]"), "s.toml:15: rate[1]: must be"},
		{replace("[20, 2000]", "[5, 2000]"), "s.toml:15: rate[2][0]: 5 is not from 10"},
		{
			replace("load_s = 20", "load_s = 80000") +
				"bursts = [ { route = 'pay', at_s = 0, for_s = inf, extra_rps = 1e6 } ]",
			"s.toml:3: load_s: the load comes to",
		},
		{small + "timeouts = [ { share = 1, s = [9, 1] } ]", "s.toml:16: timeouts[0].s: must be [a, b]"},
		{small + "timeouts = [ { share = 1 } ]", "s.toml:16: timeouts[0]: needs either s or t"},
		{small + "request_bytes = []", "s.toml:16: request_bytes: the shares add up to 0"},
		{
			small + "hot = [ { name = 'h', from = 'port/0', to = 'port/0', rps_each = 1 } ]",
			"s.toml:16: hot[0].to: a ledger does not call itself",
		},
		{
			small + "sites = [ { name = 'a' }, { name = 'b' } ]",
			"s.toml:16: sites[1].round_trip_ms: needs one for each earlier site",
		},
		{
			small + "sites = [ { name = 'a' }, { name = 'b', round_trip_ms = [-1] } ]",
			"s.toml:16: sites[1].round_trip_ms[0]: -1 is not from 0",
		},
		{fault("kind = 'melt'"), `s.toml:17: faults[0].kind: "melt" is not one of`},
		{fault("kind = 'kill', target = 'relays:5'"), `s.toml:17: faults[0].target: "5" is not`},
		{fault("kind = 'kill', target = 'relays:1', depth = 2"), "s.toml:17: faults[0].depth: does not apply to kill"},
		{fault("kind = 'kill', target = 'relays:1', repeat = 2"), "s.toml:17: faults[0].every_s: is missing"},
		{fault("kind = 'halt', target = 'relays:1'"), "s.toml:17: faults[0].target: halt acts on ledgers"},
		{fault("kind = 'restart', target = 'everything', disk = 'old'"), "s.toml:17: faults[0].age_s: goes with"},
	} {
		if _, err := Parse("s.toml", []byte(test.text)); err == nil || !strings.HasPrefix(err.Error(), test.want) {
			t.Errorf("got %v, want %s", err, test.want)
		}
	}
}

// A scenario that passes its checks must be safe to plan.
func FuzzParse(f *testing.F) {
	f.Add(small + "hot = [ { name = 'h', from = 'all', to = 'bank', rps_each = 1, stalls = [ { at_s = 1, for_s = " +
		"inf } ] } ]")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := Parse("s.toml", []byte(text))
		if err != nil || s.Pairs > 10_000 || s.ExpectedCalls() > 100_000 {
			return
		}
		plan := NewPlan(s)
		for _, call := range plan.Calls(0) {
			if plan.Pairs[call.Pair].From != 0 || call.TimeoutMS == 0 {
				t.Fatalf("ledger 0 drew %+v", call)
			}
		}
	})
}
