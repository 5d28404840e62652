package fault

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
	"tidewater.example/ferry/internal/network/netfile"
)

// episode is one occurrence of a fault: a repeat, or a step of a wave.
type episode struct {
	*scenario.Fault
	number int
	// at and until count from the start of the load. They are equal for a fault that takes no time.
	at, until time.Duration
	// a is the target, and b the other side of a partition.
	a, b side
	// forgers are set on the leading machine, for bad_input.
	forgers []*forger
	// backAt is when a restart began to start its processes again.
	backAt time.Time
	// active is guarded by the injector's lock.
	active bool
}

// side is the part of a target's processes that one episode takes.
type side struct {
	*draw
	// first and count are in the draw's units. A count of 0 takes all.
	first, count int
}

// draw is what a target stood for on one occasion. The steps of a wave share one.
type draw struct {
	target scenario.Target
	// units are single processes, the nodes of whole ledgers, or all that hosts run.
	// Those of a live draw are set by once, as is err.
	units [][]netfile.Process
	err   error
	once  sync.Once
}

// live reports whether the target depends on who carries or serves what, which only the running network knows.
func (d *draw) live() bool {
	scopes := []scenario.Scope{scenario.BusiestRelays, scenario.HotRelays, scenario.ServingValidators}
	return d != nil && slices.Contains(scopes, d.target.Scope)
}

func (s side) members() []netfile.Process {
	if s.draw == nil {
		return nil
	}
	units := s.units[min(s.first, len(s.units)):]
	if s.count > 0 {
		units = units[:min(s.count, len(units))]
	}
	return slices.Concat(units...)
}

func (s side) names() map[string]bool {
	names := map[string]bool{}
	for _, p := range s.members() {
		names[p.Name] = true
	}
	return names
}

// planner draws targets in order of time, so that each draw knows who is dead or down by then. It
// depends on the seed alone, so every machine of a run plans the same episodes.
type planner struct {
	plan      *scenario.Plan
	processes []netfile.Process
	episodes  []*episode
	// joins is when each later relay joins, and busy the episodes that kill, pause or restart each process.
	joins map[string]time.Duration
	busy  map[string][]*episode
}

func planEpisodes(bed *testbed.Testbed) []*episode {
	plan := bed.Plan
	p := planner{
		plan: plan, processes: bed.Processes(), joins: map[string]time.Duration{}, busy: map[string][]*episode{},
	}
	for _, relay := range bed.Network.Relays[plan.Relays.Count:] {
		p.joins[relay.Name] = scenario.Forever
	}
	var occasions []episode
	for i := range plan.Faults {
		fault := &plan.Faults[i]
		for n := range fault.Repeat {
			occasions = append(occasions,
				episode{Fault: fault, at: scenario.Seconds(fault.AtS + float64(n)*fault.EveryS)})
		}
	}
	slices.SortStableFunc(occasions, func(a, b episode) int { return cmp.Compare(a.at, b.at) })
	for i, occasion := range occasions {
		p.add(occasion.Fault, occasion.at, plan.Random("faults", i))
	}
	return p.episodes
}

// add plans one occasion of a fault: one episode, or all the steps of a wave.
func (p *planner) add(fault *scenario.Fault, at time.Duration, random *rand.Rand) {
	var a, b *draw
	switch fault.Kind {
	case scenario.AddRelays:
		a = &draw{units: singly(p.where(func(process netfile.Process) bool {
			return p.joins[process.Name] == scenario.Forever
		})[:fault.Count])}
	case scenario.Partition:
		a, b = p.draw(fault.A, at, random), p.draw(fault.B, at, random)
	default:
		a = p.draw(fault.Target, at, random)
	}
	units := len(a.units)
	if a.target.Scope == scenario.ServingValidators {
		units = len(p.plan.Ledgers)
	} else if a.live() {
		units = cmp.Or(a.target.Count, p.plan.MostRelays())
	}
	for first := 0; first == 0 || first < units; first += cmp.Or(fault.Wave, units+1) {
		e := &episode{Fault: fault, number: len(p.episodes), at: at, a: side{a, first, fault.Wave}, b: side{draw: b}}
		e.until = at + scenario.Seconds(max(fault.ForS, fault.DownS))
		p.episodes = append(p.episodes, e)
		for _, process := range e.a.members() {
			switch fault.Kind {
			case scenario.AddRelays:
				p.joins[process.Name] = at
			case scenario.Kill, scenario.Pause, scenario.Restart:
				p.busy[process.Name] = append(p.busy[process.Name], e)
			}
		}
		at += scenario.Seconds(fault.EveryS)
	}
}

func (p *planner) draw(text string, at time.Duration, random *rand.Rand) *draw {
	target, _ := p.plan.ParseTarget(text) // Parse has checked it.
	d := &draw{target: target}
	present := func(role netfile.Role) []netfile.Process {
		return p.where(func(process netfile.Process) bool {
			return (role == "" || process.Role == role) && p.joins[process.Name] <= at && !p.dead(process.Name, at)
		})
	}
	if target.First {
		d.units = firstOfEach(p.plan, present, target.Scope)
		return d
	}
	switch target.Scope {
	case scenario.Everything:
		d.units = singly(present(""))
	case scenario.SomeRelays:
		d.units = singly(p.choose(present(netfile.RoleRelay), target.Count, at, random))
	case scenario.SomeGateways:
		d.units = singly(p.choose(present(netfile.RoleGateway), target.Count, at, random))
	case scenario.SomeWorkers:
		d.units = singly(p.choose(present(testbed.RoleWorker), target.Count, at, random))
	case scenario.SomeHosts:
		hosts := hostsOf(present(""))
		random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
		for _, host := range hosts[:min(cmp.Or(target.Count, len(hosts)), len(hosts))] {
			d.units = append(d.units,
				slices.DeleteFunc(present(""), func(process netfile.Process) bool { return process.Host != host }))
		}
	case scenario.WholeLedgers, scenario.OneValidator:
		for _, number := range target.Ledgers {
			nodes := slices.DeleteFunc(present(netfile.RoleLedger), func(node netfile.Process) bool {
				return node.Ledger.Name != p.plan.Ledgers[number].Name
			})
			if target.Scope == scenario.OneValidator {
				nodes = p.choose(nodes, 1, at, random)
			}
			d.units = append(d.units, nodes)
		}
	}
	return d
}

// firstOfEach has a unit for each ledger: its first gateway, or the first copies of its workers.
func firstOfEach(
	plan *scenario.Plan, present func(netfile.Role) []netfile.Process, scope scenario.Scope,
) (units [][]netfile.Process) {
	role, ending := netfile.RoleGateway, ".gateway0"
	if scope == scenario.SomeWorkers {
		role, ending = testbed.RoleWorker, ".0"
	}
	for _, ledger := range plan.Ledgers {
		units = append(units, slices.DeleteFunc(present(role), func(process netfile.Process) bool {
			return process.Ledger.Name != ledger.Name || !strings.HasSuffix(process.Name, ending)
		}))
	}
	return units
}

// choose draws count of the candidates, or takes all for 0. It takes one that is down or paused only
// when no other is left, so that overlapping faults add up.
func (p *planner) choose(
	candidates []netfile.Process, count int, at time.Duration, random *rand.Rand,
) []netfile.Process {
	if count == 0 {
		return candidates
	}
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	var up, down []netfile.Process
	for _, process := range candidates {
		if slices.ContainsFunc(p.busy[process.Name], func(e *episode) bool { return e.at <= at && at < e.until }) {
			down = append(down, process)
		} else {
			up = append(up, process)
		}
	}
	return append(up, down...)[:min(count, len(candidates))]
}

func (p *planner) dead(name string, at time.Duration) bool {
	return slices.ContainsFunc(p.busy[name], func(e *episode) bool { return e.Kind == scenario.Kill && e.at <= at })
}

func (p *planner) where(match func(netfile.Process) bool) []netfile.Process {
	return slices.DeleteFunc(slices.Clone(p.processes), func(process netfile.Process) bool { return !match(process) })
}

// hostsOf lists the hosts of some processes, in order. A relay of a network on one machine names none.
func hostsOf(processes []netfile.Process) (hosts []string) {
	for _, process := range processes {
		if process.Host != "" {
			hosts = append(hosts, process.Host)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func singly(processes []netfile.Process) [][]netfile.Process {
	return slices.Collect(slices.Chunk(processes, 1))
}
