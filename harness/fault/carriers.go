package fault

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/netfile"
)

// carriage is who last moved a route, and how many messages the route has brought.
type carriage struct {
	relay    string
	messages uint64
}

// resolve settles an episode's live targets by asking the ledgers who carries what now.
func (in *Injector) resolve(ctx context.Context, e *episode) error {
	for _, d := range []*draw{e.a.draw, e.b.draw} {
		if !d.live() {
			continue
		}
		d.once.Do(func() {
			if d.target.Scope == scenario.ServingValidators {
				nodes, err := in.serving(ctx)
				in.mu.Lock()
				defer in.mu.Unlock()
				d.units, d.err = singly(nodes), err
				return
			}
			carriers := in.survey(ctx, d.target)
			in.mu.Lock()
			defer in.mu.Unlock()
			d.units = singly(in.carrying(d.target, carriers))
		})
		if d.err != nil {
			return d.err
		}
	}
	return ctx.Err()
}

// survey leaves out the routes into a ledger that does not answer. Every host surveys at the same
// moment, so a hot entry's ledgers are the only ones asked about it.
func (in *Injector) survey(ctx context.Context, target scenario.Target) map[scenario.Route]carriage {
	ctx, cancel := context.WithTimeout(ctx, controlPatience)
	defer cancel()
	carriers := map[scenario.Route]carriage{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for to, admin := range in.bed.Admins {
		touches := func(route scenario.Route) bool { return route.From == to || route.To == to }
		if target.Scope == scenario.HotRelays &&
			!slices.ContainsFunc(in.bed.Plan.HotFlows[target.Hot].Routes, touches) {
			continue
		}
		asking.Go(func() {
			cursors, _ := admin.Survey(ctx, &ledgerv1.SurveyRequest{})
			routes, _ := admin.Routes(ctx, &ledgerv1.RoutesRequest{})
			messages := map[string]uint64{}
			for _, route := range routes.GetRoutes() {
				messages[route.Peer] = route.Decided + route.Settled
			}
			mu.Lock()
			defer mu.Unlock()
			for _, cursor := range cursors.GetCursors() {
				carriers[scenario.Route{From: in.numbers[cursor.Peer], To: to}] = carriage{
					cursor.Carrier, messages[cursor.Peer],
				}
			}
		})
	}
	asking.Wait()
	return carriers
}

// carrying returns the relays that a live target means, the busiest first. A hot entry is carried
// by the relays of its calls and those of its receipts.
func (in *Injector) carrying(target scenario.Target, carriers map[scenario.Route]carriage) []netfile.Process {
	routes := slices.Collect(maps.Keys(carriers))
	if target.Scope == scenario.HotRelays {
		routes = nil
		for _, route := range in.bed.Plan.HotFlows[target.Hot].Routes {
			routes = append(routes, route, scenario.Route{From: route.To, To: route.From})
		}
	}
	messages := map[string]uint64{}
	for _, route := range routes {
		messages[carriers[route].relay] += carriers[route].messages
	}
	relays := slices.DeleteFunc(in.bed.Network.Processes(), func(p netfile.Process) bool {
		_, carries := messages[p.Name]
		return p.Role != netfile.RoleRelay || in.gone[p.Name] || target.Scope == scenario.HotRelays && !carries
	})
	slices.SortStableFunc(relays, func(a, b netfile.Process) int {
		return cmp.Compare(messages[b.Name], messages[a.Name])
	})
	return relays[:min(len(relays), cmp.Or(target.Count, len(relays)))]
}
