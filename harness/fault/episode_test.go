package fault

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
	"tidewater.example/ferry/internal/network/netfile"
)

// newInjector plans faults on a network whose processes are never started.
func newInjector(t *testing.T, faults string, hosts ...string) *Injector {
	t.Helper()
	s, err := scenario.Parse("test", []byte(`name = "test"
load_s = 60
drain_s = 0
ledgers = [ { group = "port", count = 2, block_ms = 100 }, { group = "bank", count = 1, block_ms = 100, engine = "comet" } ]
relays = { count = 6 }
hot = [ { name = "gate", from = "port/0", to = "port/1", rps_each = 1 } ]
faults = [`+faults+`]`))
	if err != nil {
		t.Fatal(err)
	}
	plan, layout := scenario.NewPlan(s), netfile.In(t.TempDir())
	if _, err := testbed.Generate(plan, layout, testbed.Hosts{Names: hosts}); err != nil {
		t.Fatal(err)
	}
	bed, err := testbed.Open(plan, layout, "")
	if err != nil {
		t.Fatal(err)
	}
	in, err := New(bed, true, nil, t.Logf)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { in.Close(); bed.Close() })
	return in
}

func targets(episodes ...*episode) (names []string) {
	for _, e := range episodes {
		names = slices.AppendSeq(names, maps.Keys(e.a.names()))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func TestDrawsAvoidTheDeadAndThePausedAndIncludeTheJoined(t *testing.T) {
	e := newInjector(t, `
{ name = "all",   kind = "pause",      target = "relays:all", at_s = 9 },
{ name = "die",   kind = "kill",       target = "relays:2", at_s = 1, repeat = 2, every_s = 1 },
{ name = "sleep", kind = "pause",      target = "relays:2", at_s = 3, for_s = 1 },
{ name = "join",  kind = "add_relays", count = 1, at_s = 4 },
{ name = "down",  kind = "pause",      target = "validator:bank/0", at_s = 10, for_s = 9, repeat = 4, every_s = 1 }`).episodes
	if got := targets(e[:3]...); len(got) != 6 {
		t.Errorf("two kills and a pause of two relays each took %v", got)
	}
	if got, want := targets(e[4]), append(targets(e[2]), "relay-6"); !slices.Equal(got, want) {
		t.Errorf("all relays are %v, want %v", got, want)
	}
	if got := targets(e[5:]...); len(got) != 4 {
		t.Errorf("four overlapping pauses took %v", got)
	}
}

func TestAHostIsTakenWithAllThatItRuns(t *testing.T) {
	in := newInjector(t, `{ name = "power", kind = "pause", target = "hosts:2", at_s = 1 }`, "a", "b", "c", "d", "e")
	taken, hosts := in.episodes[0].a.names(), hostsOf(in.episodes[0].a.members())
	for _, p := range in.bed.Network.Processes() {
		if len(hosts) != 2 || taken[p.Name] != slices.Contains(hosts, p.Host) {
			t.Errorf("the hosts are %v, and %s of host %s is taken: %v", hosts, p.Name, p.Host, taken[p.Name])
		}
	}
}

func TestWaveTakesEachTargetOnce(t *testing.T) {
	var got []string
	for _, e := range newInjector(t,
		`{ name = "roll", kind = "restart", target = "ledger:all", at_s = 5, down_s = 1, wave = 2, every_s = 3 }`).episodes {
		got = append(got, fmt.Sprint(e.at, e.until, len(targets(e))))
	}
	if want := []string{"5s 6s 2", "8s 9s 4"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestWhichFaultsExcuseALedger(t *testing.T) {
	for fault, want := range map[string][]int{
		`kind = "kill", target = "relays:all"`:                                      nil,
		`kind = "restart", target = "gateways:all"`:                                 nil,
		`kind = "bad_input", target = "ledger:all", rps = 1`:                        nil,
		`kind = "partition", a = "ledger:port/1", b = "relays:5"`:                   nil,
		`kind = "partition", a = "ledger:port/1", b = "gateways:all"`:               nil,
		`kind = "partition", a = "validator:bank/0", b = "relays:all"`:              nil,
		`kind = "partition", a = "relays:all", b = "ledger:port/1", one_way = true`: {1},
		`kind = "partition", a = "validator:bank/0", b = "ledger:bank/0"`:           nil,
		`kind = "kill", target = "validator:bank/0"`:                                nil,
		`kind = "rotate_validators", target = "ledger:all", replace = 1`:            nil,
		`kind = "kill", target = "validator:port/0"`:                                {0},
		`kind = "partition", a = "ledger:bank/0", b = "ledger:bank/0"`:              {2},
		`kind = "halt", target = "ledger:port"`:                                     {0, 1},
		`kind = "restart", target = "everything"`:                                   {0, 1, 2},
	} {
		in := newInjector(t, `{ name = "f", at_s = 0, `+fault+` }`)
		if got, _, _ := in.blame(in.episodes[0]); !slices.Equal(got, want) {
			t.Errorf("%s: faulted %v, want %v", fault, got, want)
		}
	}
}

func TestFaultsTogetherExcuseALedgerOnlyWhileItHasNoQuorum(t *testing.T) {
	away := func(name, node string, kind scenario.Kind, startUs, endUs int64) Event {
		return Event{Name: name, Kind: kind, StartUs: startUs, EndUs: endUs, Absent: []string{"bank-0." + node}}
	}
	var got []string
	for _, outage := range Outages(newInjector(t, "").bed.Network, []Event{
		away("a", "node0", scenario.Pause, 1, 5), away("same", "node0", scenario.Pause, 2, 3),
		away("b", "node1", scenario.Restart, 4, 9),
		away("c", "node2", scenario.Kill, 10, 11), away("d", "node3", scenario.Kill, 20, 21),
	}) {
		got = append(got,
			fmt.Sprintf("%s %d-%d %v", outage.Name, outage.StartUs, min(outage.EndUs, 99), outage.Faulted))
	}
	if want := []string{"b 4-5 [2]", "d 20-99 [2]"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestOnlyTheLinksConcernedGoThroughProxies(t *testing.T) {
	in := newInjector(t,
		`{ name = "mute", kind = "partition", a = "ledger:port/1", b = "relays:2", one_way = true, at_s = 0 }`)
	cut := in.episodes[0].b.names()
	for name, path := range in.files {
		seen, err := netfile.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		for i, process := range seen.Processes() {
			if detour := process.Address != in.bed.Network.Processes()[i].Address; detour != (cut[name] &&
				process.Name == "port-1.node0") {
				t.Errorf("%s reaches %s at %s", name, process.Name, process.Address)
			}
		}
	}
	if links := slices.Collect(maps.Values(in.links)); len(links) != 1 ||
		!slices.Equal(links[0].effects, []effect{{down: true}}) {
		t.Errorf("the links are %+v", in.links)
	}
}

func TestLiveTargetsFollowTheCarriers(t *testing.T) {
	in := newInjector(t, "")
	carriers := map[scenario.Route]carriage{
		{From: 0, To: 1}: {"relay-1", 10}, {From: 1, To: 0}: {"relay-2", 9},
		{From: 0, To: 2}: {"relay-4", 8}, {From: 2, To: 0}: {"relay-4", 7},
	}
	for text, want := range map[string]string{
		"relays:hot:gate": "relay-1relay-2", "relays:busiest:2": "relay-4relay-1",
	} {
		target, _ := in.bed.Plan.ParseTarget(text)
		got := ""
		for _, relay := range in.carrying(target, carriers) {
			got += relay.Name
		}
		if got != want {
			t.Errorf("%s is %s, want %s", text, got, want)
		}
	}
}

func TestOnlyADrawOfAllOfSeveralGatewaysLeavesALedgerUnserved(t *testing.T) {
	// A kill of gateways gives each ledger two.
	in := newInjector(t, `
{ name = "every", kind = "pause", target = "gateways:all", at_s = 1, for_s = 1 },
{ name = "one",   kind = "pause", target = "gateways:1", at_s = 3, for_s = 1 },
{ name = "most",  kind = "kill",  target = "gateways:5", at_s = 5 }`)
	for i, want := range []int{0, 0, 2} {
		if got := in.unserved(in.episodes[i]); len(got) != want {
			t.Errorf("%s leaves the ledgers %v unserved", in.episodes[i].Name, got)
		}
	}
	in = newInjector(t, `{ name = "only", kind = "pause", target = "gateways:2", at_s = 1, for_s = 1 }`)
	if got := in.unserved(in.episodes[0]); got != nil {
		t.Errorf("the only gateways of the ledgers %v are excused", got)
	}
}
