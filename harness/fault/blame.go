package fault

import (
	"cmp"
	"slices"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
	"tidewater.example/ferry/internal/network/netfile"
)

// blame works out an event's Faulted, Absent and Touched.
func (in *Injector) blame(e *episode) (faulted []int, absent []string, touched []int) {
	a, b := e.a.names(), e.b.names()
	for number, l := range in.bed.Network.Ledgers {
		inA, inB := nodesIn(&l, a), nodesIn(&l, b)
		out, cutOff := inA, false
		switch {
		case e.Kind == scenario.BadInput, e.Kind == scenario.RotateValidators, e.Kind == scenario.Lie,
			e.Kind == scenario.Starve, e.Kind == scenario.Reorg && l.Engine == netfile.Comet:
			out = nil
		case e.Kind == scenario.Partition:
			// The larger side of a cut between nodes goes on without the smaller.
			if len(inB) < len(inA) {
				out = inB
			}
			if len(l.Nodes) == 1 {
				out = nil
			}
			cutOff = len(inA) == len(l.Nodes) && in.allRelaysIn(b) || len(inB) == len(l.Nodes) && in.allRelaysIn(a)
		}
		if cutOff || !hasQuorum(&l, len(out)) {
			faulted = append(faulted, number)
		} else {
			absent = append(absent, out...)
		}
		workers := slices.ContainsFunc(in.bed.Workers, func(w testbed.Worker) bool {
			return w.Number == number && a[w.Name]
		})
		if len(inA)+len(inB) > 0 || workers ||
			slices.ContainsFunc(l.Gateways, func(g netfile.Gateway) bool { return a[g.Name] || b[g.Name] }) {
			touched = append(touched, number)
		}
	}
	return faulted, absent, touched
}

// unserved works out an event's Unserved. A scenario that stops every gateway, or a ledger's only one, means to.
func (in *Injector) unserved(e *episode) (ledgers []int) {
	drawn := e.a.draw != nil && e.a.target.Count > 0
	if !drawn || e.Kind != scenario.Kill && e.Kind != scenario.Pause && e.Kind != scenario.Restart {
		return nil
	}
	stopped := e.a.names()
	for number, l := range in.bed.Network.Ledgers {
		spared := slices.ContainsFunc(l.Gateways, func(g netfile.Gateway) bool { return !stopped[g.Name] })
		if len(l.Gateways) > 1 && !spared {
			ledgers = append(ledgers, number)
		}
	}
	return ledgers
}

// Excuses reports whether the event leaves any call that no design could serve.
func (e *Event) Excuses() bool { return len(e.Faulted)+len(e.Unserved) > 0 }

func hasQuorum(l *netfile.Ledger, absent int) bool { return absent == 0 || 3*absent < len(l.Nodes) }

func nodesIn(l *netfile.Ledger, names map[string]bool) (nodes []string) {
	for _, node := range l.Nodes {
		if names[node.Name] {
			nodes = append(nodes, node.Name)
		}
	}
	return nodes
}

func (in *Injector) allRelaysIn(names map[string]bool) bool {
	return !slices.ContainsFunc(in.bed.Network.Relays, func(relay netfile.Relay) bool {
		return !in.gone[relay.Name] && !names[relay.Name]
	})
}

// Outages finds the times at which events that each leave a ledger its quorum took it together.
// It returns an event for each, under the name of the one that came last.
func Outages(network *netfile.Network, events []Event) (outages []Event) {
	type change struct {
		us    int64
		event *Event
		by    int
	}
	var changes []change
	for i := range events {
		if e := &events[i]; len(e.Absent) > 0 {
			if changes = append(changes, change{e.StartUs, e, 1}); e.Kind != scenario.Kill {
				changes = append(changes, change{e.EndUs, e, -1})
			}
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.us, b.us) })
	// causes counts the events that keep each node away, and open holds each ledger's present outage.
	causes, away, open := map[string]int{}, map[string]bool{}, map[int]int{}
	for _, c := range changes {
		for _, node := range c.event.Absent {
			causes[node] += c.by
			away[node] = causes[node] > 0
		}
		for number, l := range network.Ledgers {
			switch place, lost := open[number]; {
			case lost && hasQuorum(&l, len(nodesIn(&l, away))):
				outages[place].EndUs = c.us
				delete(open, number)
			case !lost && !hasQuorum(&l, len(nodesIn(&l, away))):
				open[number] = len(outages)
				outages = append(outages, Event{
					Name: c.event.Name, StartUs: c.us, EndUs: Never, Faulted: []int{number}, Touched: []int{number},
				})
			}
		}
	}
	return outages
}

// Steadiest returns one node of each ledger: the first that no fault kills or restarts, or else the first.
func (in *Injector) Steadiest() (nodes []string) {
	stopped := map[string]bool{}
	for _, e := range in.episodes {
		if (e.Kind == scenario.Kill || e.Kind == scenario.Restart) && !e.a.live() {
			for _, p := range e.a.members() {
				stopped[p.Name] = true
			}
		}
	}
	for _, l := range in.bed.Network.Ledgers {
		steady := slices.IndexFunc(l.Nodes, func(node netfile.Node) bool { return !stopped[node.Name] })
		nodes = append(nodes, l.Nodes[max(steady, 0)].Name)
	}
	return nodes
}
