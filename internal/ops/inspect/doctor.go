package inspect

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
)

const (
	// slack is added to every wait, so that a busy machine is not taken for a broken one.
	slack = 2 * time.Second
	// lookEvery is the pause between the snapshots of one Diagnose.
	lookEvery = 300 * time.Millisecond
)

// Doctor turns a series of snapshots into findings. It has no clock and does no I/O.
//
// Work that waits is normal, and ledgers' clocks need not agree. So a ledger or a route is blamed only
// when it has had work, and has been seen to make no progress, for longer than health allows.
type Doctor struct {
	ledgers map[string]*netfile.Ledger
	first   time.Time
	waits   map[waitKey]wait
}

type waitKey struct {
	kind     Kind
	from, to string
}

// wait is work whose measure of progress has stood at mark since then.
type wait struct {
	mark  uint64
	since time.Time
	// reported says that the wait is a finding however young it is, because it continues one that was.
	reported bool
}

// Diagnosis is what a Doctor makes of the snapshots so far.
type Diagnosis struct {
	Findings []Finding `json:"findings"`
	// Unlisted counts held pairs beyond the number that a ledger lists.
	Unlisted uint64 `json:"unlisted_held_pairs,omitempty"`
	// Conclusive says that all that waited in the first snapshot has since moved or become a finding.
	Conclusive bool `json:"conclusive"`
}

// NewDoctor returns a doctor that has seen nothing.
func NewDoctor(network *netfile.Network) *Doctor {
	d := &Doctor{ledgers: map[string]*netfile.Ledger{}}
	d.Follow(network)
	return d
}

// Follow takes the network of the snapshots to come. What the doctor has seen still counts.
func (d *Doctor) Follow(network *netfile.Network) {
	for i := range network.Ledgers {
		d.ledgers[network.Ledgers[i].Name] = &network.Ledgers[i]
	}
}

// Diagnose watches the network until it can tell what is wrong, or until ctx ends.
func (in *Inspector) Diagnose(ctx context.Context) (Diagnosis, *Snapshot, error) {
	for doctor := NewDoctor(in.network); ; {
		s := in.Snapshot(ctx)
		if err := ctx.Err(); err != nil {
			return Diagnosis{}, nil, err
		}
		if diagnosis := doctor.Observe(s); diagnosis.Conclusive {
			return diagnosis, s, nil
		}
		select {
		case <-ctx.Done():
		case <-time.After(lookEvery):
		}
	}
}

// visit is one call of Observe.
type visit struct {
	*Doctor
	Diagnosis
	snapshot *Snapshot
	waiting  map[waitKey]wait
	// broken holds the ledgers that have a finding, which explains whatever their routes show.
	broken map[string]bool
}

// Observe takes the next snapshot of the whole network.
func (d *Doctor) Observe(s *Snapshot) Diagnosis {
	if d.first.IsZero() {
		d.first = s.Taken
	}
	v := visit{d, Diagnosis{Findings: []Finding{}, Conclusive: true}, s, map[waitKey]wait{}, map[string]bool{}}
	for i := range s.Ledgers {
		v.ledger(&s.Ledgers[i])
		v.Unlisted += s.Ledgers[i].HeldPairs - min(s.Ledgers[i].HeldPairs, heldLimit)
	}
	for i := range s.Routes {
		v.route(&s.Routes[i])
	}
	for i := range s.Held {
		v.pair(&s.Held[i])
	}
	for i := range s.Relays {
		v.relay(&s.Relays[i])
	}
	d.waits = v.waiting
	slices.SortStableFunc(v.Findings, func(a, b Finding) int {
		return cmp.Compare(slices.Index(kindOrder, a.Kind), slices.Index(kindOrder, b.Kind))
	})
	return v.Diagnosis
}

// overdue notes that work waits with its progress at mark, and reports whether that has gone on too long.
func (v *visit) overdue(key waitKey, mark uint64, patience time.Duration) (time.Duration, bool) {
	w, ok := v.waits[key]
	if !ok || w.mark != mark {
		w = wait{mark: mark, since: v.snapshot.Taken}
	}
	v.waiting[key] = w
	waited := v.snapshot.Taken.Sub(w.since)
	if waited < patience && w.since.Equal(v.first) {
		v.Conclusive = false
	}
	return waited.Round(100 * time.Millisecond), waited >= patience
}

func (v *visit) add(f Finding) { v.Findings = append(v.Findings, f) }

func (v *visit) ledger(l *Ledger) {
	var open uint64
	due := v.ledgers[l.Name].MakesEmptyBlocks()
	for i := range v.snapshot.Routes {
		if r := &v.snapshot.Routes[i]; r.To == l.Name {
			if r.Source != nil {
				open += r.Source.Unanswered()
			}
			due = due || r.Destination != nil && r.Destination.Pending > r.Destination.Cursor
		}
	}
	if l.Unreachable != "" {
		v.broken[l.Name] = true
		v.add(unreachable(l, open))
	}
	for _, down := range l.Down {
		// An unreachable ledger's finding says all there is to say of its only node, and of its gateways.
		if l.Own && (l.Unreachable == "" || !netfile.TraitsOf(l.Engine).Simulated && down.Role == netfile.RoleLedger) {
			v.add(Finding{
				Kind: ProcessDown, Subject: down.Name, From: l.Name,
				Problem: fmt.Sprintf("it does not serve at %s: %q", down.Address, down.Cause),
				Next:    fmt.Sprintf("read its log; if it is down, start it with `ferry %s %s`", down.Role, down.Name),
			})
		}
	}
	v.validators(l)
	if l.StuckHandler != "" {
		v.broken[l.Name] = true
		v.add(stuck(l, len(v.ledgers[l.Name].Nodes)))
		return
	}
	if !l.Read() || !due {
		return
	}
	if waited, late := v.overdue(waitKey{HaltedLedger, l.Name, ""}, l.Height, leg(v.ledgers[l.Name])+slack); late {
		v.broken[l.Name] = true
		v.add(Finding{
			Kind: HaltedLedger, Subject: l.Name, From: l.Name,
			Problem: fmt.Sprintf("it answers, but has stayed at height %d for %v", l.Height, waited),
			Next: "read its log and check its disk; on CometBFT, more than two thirds of the validators must run " +
				"and reach each other",
		})
	}
}

func (v *visit) route(r *Route) {
	if r.Source != nil && r.Source.Suspended {
		v.add(suspended(r))
	}
	if r.Destination != nil && r.Destination.Frozen != "" {
		v.add(frozen(r))
		return
	}
	destination := v.snapshot.Ledger(r.To)
	if r.Source == nil || destination == nil || v.broken[r.From] || v.broken[r.To] {
		return
	}
	if w := r.Source.Window; w.Calls > 0 && (w.Calls >= w.MaxCalls/2 || w.Bytes >= w.MaxBytes/2) {
		v.add(routeFinding(FullRoute, r,
			fmt.Sprintf("%d of %d calls and %d of %d bytes are unsettled, and a service is refused at half", w.Calls,
				w.MaxCalls, w.Bytes, w.MaxBytes),
			"it clears as receipts arrive; look for a stalled pair or a neglected route between the two ledgers"))
	}
	switch {
	case r.Destination == nil && destination.Read():
		v.add(unregistered(r))
	case r.Lag() > 0:
		if waited, late := v.overdue(waitKey{NeglectedRoute, r.From, r.To}, r.Destination.Pending,
			leg(v.ledgers[r.To])+slack); late {
			v.add(routeFinding(NeglectedRoute, r,
				fmt.Sprintf("%s has sealed segment %d, but %s has stayed at %d for %v", r.From, r.Source.Head, r.To,
					r.Destination.Pending, waited), relayAdvice(r)))
		}
	case r.Destination == nil && r.Source.Unanswered() > 0:
		v.unanswered(r)
	}
}

// unanswered judges a route to another member's ledger, of which only receipts can be seen.
func (v *visit) unanswered(r *Route) {
	if back := v.snapshot.Route(r.To, r.From).Destination; back != nil && back.Frozen != "" {
		return
	}
	patience := 2*leg(v.ledgers[r.From]) + leg(v.ledgers[r.To]) + slack
	key := waitKey{UnansweredRoute, r.From, r.To}
	before, waitedBefore := v.waits[key]
	waited, late := v.overdue(key, r.Source.Saved-r.Source.Unanswered(), patience)
	// A stall at the far end gives a receipt each time that a call is rolled back, so one late receipt is no recovery.
	w := v.waiting[key]
	if waitedBefore && w.mark != before.mark && v.snapshot.Taken.Sub(before.since) >= patience {
		w.reported = true
		v.waiting[key] = w
	}
	if !late && !w.reported {
		return
	}
	problem := fmt.Sprintf("no receipt has come for %v; calls that wait for one: %d", waited, r.Source.Unanswered())
	if !late {
		problem = "the last receipt was late, and " + problem
	}
	next := fmt.Sprintf("ask the admin of %s to run `ferry doctor`, which shows a stall or a freeze at that end", r.To)
	if r.Source.Acked < r.Source.Head {
		next += "; and " + relayAdvice(r)
	}
	v.add(routeFinding(UnansweredRoute, r, problem, next))
}

func (v *visit) pair(e *PairEnd) {
	if e.Hold == HoldHandler {
		v.add(hold(e))
		return
	}
	// A worker sees a call once it is final, and its vote needs a block of its own.
	patience := 2*leg(v.ledgers[e.Pair.Destination()]) + slack
	key, mark := waitKey{StalledPair, e.Pair.String(), ""}, e.Head()
	// When the head of a stalled pair is rolled back and the next call is held in turn, the stall goes on.
	// A worker that is merely refusing calls looks the same, so its pair must have been stalled already.
	if w, ok := v.waits[key]; ok && e.Inbound > 0 && e.Rollback == e.Inbound && (e.Hold == HoldNotReady || w.reported) {
		mark = w.mark
	}
	// A young hold is watched, so that a look just after a stall began does not report health.
	conclusive := v.Conclusive
	_, late := v.overdue(key, mark, patience)
	if w := v.waiting[key]; late || w.reported || e.HeldFor() >= patience {
		w.reported = true
		v.waiting[key], v.Conclusive = w, conclusive
		v.add(hold(e))
	}
}
