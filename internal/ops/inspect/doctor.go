package inspect

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/registry"
)

const (
	// slack is added to every wait, so that a busy machine is not taken for a broken one.
	slack = 2 * time.Second
	// lookEvery is the pause between the snapshots of one Diagnose.
	lookEvery = 300 * time.Millisecond
	// searchPatience is how long nodes get to search a route's calls for long ones that are past their deadline.
	searchPatience = 20 * time.Second
)

// Doctor turns a series of snapshots into findings. It has no clock and does no I/O. The zero value has seen nothing.
//
// Work that waits is normal, and ledgers' clocks need not agree. So a ledger or a route is blamed only
// when it has had work, and has been seen to make no progress, for longer than health allows.
type Doctor struct {
	first time.Time
	waits map[waitKey]*wait
}

type waitKey struct {
	kind    Kind
	subject string
}

// wait is work whose measure of progress has not changed since some snapshot.
type wait struct {
	progress uint64
	since    time.Time
	// waited is rounded for a sentence, and late says that it is longer than health allows.
	waited time.Duration
	late   bool
	// reported says that the wait is a finding however young it is, because it continues one that was.
	reported bool
	// head and round are those of a pair at the last look.
	head, round uint64
	// ends are those of the calls from its source to its service, at that look.
	ends ends
	// open is a source's pair as it was when the wait began.
	open Unanswered
}

// ends counts calls of the last minute that were executed, and that were rolled back for waiting.
type ends struct{ executed, timedOut uint64 }

func (v *visit) endsOf(pair Pair) ends {
	if at := v.snapshot.Route(pair.Source(), pair.Destination()).Destination; at != nil && at.Recent != nil {
		for _, flow := range at.Recent.Flows {
			if m := flow.Minute; pair.Destination()+"/"+flow.Callee == pair.To {
				return ends{m.Calls - m.RolledBack, m.Reasons["expired"] + m.Reasons["stalled"]}
			}
		}
	}
	return ends{}
}

// Diagnosis is what a Doctor makes of the snapshots so far.
type Diagnosis struct {
	Findings []Finding `json:"findings"`
	// Unlisted counts held pairs beyond the number that a ledger lists.
	Unlisted uint64 `json:"unlisted_held_pairs,omitempty"`
	// Conclusive says that all that waited in the first snapshot has since moved or become a finding.
	Conclusive bool `json:"conclusive"`
	// Stopped gives the problem of each ledger that serves no route, which explains whatever those show.
	Stopped map[string]Kind `json:"-"`
}

// Diagnose watches the network until it can tell what is wrong, or until ctx ends.
func (in *Inspector) Diagnose(ctx context.Context) (Diagnosis, *Snapshot, error) {
	var doctor Doctor
	for registries := map[string]*registry.Registry{}; ; {
		s := in.snapshot(ctx, registries, nil)
		if err := ctx.Err(); err != nil {
			return Diagnosis{}, nil, err
		}
		diagnosis := doctor.Observe(in.network, s)
		if diagnosis.Conclusive {
			return diagnosis, s, nil
		}
		wake.Sleep(ctx, lookEvery)
	}
}

// visit is one call of Observe.
type visit struct {
	*Doctor
	Diagnosis
	network  *netfile.Network
	snapshot *Snapshot
	waiting  map[waitKey]*wait
}

// Observe takes the next snapshot of the whole network, which may have changed since the last.
func (d *Doctor) Observe(network *netfile.Network, s *Snapshot) Diagnosis {
	if d.first.IsZero() {
		d.first = s.Taken
	}
	healthy := Diagnosis{Findings: []Finding{}, Conclusive: true, Stopped: map[string]Kind{}}
	v := visit{d, healthy, network, s, map[waitKey]*wait{}}
	incoming := map[string][]*Route{}
	for i, r := range s.Routes {
		incoming[r.To] = append(incoming[r.To], &s.Routes[i])
	}
	for i := range s.Ledgers {
		v.ledger(&s.Ledgers[i], incoming[s.Ledgers[i].Name])
		v.Unlisted += s.Ledgers[i].HeldPairs - min(s.Ledgers[i].HeldPairs, heldLimit)
	}
	for i := range s.Routes {
		v.route(&s.Routes[i])
	}
	for i := range s.fromDeparted {
		v.pending(&s.fromDeparted[i])
	}
	for i := range s.Held {
		v.pair(&s.Held[i])
	}
	for i := range s.Relays {
		v.relay(&s.Relays[i])
	}
	v.outcomes()
	v.spareWorkers()
	for i := range s.Routes {
		v.unchecked(&s.Routes[i])
	}
	d.waits = v.waiting
	slices.SortStableFunc(v.Findings, func(a, b Finding) int { return cmp.Compare(v.rank(a), v.rank(b)) })
	return v.Diagnosis
}

// rank goes by kindOrder, but a ledger that has stopped with all its nodes up is likely waiting for its archive.
func (v *visit) rank(f Finding) int {
	if f.Kind == FewCopies && v.Stopped[f.From] == HaltedLedger && !slices.ContainsFunc(v.Findings,
		func(other Finding) bool { return other.Kind == ProcessDown && other.From == f.From }) {
		return -1
	}
	return slices.Index(kindOrder, f.Kind)
}

// watch notes that work waits, and how far it has come.
func (v *visit) watch(key waitKey, progress uint64, patience time.Duration) *wait {
	w := v.waits[key]
	if w == nil || w.progress != progress {
		w = &wait{progress: progress, since: v.snapshot.Taken}
	}
	v.waiting[key] = w
	waited := v.snapshot.Taken.Sub(w.since)
	w.waited, w.late = waited.Round(100*time.Millisecond), waited >= patience
	if !w.late && w.since.Equal(v.first) {
		v.Conclusive = false
	}
	return w
}

func (v *visit) add(f Finding) { v.Findings = append(v.Findings, f) }

func (v *visit) stop(f Finding) {
	v.Stopped[f.From] = f.Kind
	v.add(f)
}

// leg is the longest that a healthy ledger takes to put a transaction in a final block, with a margin.
func (v *visit) leg(ledger string) time.Duration {
	l := v.network.Ledger(ledger)
	if !l.Traits().Simulated {
		// A proposer that fails at its slot is waited for, and a node that has just started sits out two blocks.
		return 4*v.snapshot.Ledger(ledger).interval(l) + 3*time.Second
	}
	return 2*(l.Interval()+l.Jitter()) + l.Finality()
}

func (v *visit) ledger(l *Ledger, incoming []*Route) {
	listed := v.network.Ledger(l.Name)
	var open uint64
	blockDue := listed.MakesEmptyBlocks() || l.BlockOverdue
	for _, r := range incoming {
		if r.Source != nil {
			open += r.Source.Open()
		}
		if r.Destination != nil && r.Destination.Pending > r.Destination.Cursor {
			blockDue = true
		}
	}
	if l.Unreachable != "" {
		v.stop(unreachable(l, open))
	}
	v.blocks(l, blockDue)
	for _, down := range l.Down {
		// An unreachable ledger's finding says all there is to say of its only node, and of its gateways.
		oneOfMany := down.Role == netfile.RoleLedger && !listed.Traits().Simulated
		if l.Own && (l.Unreachable == "" || oneOfMany) {
			v.add(processDown(l, down))
		}
	}
	for _, closed := range l.Closed {
		v.add(closedAddress(l, closed))
	}
	for _, name := range l.Retiring {
		v.add(retiring(l, name))
	}
	v.ahead(l)
	v.validators(l)
	v.Findings = append(v.Findings, l.Troubles...)
}

// blocks finds a ledger that has work and makes no block. It counts as stopped only if a block is surely due: a handler
// whose service rests stops no ledger, and one node's word must not hide what is wrong with the routes.
func (v *visit) blocks(l *Ledger, surelyDue bool) {
	if l.StuckHandler != "" {
		v.add(stuck(l, len(v.network.Ledger(l.Name).Nodes)))
	}
	if l.surelyStuck && (l.BlockOverdue || !l.Read()) {
		v.Stopped[l.Name] = StuckHandler
		return
	}
	if !l.Read() || !surelyDue && len(l.OverdueNodes) == 0 {
		return
	}
	switch w := v.watch(waitKey{HaltedLedger, l.Name}, l.Height, v.leg(l.Name)+slack); {
	case !w.late:
	case !surelyDue:
		v.add(halted(l, w.waited))
	case l.surelyStuck:
		v.Stopped[l.Name] = StuckHandler
	default:
		v.stop(halted(l, w.waited))
	}
}

func processDown(l *Ledger, down Down) Finding {
	f := Finding{
		Kind: ProcessDown, Subject: down.Name, From: l.Name,
		Problem: fmt.Sprintf("it does not serve at %s: %q", down.Address, down.Cause),
		Next:    fmt.Sprintf("read its log; if it is down, start it with `ferry %s %s`", down.Role, down.Name),
	}
	if down.Runs {
		f.Kind, f.Next = NotServing, "it is running, so read its log for what it waits for"
	}
	if down.Hangs {
		f.Problem += "; it hangs, or its machine is off or cut off"
		f.Next += "; if it hangs, end it first"
	}
	return f
}

// pending finds the calls that are stuck at a route's destination, whatever has become of their source.
func (v *visit) pending(r *Route) {
	if r.Destination != nil && r.Destination.Overdue > 0 {
		v.add(routeFinding(OverdueCalls, r,
			fmt.Sprintf("still pending because Abandon, Commit or Abort failed: %d calls", r.Destination.Overdue),
			"find them with `ferry pending`, and have their contract complete them; mend or waive the handler"))
	}
	if r.Destination != nil && r.Destination.InDoubt > 0 {
		// Both ends of a route count a leg.
		f := inDoubt(r)
		if !slices.ContainsFunc(v.Findings, f.isLike) {
			v.add(f)
		}
	}
}

// unchecked waits for a whole search that is no older than the doctor's watch. Each snapshot takes it further.
func (v *visit) unchecked(r *Route) {
	watched := v.snapshot.Taken.Sub(v.first) + slack
	if r.Source == nil || r.Source.Deferred == 0 || r.Source.unreadMS <= watched.Milliseconds() {
		return
	}
	if v.watch(waitKey{UncheckedCalls, r.String()}, 0, searchPatience).late {
		v.add(routeFinding(UncheckedCalls, r,
			fmt.Sprintf("its pending long calls (%d) lie among too many others for their deadlines to be checked in %v",
				r.Source.Deferred, searchPatience),
			fmt.Sprintf("have the admin of %s list them with `ferry pending`; give long calls their own lane", r.To)))
	}
}

func (v *visit) route(r *Route) {
	v.pending(r)
	if r.Source != nil && r.Source.Suspended {
		v.add(suspended(r))
	}
	v.withheld(r)
	if r.Destination != nil && r.Destination.Frozen != "" {
		v.add(frozen(r))
		return
	}
	destination := v.snapshot.Ledger(r.To)
	endStopped := v.Stopped[r.From] != "" || v.Stopped[r.To] != ""
	if r.Source == nil || destination == nil || endStopped {
		return
	}
	if w := r.Source.Window; w.Calls > 0 && (w.Calls >= w.MaxCalls/2 || w.Bytes >= w.MaxBytes/2) {
		v.add(routeFinding(FullRoute, r,
			fmt.Sprintf("%d of %d calls and %d of %d bytes are unsettled, and a service is refused at half", w.Calls,
				w.MaxCalls, w.Bytes, w.MaxBytes),
			"it clears as receipts arrive; look for a stalled pair or a neglected route between the two ledgers"))
	}
	switch {
	case v.takesNothing(r.To, r.From):
	case r.Destination == nil && destination.Read():
		v.add(unregistered(r))
	case r.Lag() > 0:
		w := v.watch(waitKey{NeglectedRoute, r.String()}, r.Destination.Pending, v.leg(r.To)+slack)
		if w.late && !v.blameRoot(r) {
			v.add(routeFinding(NeglectedRoute, r,
				fmt.Sprintf("%s has sealed segment %d, but %s has stayed at %d for %v", r.From, r.Source.Head, r.To,
					r.Destination.Pending, w.waited), relayAdvice(r)+v.trustAdvice(r.From, r.To)))
		}
	case r.Destination == nil && r.Source.awaitsAnswer() && !v.takesNothing(r.From, r.To):
		v.unanswered(r)
	}
}

// takesNothing reports whether a ledger refuses all deliveries from a peer, for a reason that has its own finding.
func (v *visit) takesNothing(ledger, peer string) bool {
	end := v.snapshot.Route(peer, ledger).Destination
	return end != nil && end.Frozen != "" || slices.ContainsFunc(v.snapshot.Ledger(ledger).Troubles,
		func(f Finding) bool { return f.Kind == ExpiredRoot && f.From == peer && !f.hearsay })
}

// roundTrip is the longest that a call waits for its receipt in health.
func (v *visit) roundTrip(r *Route) time.Duration { return 2*v.leg(r.From) + v.leg(r.To) + slack }

// patience is how long another member's receipt may take, given what the services that count have lately needed.
func (v *visit) patience(r *Route, counts func(Flow) bool) time.Duration {
	patience := max(v.roundTrip(r), r.Recent().allowance())
	for _, flow := range r.Recent().Flows {
		usualMS := 2 * flow.Minute.LongestMS
		if !flow.isSlow() {
			usualMS = min(usualMS, r.Recent().TargetMS)
		}
		if counts(flow) && 2*flow.Minute.RolledBack < flow.Minute.Calls {
			patience = max(patience, seconds(usualMS))
		}
	}
	return patience
}

// unanswered judges a route to another member's ledger, of which only receipts can be seen.
func (v *visit) unanswered(r *Route) {
	patience := v.patience(r, func(Flow) bool { return r.Source.Unanswered() > 0 })
	key := waitKey{UnansweredRoute, r.String()}
	progress := r.Source.Saved - r.Source.Unanswered()
	if back := v.snapshot.Route(r.To, r.From).Destination; r.Source.Unanswered() == 0 && back != nil {
		progress = back.Cursor
	}
	// Past the target there is a finding of slow calls, so a diagnosis need not wait for this one.
	before := v.waits[key]
	w := v.watch(key, progress, min(patience, max(v.roundTrip(r), seconds(r.Recent().TargetMS))))
	w.late = w.late && v.snapshot.Taken.Sub(w.since) >= patience
	// A stall at the far end gives a receipt each time that a call is rolled back, so one late receipt is no recovery.
	if before != nil && before != w && v.snapshot.Taken.Sub(before.since) >= patience {
		w.reported = true
	}
	if !w.late && !w.reported || v.blameRoot(r) {
		return
	}
	problem := fmt.Sprintf("no receipt has come for %v; calls that wait for one: %d", w.waited, r.Source.Unanswered())
	if r.Source.Unanswered() == 0 {
		problem = fmt.Sprintf("nothing has come for %v, though %s", w.waited, r.Source.otherDebt())
	}
	if !w.late {
		problem = "the last answer was late, and " + problem
	}
	next := fmt.Sprintf("ask the admin of %s to run `ferry doctor`, which shows a slow worker, a stall or a freeze at "+
		"that end", r.To)
	if r.Source.Acked < r.Source.Head {
		next += "; if it does not, " + relayAdvice(r)
	}
	next += v.trustAdvice(r.From, r.To) + v.trustAdvice(r.To, r.From)
	v.add(routeFinding(UnansweredRoute, r, problem, next))
}

// otherDebt says what the destination owes though every call has its receipt.
func (s *RouteSource) otherDebt() string {
	switch {
	case len(s.PastDeadline) > 0:
		call := s.PastDeadline[0]
		return fmt.Sprintf("index %d of %s is pending %v after its deadline", call.Index, call.Pair,
			seconds(call.WaitedMS))
	case s.UnackedEnding:
		return "the end of a long call, or a word about a deal, waits for its ack"
	}
	return "a pending call has been cancelled; if its service has refused that, the call waits for its deadline"
}

func (v *visit) pair(e *PairEnd) {
	if e.Hold == HoldHandler {
		v.add(hold(e))
		return
	}
	if e.awaitsSoundDocument() {
		return
	}
	// A worker sees a call once it is final, and its vote needs a block of its own.
	patience := 2*v.leg(e.Pair.Destination()) + slack
	if r := v.snapshot.Route(e.Pair.Source(), e.Pair.Destination()); e.Hold == HoldWorker {
		patience = max(patience, r.Recent().allowance())
	}
	key, progress := waitKey{StalledPair, e.Pair.String()}, e.Head()
	ended := v.endsOf(e.Pair)
	if before := v.waits[key]; before != nil && before.goesOnAt(e, ended) {
		progress = before.progress
	}
	// A young hold is watched, so that a look just after a stall began does not report health.
	conclusive := v.Conclusive
	w := v.watch(key, progress, patience)
	w.head, w.round, w.ends = e.Head(), e.Round, ended
	if w.late || w.reported || e.HeldFor() >= patience {
		w.reported, v.Conclusive = true, conclusive
		if e.Head() == w.progress {
			e.HeldMS = max(e.HeldMS, w.waited.Milliseconds()) // A ledger that makes no block has no later time.
		}
		f := hold(e)
		if e.Head() > w.progress {
			f.waitedMS = 0
			// The head has only just become that, however long it has waited behind the others.
			if e.Hold == HoldWorker {
				f.Problem = fmt.Sprintf("index %d waits for a worker's vote", e.Head())
			}
			f.Problem += fmt.Sprintf("; for %v, one call after another has waited and been rolled back", w.waited)
		}
		v.add(f)
	}
}

// goesOnAt reports whether a pair is in the stall that it was in at the last look: its head is the same, or was rolled
// back and the next call is held in turn. A worker that refuses calls is at work, and ends no round by that (W3).
// A cancel does end one, so a worker's pair may often stand just after a rollback while its other calls execute.
func (w *wait) goesOnAt(e *PairEnd, now ends) bool {
	if e.Hold == HoldWorker && now.executed > w.ends.executed && now.timedOut == 0 {
		return e.Head() == w.head
	}
	unanswered := e.Hold == HoldNotReady || e.Round > w.round
	return e.Head() == w.head || e.Rollback == e.Inbound && (unanswered || w.reported)
}
