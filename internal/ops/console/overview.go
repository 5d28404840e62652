package console

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/ferry/internal/ops/inspect"
)

const (
	// maxRows bounds the held pairs on the page.
	maxRows = 200
	// mostOfKind keeps many findings of one kind from hiding another.
	mostOfKind = 3
)

// overview is all that the page draws.
type overview struct {
	Network string           `json:"network"`
	Taken   time.Time        `json:"taken"`
	Ledgers []inspect.Ledger `json:"ledgers"`
	// Stopped gives the problem of each ledger that does not serve.
	Stopped map[string]inspect.Kind `json:"stopped"`
	Routes  []cell                  `json:"routes"`
	Relays  []inspect.Relay         `json:"relays"`
	Calls   []calls                 `json:"calls"`
	// Findings are the first mostOfKind of each kind, and More counts the rest. Problems counts all.
	Findings []inspect.Finding    `json:"findings"`
	More     map[inspect.Kind]int `json:"more"`
	Problems int                  `json:"problems"`
	// Conclusive is false while the doctor cannot yet tell what is stuck from what is on its way.
	Conclusive bool              `json:"conclusive"`
	Held       []inspect.PairEnd `json:"held"`
	// Unfollowed says why the console goes on with an older network file or admin key.
	Unfollowed string `json:"unfollowed,omitempty"`
}

// cell is one route on the map.
type cell struct {
	From string `json:"from"`
	To   string `json:"to"`
	// Rate is calls a second, Lag final segments that no relay has delivered, and Open unsettled calls.
	// Each is nil if what was read does not tell.
	Rate *float32 `json:"rate,omitempty"`
	Lag  *uint64  `json:"lag,omitempty"`
	Open *uint64  `json:"open,omitempty"`
	// Carrier is the last relay to deliver, if it is still connected.
	Carrier string       `json:"carrier,omitempty"`
	Problem inspect.Kind `json:"problem,omitempty"`
}

func summarize(before, now *inspect.Snapshot, diagnosis inspect.Diagnosis) *overview {
	findings := diagnosis.Findings
	o := &overview{
		Network: now.Network, Taken: now.Taken, Ledgers: now.Ledgers, Stopped: diagnosis.Stopped,
		Routes: []cell{}, Relays: now.Relays,
		Findings: []inspect.Finding{}, More: map[inspect.Kind]int{},
		Problems: len(findings), Conclusive: diagnosis.Conclusive,
		Held: now.Held[:min(len(now.Held), maxRows)],
	}
	seen := map[inspect.Kind]int{}
	for _, finding := range findings {
		if seen[finding.Kind]++; seen[finding.Kind] <= mostOfKind {
			o.Findings = append(o.Findings, finding)
		} else {
			o.More[finding.Kind]++
		}
	}
	problems := map[[2]string]inspect.Kind{}
	for _, finding := range slices.Backward(findings) {
		problems[[2]string{finding.From, finding.To}] = finding.Kind
		if finding.Kind == inspect.SuspendedRoute || finding.Kind == inspect.FrozenRoute {
			problems[[2]string{finding.To, finding.From}] = finding.Kind
		}
	}
	connected := map[[2]string]bool{}
	for _, relay := range now.Relays {
		for _, ledger := range relay.Reaches {
			connected[[2]string{relay.Name, ledger}] = true
		}
	}
	for _, from := range now.Ledgers {
		for _, to := range now.Ledgers {
			route := now.Route(from.Name, to.Name)
			stopped := cmp.Or(o.Stopped[from.Name], o.Stopped[to.Name])
			if from.Name == to.Name || route.Source == nil && route.Destination == nil && stopped == "" {
				continue
			}
			c := cellOf(route, before, now)
			c.Problem = cmp.Or(stopped, problems[[2]string{from.Name, to.Name}])
			if end := route.Destination; end != nil && connected[[2]string{end.Carrier, to.Name}] {
				c.Carrier = end.Carrier
			}
			o.Routes = append(o.Routes, c)
		}
	}
	o.Calls = callsOf(now, o.Routes)
	return o
}

// cellOf takes a route's figures from its source, or else from its destination.
func cellOf(route inspect.Route, before, now *inspect.Snapshot) cell {
	c, old := cell{From: route.From, To: route.To}, before.Route(route.From, route.To)
	if end := route.Destination; end != nil {
		c.Open = new(end.Undecided + end.Deferred)
		if old.Destination != nil {
			c.Rate = new(rate(old.Destination.Decided, end.Decided, route.To, before, now))
		}
	}
	if end := route.Source; end != nil {
		c.Open = new(end.Unsettled())
		if old.Source != nil {
			c.Rate = new(rate(old.Source.Saved, end.Saved, route.From, before, now))
		}
	}
	if route.Source != nil && route.Destination != nil {
		c.Lag = new(route.Lag())
	}
	return c
}

// rate divides by the ledger's own block time, so that it does not jump with the phase of a reading.
func rate(from, to uint64, ledger string, before, now *inspect.Snapshot) float32 {
	elapsed := now.Ledger(ledger).Time.Sub(before.Ledger(ledger).Time).Seconds()
	if between := now.Taken.Sub(before.Taken).Seconds(); between > 0 && elapsed > 2*between {
		elapsed = between // The ledger had rested, so its last block was old.
	}
	if elapsed <= 0 || to < from {
		return 0
	}
	return float32(float64(to-from) / elapsed)
}
