// Package tally counts how a ledger's calls end and how long they take, from the blocks that one node publishes.
//
// It is in memory, and starts empty with the process. Its cost follows the calls, and never the number of peers.
// See journal/tally.md.
package tally

import (
	"cmp"
	"maps"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
)

const (
	// Callers can make names up, so each route has only ownFlows callees told apart for certain. Services that exist
	// can also draw on sharedFlows, of which one route may have a quarter. The rest of a route's calls are one flow.
	ownFlows, sharedFlows, otherCallees = 16, 16384, "*"
	// streakLife is how long a run of rollbacks is remembered after its last call, and silenceLife a run that a worker
	// has not voted on.
	streakLife, silenceLife = 10 * time.Minute, 24 * time.Hour
	// oldAfter is the age at which a block's calls are no news. The shipped alerts look back so far.
	oldAfter = 5 * time.Minute
	// textBytes is as much as is kept of a rollback's text.
	textBytes = 200
)

// Tally is safe for concurrent use.
type Tally struct {
	mu               sync.Mutex
	sinceMs, sweptMs int64
	out, in          direction
	flows            int
	arrivals         arrivals
}

// direction has the calls that the ledger makes, or those that it decides.
type direction struct {
	routes   map[string]*route
	services map[string]*counts
}

type route struct {
	// past has the calls whose slots have left the hour.
	past  counts
	hour  window
	flows map[string]*flow
}

// flow is a route's calls to one service.
type flow struct {
	minute window
	lastMs int64
	// streak counts the rollbacks since a call was last executed, without those of cancelled calls and aborted deals.
	streak uint64
	reason contract.Reason
	text   []byte
	// unvoted counts the calls that have waited for a worker in vain since it last voted.
	unvoted uint64
}

// New returns a tally that counts from now.
func New(now time.Time) *Tally {
	empty := func() direction { return direction{map[string]*route{}, map[string]*counts{}} }
	return &Tally{sinceMs: now.UnixMilli(), out: empty(), in: empty(), arrivals: arrivals{}}
}

// A pass counts one block's calls in one direction. It keeps its place, since neighbours mostly share theirs.
type pass struct {
	tally      *Tally
	direction  *direction
	timeMs     int64
	registered map[string]bool

	own, peer, callee string
	service           *counts
	route             *route
	flow              *flow
	// These are the present slots of the route and the flow.
	ofRoute, ofFlow *counts
}

// Add counts a block. Only the services that are registered get counts of their own.
func (t *Tally) Add(block *ledgerv1.Block, now time.Time, registered map[string]bool) {
	if len(block.GetOutcomes())+len(block.GetVerdicts())+len(block.GetOffers()) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	// A node that catches up publishes old blocks, whose calls would seem to have just ended.
	if newMs := now.Add(-oldAfter).UnixMilli(); max(block.GetTimeUnixMs(), block.GetCutUnixUs()/1000) < newMs {
		t.sinceMs = max(t.sinceMs, newMs)
		return
	}
	// A ledger's time may be ahead.
	timeMs := min(block.GetTimeUnixMs(), now.UnixMilli())
	(&pass{tally: t, direction: &t.out, timeMs: timeMs, registered: registered}).outcomes(block)
	(&pass{tally: t, direction: &t.in, timeMs: timeMs, registered: registered}).verdicts(block)
	t.arrivals.note(block)
	if timeMs-t.sweptMs > hour.slotMs {
		t.sweep(timeMs)
	}
}

func (p *pass) outcomes(block *ledgerv1.Block) {
	long, position, decider, decidedMs := block.GetTiming().GetLongOutcomes(), uint64(0), "", int64(0)
	for outcome, err := range event.Outcomes(block.GetOutcomes()) {
		if err != nil {
			return
		}
		c := call{reason: outcome.Reason}
		if len(long) > 0 && long[0] == position {
			long = long[1:]
		} else {
			c.took(outcome.AgeMs)
		}
		position++
		p.countOwn(outcome.Pair.From, &c)
		if outcome.Deal != nil {
			p.countLegs(&outcome)
			continue
		}
		if outcome.Peer != decider {
			decider, decidedMs = outcome.Peer, block.GetTiming().GetAnsweredUnixMs()[outcome.Peer]
		}
		if c.timed && decidedMs != 0 {
			// The two ledgers' clocks may differ.
			c.split, c.backMs = true, min(max(0, block.GetTimeUnixMs()-decidedMs), c.ms)
		}
		p.countRoute(&outcome.Place, &c, outcome.Result)
	}
}

// countLegs counts a deal on the route of each leg. The reason of a rollback is that of the legs which gave it, or else
// of those which had not voted. For the others, the deal was called off.
func (p *pass) countLegs(outcome *event.Outcome) {
	deal := outcome.Deal
	blamed := cmp.Or(deal.RolledBack, deal.All()&^deal.Prepared)
	for i := range deal.Legs {
		c := call{reason: outcome.Reason}
		if c.reason != contract.Executed && !blamed.Has(i) {
			c.reason = contract.Cancelled
		}
		p.countRoute(new(deal.Place(i)), &c, outcome.Result)
	}
}

func (p *pass) verdicts(block *ledgerv1.Block) {
	for verdict, err := range event.Verdicts(block.GetVerdicts()) {
		if err != nil {
			return
		}
		c := call{reason: verdict.Reason}
		if verdict.Deal != nil && verdict.WasPending && c.reason == contract.Failed {
			c.reason = contract.Cancelled // The leg was ready, and the legs gave the deal up together.
		}
		if len(p.tally.arrivals) > 0 && !verdict.WasPending {
			if arrivedMs, known := p.tally.arrivals.take(&verdict.Place); known {
				c.took(block.GetTimeUnixMs() - arrivedMs)
				c.unvoted = c.reason == contract.Expired || c.reason == contract.Stalled
			}
		}
		p.countOwn(verdict.Pair.To, &c)
		p.countRoute(&verdict.Place, &c, verdict.Result)
	}
}

func (p *pass) countOwn(service string, c *call) {
	if service != p.own {
		p.own, p.service = service, p.direction.services[service]
	}
	if p.service == nil && p.registered[service] {
		p.service = entry(p.direction.services, service)
	} else if p.service == nil {
		p.service = entry(p.direction.services, "")
	}
	p.service.count(c)
}

func (p *pass) countRoute(place *event.Place, c *call, text []byte) {
	if place.Peer != p.peer {
		p.peer, p.callee, p.route = place.Peer, "", entry(p.direction.routes, place.Peer)
		p.ofRoute = p.route.hour.at(hour, p.timeMs, &p.route.past)
	}
	p.ofRoute.count(c)
	if place.Pair.To != p.callee {
		p.enterFlow(place.Pair.To, c)
	}
	p.ofFlow.count(c)
	p.flow.follow(c, text)
}

// follow continues the flow's runs of rollbacks, or ends them.
func (f *flow) follow(c *call, text []byte) {
	switch c.reason {
	case contract.Executed:
		f.streak, f.unvoted = 0, 0
	case contract.Cancelled:
	case contract.Pending:
		f.unvoted = 0
	default:
		f.streak, f.reason, f.text = f.streak+1, c.reason, append(f.text[:0], shortened(text)...)
		if c.unvoted {
			f.unvoted++
		} else if c.reason == contract.Refused {
			f.unvoted = 0
		}
	}
}

// shortened marks its cut, which is never inside a character.
func shortened(text []byte) []byte {
	if len(text) <= textBytes {
		return text
	}
	end := textBytes
	for end > textBytes-utf8.UTFMax && !utf8.RuneStart(text[end]) {
		end--
	}
	return append(text[:end:end], "…"...)
}

func (p *pass) enterFlow(callee string, c *call) {
	if p.callee, p.flow = callee, p.route.flows[callee]; p.flow == nil {
		madeUp := c.reason == contract.UnknownService || p.direction == &p.tally.in && !p.registered[callee]
		held := len(p.route.flows)
		if held >= ownFlows && (madeUp || held >= sharedFlows/4 || p.tally.flows >= sharedFlows) {
			callee = otherCallees
		}
		if p.route.flows == nil {
			p.route.flows = map[string]*flow{}
		}
		p.flow = entry(p.route.flows, callee)
		p.tally.flows += len(p.route.flows) - held
	}
	p.flow.lastMs, p.ofFlow = p.timeMs, p.flow.minute.at(minute, p.timeMs, nil)
}

// entry adds a name that is new, without keeping the block that it came from.
func entry[T any](all map[string]*T, name string) *T {
	found := all[name]
	if found == nil {
		found = new(T)
		all[strings.Clone(name)] = found
	}
	return found
}

func (t *Tally) directions() map[bool]direction { return map[bool]direction{false: t.out, true: t.in} }

func (t *Tally) sweep(nowMs int64) {
	t.sweptMs, t.flows = nowMs, 0
	for _, d := range t.directions() {
		for _, r := range d.routes {
			r.hour.trim(hour, nowMs, &r.past)
			maps.DeleteFunc(r.flows, func(_ string, f *flow) bool {
				f.minute.trim(minute, nowMs, nil)
				if nowMs-f.lastMs > streakLife.Milliseconds() {
					f.streak = 0
				}
				silent := f.unvoted > 0 && nowMs-f.lastMs <= silenceLife.Milliseconds()
				return len(f.minute) == 0 && f.streak == 0 && !silent
			})
			t.flows += len(r.flows)
		}
	}
}
