package inspect

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// heldLimit bounds the held pairs that one ledger lists.
const heldLimit = 1000

// askAllUpTo is the largest network in which a snapshot asks ledgers that have had no call to or from an own one.
const askAllUpTo = 64

// Snapshot is the network at about one moment. Ledgers are read at once, but not atomically.
type Snapshot struct {
	Network string    `json:"network"`
	Taken   time.Time `json:"taken"`
	// Ledgers are in the order of the network file.
	Ledgers []Ledger `json:"ledgers"`
	// Routes are all those of which an end could be read, sorted.
	Routes []Route `json:"routes"`
	// Held are the ends of pairs whose head cannot move, longest held first.
	Held []PairEnd `json:"held"`
	// Relays are in the order of the network file.
	Relays []Relay `json:"relays"`

	// fromDeparted are the routes from the ledgers that are left out. Calls that came by them may still be pending.
	fromDeparted []Route
}

// Ledger is what is known of one ledger.
type Ledger struct {
	Name   string `json:"name"`
	Engine string `json:"engine"`
	// Own says that its admin key is here. Otherwise only Unreachable and Down can be set.
	Own bool `json:"own"`
	// Unreachable says why none of its nodes could be read.
	Unreachable string `json:"unreachable,omitempty"`
	// Unasked says that nothing is known of it: the network is large, and no own ledger is seen to deal with it.
	Unasked bool `json:"unasked,omitempty"`
	// Refused says that it is unreachable because it does not know the admin key.
	Refused bool `json:"refused,omitempty"`
	// Down lists the nodes and gateways that do not serve, the silent first.
	Down []Down `json:"down,omitempty"`
	// Closed lists the nodes that serve at their inner address, and not at the published one.
	Closed []Down    `json:"closed,omitempty"`
	Height uint64    `json:"height,omitempty"`
	Time   time.Time `json:"time,omitzero"`
	// Totals over its routes: calls saved, those not yet settled, and peers' calls not yet decided.
	Saved     uint64 `json:"saved"`
	Unsettled uint64 `json:"unsettled"`
	Undecided uint64 `json:"undecided"`
	HeldPairs uint64 `json:"held_pairs"`
	// Retiring names the members, this one among them, whose records close its routes though they have not left.
	Retiring []string `json:"retiring,omitempty"`
	// StuckHandler names the run of a handler that has not returned on StuckNodes, and Skip is the command to skip it.
	StuckHandler string   `json:"stuck_handler,omitempty"`
	StuckNodes   []string `json:"stuck_nodes,omitempty"`
	Skip         string   `json:"skip,omitempty"`
	// OverdueNodes say that work has waited on them for a block for a while, and BlockOverdue that one must be sound.
	OverdueNodes []string `json:"overdue_nodes,omitempty"`
	BlockOverdue bool     `json:"block_overdue,omitempty"`
	// Troubles are what its nodes and gateways say of themselves.
	Troubles []Finding `json:"troubles,omitempty"`
	// Validators is nil unless the ledger is replicated.
	Validators *Validators `json:"validators,omitempty"`
	// CoveredMS is for how long enough of its nodes have counted what is in each Recent, up to an hour.
	CoveredMS int64 `json:"covered_ms,omitempty"`
	// pace is zero unless its admin has set one.
	pace registry.Pace
	// surelyStuck says that one of StuckNodes must be sound.
	surelyStuck bool
	// stuckDiffers says that the handler has returned, but not alike on all validators.
	stuckDiffers bool
}

// interval is the listed one, unless the ledger was read and has another.
func (l *Ledger) interval(listed *netfile.Ledger) time.Duration {
	if l == nil || l.pace.BlockMS == 0 {
		return listed.Interval()
	}
	return l.pace.Interval()
}

// Read reports whether the ledger's state is in the snapshot.
func (l *Ledger) Read() bool { return l.Own && l.Unreachable == "" }

// Down is a process that does not serve.
type Down struct {
	Name    string       `json:"name"`
	Role    netfile.Role `json:"role"`
	Address string       `json:"address"`
	Cause   string       `json:"cause"`
	// Silent says that it gave no answer at all. The others run, and may only be waiting for such a one.
	Silent bool `json:"silent,omitempty"`
	// Runs says that it answered under its own key, and said that it does not serve.
	Runs bool `json:"runs,omitempty"`
	// Hangs says that it is silent, and that its machine does not refuse the connection either.
	Hangs bool `json:"hangs,omitempty"`
}

// Window is the use of one backpressure limit (R8).
type Window struct {
	Calls    uint64 `json:"calls"`
	Bytes    uint64 `json:"bytes"`
	MaxCalls uint64 `json:"max_calls"`
	MaxBytes uint64 `json:"max_bytes"`
}

func windowOf(w *ferryv1.Window) Window {
	return Window{w.GetCalls(), w.GetBytes(), w.GetMaxCalls(), w.GetMaxBytes()}
}

// Route is all that one ledger sends to another. An end is nil if its ledger was not read, or does
// not have the other as a peer.
type Route struct {
	From        string            `json:"from"`
	To          string            `json:"to"`
	Source      *RouteSource      `json:"source"`
	Destination *RouteDestination `json:"destination"`
	// OtherRoot says that it stands still, and that its destination holds another trust root than its source uses.
	OtherRoot bool `json:"other_root,omitempty"`
	// otherChain says that those are of different chains.
	otherChain bool
}

func (r *Route) String() string { return r.From + " -> " + r.To }

// RouteSource is a route as its source sees it.
type RouteSource struct {
	// Head is the last segment cut, and Acked the last that the destination is known to have.
	Head  uint64 `json:"head"`
	Acked uint64 `json:"acked"`
	// Saved and Settled count calls since genesis.
	Saved    uint64 `json:"saved"`
	Settled  uint64 `json:"settled"`
	Unsealed uint64 `json:"unsealed"`
	// Window holds the unsettled calls. Answered are those whose receipts have arrived.
	Window        Window    `json:"window"`
	Answered      uint64    `json:"answered"`
	OldestUnacked time.Time `json:"oldest_unacked,omitzero"`
	// Suspended says that the source's admin has stopped new calls both ways (R21).
	Suspended bool `json:"suspended,omitempty"`
	// Deferred counts the long calls that are pending.
	Deferred uint64 `json:"deferred,omitempty"`
	// PassedOver counts the long calls and legs that have no outcome, though Settled includes them.
	PassedOver uint64 `json:"passed_over,omitempty"`
	// PastDeadline has a long call of each of a few pairs, and how long it has been pending since its deadline.
	PastDeadline []Unanswered `json:"past_deadline,omitempty"`
	// unreadMS is the age of the nodes' last whole search for such calls.
	unreadMS int64
	// These say that the destination has yet to ack the cancel of a pending call, or an ending or a word about a deal.
	UnackedCancel bool    `json:"unacked_cancel,omitempty"`
	UnackedEnding bool    `json:"unacked_ending,omitempty"`
	Recent        *Recent `json:"recent,omitempty"`
}

func sourceOf(ledger string, status *ferryv1.RouteStatus, long *tallyv1.LongRoute) *RouteSource {
	s := &RouteSource{
		Head: status.Head, Acked: status.Acked, Saved: status.Saved, Settled: status.Settled,
		Unsealed: status.Unsealed, Answered: status.Answered, Suspended: status.Suspended,
		Window: windowOf(status.Outbound), OldestUnacked: timeOf(status.OldestUnackedUnixMs),
		Deferred: status.Pending, PassedOver: status.Pending, unreadMS: long.GetUnreadMs(),
		UnackedCancel: long.GetCancelling(), UnackedEnding: status.OwesEnding,
	}
	if long != nil { // A node of an earlier release does not say.
		s.PassedOver = status.LongCalls - min(long.InOrder, status.LongCalls, status.Saved-status.Settled)
	}
	for _, call := range long.GetOverdue() {
		s.PastDeadline = append(s.PastDeadline, unansweredOf(ledger, call))
	}
	return s
}

// Unsettled counts the calls and legs that have no outcome.
func (s *RouteSource) Unsettled() uint64 { return s.Saved - s.Settled + s.PassedOver }

// Open counts those that only the destination can end.
func (s *RouteSource) Open() uint64 { return s.Unanswered() + min(s.Deferred, s.PassedOver) }

// awaitsAnswer reports whether a sound destination would soon be heard from.
func (s *RouteSource) awaitsAnswer() bool {
	return s.Unanswered() > 0 || len(s.PastDeadline) > 0 || s.UnackedCancel || s.UnackedEnding
}

// Unanswered counts the calls that wait for the destination. The others wait for the source's own handlers.
func (s *RouteSource) Unanswered() uint64 { return s.Window.Calls - min(s.Window.Calls, s.Answered) }

// RouteDestination is a route as its destination sees it.
type RouteDestination struct {
	// Cursor is the last segment in a final block, and Pending the last in any block or the mempool.
	Cursor    uint64 `json:"cursor"`
	Pending   uint64 `json:"pending"`
	Decided   uint64 `json:"decided"`
	Undecided uint64 `json:"undecided"`
	// Window holds the calls whose receipts are not acked.
	Window   Window    `json:"window"`
	Received time.Time `json:"received,omitzero"`
	// Carrier is the relay that last moved the cursor.
	Carrier string `json:"carrier,omitempty"`
	// Frozen is why the destination has frozen the source (R15).
	Frozen string `json:"frozen,omitempty"`
	// Deferred counts the long calls that are pending.
	Deferred uint64 `json:"deferred,omitempty"`
	Overdue  uint64 `json:"overdue,omitempty"`
	// InDoubt counts legs either way.
	InDoubt uint64  `json:"in_doubt,omitempty"`
	Recent  *Recent `json:"recent,omitempty"`
}

// Lag is how many final segments no relay has delivered. It is zero unless both ends were read.
func (r *Route) Lag() uint64 {
	if r.Source == nil || r.Destination == nil {
		return 0
	}
	return r.Source.Head - min(r.Source.Head, r.Destination.Pending)
}

// Ledger returns the named ledger, or nil.
func (s *Snapshot) Ledger(name string) *Ledger {
	for i := range s.Ledgers {
		if s.Ledgers[i].Name == name {
			return &s.Ledgers[i]
		}
	}
	return nil
}

// Route returns a route, which has neither end if nothing is known of it.
func (s *Snapshot) Route(from, to string) Route {
	route := Route{From: from, To: to}
	if at, ok := slices.BinarySearchFunc(s.Routes, route, compareRoutes); ok {
		return s.Routes[at]
	}
	return route
}

func compareRoutes(a, b Route) int {
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
}

// reading is one ledger's answers.
type reading struct {
	Ledger
	routes  *ledgerv1.RoutesResponse
	cursors []*ledgerv1.Cursor
	held    *ledgerv1.HeldResponse
	recent  *tallyv1.RecentResponse
	// relays are those connected to any of its nodes.
	relays []string

	registry *registry.Registry
}

// Snapshot reads the named ledgers, or all if none is named. It returns within ReadTimeout.
func (in *Inspector) Snapshot(ctx context.Context, ledgers ...string) *Snapshot {
	return in.snapshot(ctx, map[string]*registry.Registry{}, ledgers)
}

// snapshot reads only the registries that it is not given, and adds those. Each grows with the network.
func (in *Inspector) snapshot(ctx context.Context, known map[string]*registry.Registry, ledgers []string) *Snapshot {
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
	defer cancel()
	s := &Snapshot{
		Network: in.network.Name, Taken: time.Now(), Ledgers: []Ledger{}, Routes: []Route{}, Held: []PairEnd{},
	}
	var readings []*reading
	var running sync.WaitGroup
	starts := map[string]func(){}
	ask := func(ledger string) {
		if start := starts[ledger]; start != nil {
			start()
		}
	}
	for _, l := range in.network.Ledgers {
		if len(ledgers) == 0 || slices.Contains(ledgers, l.Name) {
			r := &reading{Ledger: Ledger{Name: l.Name, Engine: l.Engine, Own: in.admins[l.Name] != nil}}
			r.registry, readings = known[l.Name], append(readings, r)
			if l.Retired && !r.Own {
				r.Unreachable = retired
				continue
			}
			r.Unasked, starts[l.Name] = true, sync.OnceFunc(func() {
				r.Unasked = false
				running.Go(func() { in.read(ctx, r, ask) })
			})
		}
	}
	for name := range starts {
		if in.admins[name] != nil || len(starts) <= askAllUpTo {
			ask(name)
		}
	}
	running.Wait()
	s.Relays = relaysOf(in.network, readings)
	s.merge(readings)
	for _, r := range readings {
		in.addRecent(s, r)
		known[r.Name] = r.registry
	}
	in.compareRoots(ctx, s)
	if len(ledgers) == 0 {
		s.dropRetired()
	}
	return s
}

const retired, gone = "it has retired", "it was settled with as gone for good, and no thaw undoes that"

// whyShut says why a ledger takes nothing from a peer, or is empty.
func whyShut(status *ferryv1.RouteStatus) string {
	if status.Gone {
		return gone
	}
	return status.Frozen
}

// dropRetired leaves out each ledger that has retired or is gone, with its routes, unless calls to it are still open.
func (s *Snapshot) dropRetired() {
	owed, closed := map[string]bool{}, map[string]bool{}
	for _, r := range s.Routes {
		owed[r.To] = owed[r.To] || r.Source != nil && r.Source.Open()+r.Source.Waitlisted() > 0
		closed[r.From] = closed[r.From] || r.Destination != nil && r.Destination.Frozen == gone
	}
	s.Ledgers = slices.DeleteFunc(s.Ledgers, func(l Ledger) bool {
		if l.Unreachable != retired && (l.Read() || !closed[l.Name]) || owed[l.Name] {
			return false
		}
		s.Routes = slices.DeleteFunc(s.Routes, func(r Route) bool {
			if r.From == l.Name {
				s.fromDeparted = append(s.fromDeparted, r)
			}
			return r.From == l.Name || r.To == l.Name
		})
		return true
	})
}

// read tells dealsWith of each peer that has had a call to or from the ledger, as soon as it knows.
func (in *Inspector) read(ctx context.Context, r *reading, dealsWith func(peer string)) {
	answers := make([]probed, len(in.probes[r.Name]))
	outside := make([]Down, len(answers))
	var requests errgroup.Group
	for i, p := range in.probes[r.Name] {
		if p.outer != nil {
			requests.Go(func() error { outside[i] = p.askOutside(ctx); return nil })
		}
		requests.Go(func() error {
			// Its seat is proved at once, since a node that hangs leaves no time for that afterwards.
			if answers[i] = p.ask(ctx); answers[i].said != nil && r.Own {
				in.admins[r.Name].KnownSeats(ctx, p.Name)
			}
			return nil
		})
	}
	if client := in.admins[r.Name]; client != nil {
		requests.Go(func() (err error) {
			r.routes, err = client.Routes(ctx, &ledgerv1.RoutesRequest{})
			for _, status := range r.routes.GetRoutes() {
				if status.Saved+status.Decided+status.Undecided > 0 {
					dealsWith(status.Peer)
				}
			}
			return err
		})
		requests.Go(func() (err error) {
			if r.registry == nil {
				r.registry, err = client.Current(ctx)
			}
			if err == nil {
				r.Retiring, r.pace = retiringIn(r.registry), r.registry.Pace
			}
			return err
		})
		requests.Go(func() (err error) {
			r.held, err = client.Held(ctx, &ledgerv1.HeldRequest{Limit: heldLimit})
			return err
		})
	}
	err := requests.Wait()
	r.noteUnapplied(in.network.Ledger(r.Name))
	r.noteReports()
	r.noteEndorsers()
	r.noteApprovers()
	var silent, refusing []Down
	for i, answer := range answers {
		if answer.Cause == "" && outside[i].Cause != "" {
			r.Closed = append(r.Closed, outside[i])
		}
		r.relays = append(r.relays, answer.said.GetRelays()...)
		r.noteTroubles(answer)
		r.noteOutdatedGateway(answer)
		if answer.Silent {
			silent = append(silent, answer.Down)
		} else if answer.Cause != "" {
			refusing = append(refusing, answer.Down)
		}
	}
	r.Down = append(silent, refusing...)
	if r.Own {
		r.weigh(answers, in.admins[r.Name].KnownSeats(ctx))
	}
	if err != nil {
		r.Unreachable, r.Refused = explain(err)+ownWords(answers), refused(err)
	} else if !r.Own && len(r.Down) == len(answers) {
		r.Unreachable = answers[0].Cause
	}
}

func retiringIn(current *registry.Registry) (names []string) {
	for _, record := range current.Members {
		if record.Standing == member.Retiring {
			names = append(names, record.Name)
		}
	}
	return names
}

func (s *Snapshot) merge(readings []*reading) {
	routes := map[[2]string]*Route{}
	route := func(from, to string) *Route {
		if routes[[2]string{from, to}] == nil {
			routes[[2]string{from, to}] = &Route{From: from, To: to}
		}
		return routes[[2]string{from, to}]
	}
	for _, r := range readings {
		if !r.Read() {
			r.Validators, r.CoveredMS, r.recent = nil, 0, nil
			s.Ledgers = append(s.Ledgers, r.Ledger)
			continue
		}
		r.Height, r.Time, r.HeldPairs = r.routes.Height, timeOf(r.routes.TimeUnixMs), r.held.Total
		long := map[string]*tallyv1.LongRoute{}
		for _, route := range r.recent.GetLongRoutes() {
			long[route.Peer] = route
		}
		for _, status := range r.routes.Routes {
			source := sourceOf(r.Name, status, long[status.Peer])
			r.Saved, r.Unsettled = r.Saved+status.Saved, r.Unsettled+source.Unsettled()
			r.Undecided += status.Undecided
			route(r.Name, status.Peer).Source = source
			route(status.Peer, r.Name).Destination = &RouteDestination{
				Cursor: status.Cursor, Pending: status.Cursor, Decided: status.Decided, Undecided: status.Undecided,
				Window: windowOf(status.Inbound), Received: timeOf(status.ReceivedUnixMs), Frozen: whyShut(status),
				Deferred: status.Deferred, Overdue: status.Overdue, InDoubt: status.InDoubt,
			}
		}
		for _, cursor := range r.cursors {
			if end := route(cursor.Peer, r.Name).Destination; end != nil {
				end.Pending, end.Carrier = max(end.Pending, cursor.Pending), cursor.Carrier
			}
		}
		for _, status := range r.held.Pairs {
			s.Held = append(s.Held, *pairEndOf(status, r.Time))
		}
		s.Ledgers = append(s.Ledgers, r.Ledger)
	}
	for _, route := range routes {
		s.Routes = append(s.Routes, *route)
	}
	slices.SortFunc(s.Routes, compareRoutes)
	slices.SortStableFunc(s.Held, func(a, b PairEnd) int { return cmp.Compare(b.HeldMS, a.HeldMS) })
}
