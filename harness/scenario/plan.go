package scenario

import (
	"math"
	"strconv"
)

const lanes = 256

// Route is the calls from one ledger to another, by the ledgers' numbers.
type Route struct{ From, To int }

// Pair is one unit of order. It holds no pointer, so millions cost the collector nothing.
type Pair struct {
	// From and To are ledgers' numbers; FromService and ToService index Plan.Services.
	From, To               uint16
	FromService, ToService uint16
	Lane                   uint8
}

// Service is a name that every ledger registers for the app.
type Service struct {
	Name string
	// StallLimitS is 0 for the default.
	StallLimitS float64
	// Worker means that a worker serves it, and that it makes no call.
	Worker bool
	// WaitMS and Copies are those of its worker.
	WaitMS Range
	Copies int
	// Payments means that its contract parses each call.
	Payments bool
}

// Flow is the pairs of one class or hot entry: Plan.Pairs[First : First+Count], in rank order.
type Flow struct {
	Name         string
	First, Count int
	Routes       []Route
	Traffic      Traffic
}

// Plan is where a scenario's calls can go.
type Plan struct {
	*Scenario
	Ledgers  []Ledger
	Services []Service
	Pairs    []Pair
	// ClassFlows and HotFlows follow Scenario.Classes and Scenario.Hot.
	ClassFlows, HotFlows []Flow
	// weights holds the weight of each rank, from the first.
	weights []float64
}

// NewPlan deals the scenario's pairs to routes, services and lanes. Each flow has services of its
// own, so flows share no pair and each can have its own stall limit.
func NewPlan(s *Scenario) *Plan {
	p := &Plan{Scenario: s, Ledgers: s.Ledgers()}
	for i, class := range s.Classes {
		routes := s.spread(class.From, class.To, class.Routes)
		s.Random("routes", i).Shuffle(len(routes), func(a, b int) { routes[a], routes[b] = routes[b], routes[a] })
		flow := Flow{Name: class.Name, Count: class.Pairs, Routes: routes, Traffic: class.inherit(s.Traffic)}
		p.ClassFlows = append(p.ClassFlows, p.deal(flow, "c"+strconv.Itoa(i), class.Services))
		for rank := len(p.weights) + 1; rank <= class.Pairs; rank++ {
			// Scaled by the first rank's weight, so that a steep curve cannot round every pair to zero.
			p.weights = append(p.weights,
				math.Pow((1+s.Popularity.ZipfQ)/(float64(rank)+s.Popularity.ZipfQ), s.Popularity.ZipfS))
		}
	}
	for i, hot := range s.Hot {
		routes := s.spread(hot.From, hot.To, hot.Pairs)
		flow := Flow{Name: hot.Name, Count: hot.Pairs, Routes: routes, Traffic: hot.inherit(s.Traffic)}
		p.HotFlows = append(p.HotFlows, p.deal(flow, "h"+strconv.Itoa(i), hot.Services))
	}
	return p
}

// deal appends the flow's services and pairs to the plan. A route's pairs use up the combinations
// of two services before they take a second lane.
func (p *Plan) deal(flow Flow, prefix string, least int) Flow {
	perRoute := (flow.Count + len(flow.Routes) - 1) / len(flow.Routes)
	services := min(least, perRoute)
	for services*services*lanes < perRoute {
		services++
	}
	add := func(prefix string, worker bool) (first int) {
		app := flow.Traffic.App
		for i := range services {
			p.Services = append(p.Services, Service{
				prefix + strconv.Itoa(i), app.StallLimitS, worker, app.WaitMS, max(app.Copies, 1), app.Payments,
			})
		}
		return len(p.Services) - services
	}
	callers := add(prefix+"-", false)
	callees := callers
	if flow.Traffic.App.Worker {
		callees = add(prefix+"-w", true)
	}
	flow.First = len(p.Pairs)
	for rank := range flow.Count {
		route, n := flow.Routes[rank%len(flow.Routes)], rank/len(flow.Routes)
		p.Pairs = append(p.Pairs, Pair{
			From: uint16(route.From), FromService: uint16(callers + n%services),
			To: uint16(route.To), ToService: uint16(callees + (n+n/services)%services),
			Lane: uint8(n / (services * services)),
		})
	}
	return flow
}

// spread returns up to count distinct routes between two checked selectors. It walks the diagonals
// of their table, so that every ledger gets one route before any gets two.
func (s *Scenario) spread(from, to string, count int) []Route {
	sources, _ := s.Select(from)
	destinations, _ := s.Select(to)
	cycle := len(sources)
	for cycle%len(destinations) != 0 {
		cycle += len(sources)
	}
	var routes []Route
	for k := 0; k < len(sources)*len(destinations) && len(routes) < count; k++ {
		route := Route{sources[k%len(sources)], destinations[(k+k/cycle)%len(destinations)]}
		if route.From != route.To {
			routes = append(routes, route)
		}
	}
	return routes
}

// inherit fills in what an override leaves out. An app that sets no stall limit keeps the outer one.
func (t Traffic) inherit(outer Traffic) Traffic {
	if t.RequestBytes == nil {
		t.RequestBytes = outer.RequestBytes
	}
	if t.ResultBytes == nil {
		t.ResultBytes = outer.ResultBytes
	}
	if t.DocumentBytes == nil {
		t.DocumentBytes = outer.DocumentBytes
	}
	if t.Timeouts == nil {
		t.Timeouts = outer.Timeouts
	}
	app := *outer.App
	if t.App != nil {
		app = *t.App
		if app.StallLimitS == 0 {
			app.StallLimitS = outer.App.StallLimitS
		}
	}
	t.App = &app
	return t
}

// Worker names a worker's process by the numbers of its ledger, its service and its copy.
type Worker struct{ Ledger, Service, Copy int }

// Workers lists the copies of each service that a worker serves, on each ledger where it is called.
func (p *Plan) Workers() (workers []Worker) {
	listed := map[Worker]bool{}
	for _, pair := range p.Pairs {
		if w := (Worker{int(pair.To), int(pair.ToService), 0}); p.Services[w.Service].Worker && !listed[w] {
			for listed[w] = true; w.Copy < p.Services[w.Service].Copies; w.Copy++ {
				workers = append(workers, w)
			}
		}
	}
	return workers
}

// HotFlow returns the number of the hot entry that a pair belongs to, or -1.
func (p *Plan) HotFlow(pair int) int {
	for i, flow := range p.HotFlows {
		if pair >= flow.First && pair < flow.First+flow.Count {
			return i
		}
	}
	return -1
}
