package inspect

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/ops/hint"
)

// lookupBatch is how many services are asked about in one request.
const lookupBatch = 256

// State says whether a call has passed a step.
type State string

// The states of a step. Unknown is for a step on a ledger that was not read, or is gone.
const (
	Done    State = "done"
	Waiting State = "waiting"
	Unknown State = "unknown"
)

// Step is one stretch of a call's path.
type Step struct {
	// Name is "saved", "sealed", "delivered", "decided", "receipt" or "settled". A deal has "prepared",
	// "committed" and "aborted" for its legs, and a reason such as "refused" for one that did not prepare. It is
	// "vote" for one of which that is not known.
	Name   string `json:"name"`
	Ledger string `json:"ledger"`
	State  State  `json:"state"`
	// Time is that of the step's block, by its own ledger's clock. It is zero if that is not known from here.
	Time time.Time `json:"time,omitzero"`
}

// Trace is one call's path, and what it now waits for.
type Trace struct {
	// Service is the one that holds the key.
	Service string `json:"service"`
	Call    Call   `json:"call"`
	Steps   []Step `json:"steps,omitempty"`
	// WaitsFor and Next are empty once the call is settled or its key withdrawn.
	WaitsFor string `json:"waits_for,omitempty"`
	Next     string `json:"next,omitempty"`
}

// Trace finds the calls under a key. from is a service, a ledger, or empty for every own ledger. The
// error names the ledgers that could not be searched, and may come with traces from the others.
func (in *Inspector) Trace(ctx context.Context, from, key string) ([]Trace, error) {
	only, service, _ := strings.Cut(from, "/")
	if from != "" && in.admins[only] == nil {
		return nil, fmt.Errorf("there is %w here for ledger %s", ErrNoAdminKey, only)
	}
	found, failures := make([][]Trace, len(in.network.Ledgers)), make([]error, len(in.network.Ledgers))
	var running sync.WaitGroup
	for i, l := range in.network.Ledgers {
		if in.admins[l.Name] != nil && (from == "" || l.Name == only) {
			running.Go(func() {
				var err error
				found[i], err = in.lookup(ctx, l.Name, service, key)
				for at := 0; at < len(found[i]) && err == nil; at++ {
					if err = in.follow(ctx, &found[i][at]); err == nil && found[i][at].Steps != nil {
						in.addTimes(ctx, &found[i][at])
					}
				}
				if err != nil {
					failures[i] = fmt.Errorf("search ledger %s: %w", l.Name, err)
				}
			})
		}
	}
	running.Wait()
	return slices.Concat(found...), errors.Join(failures...)
}

// lookup asks one service of a ledger, or all of them.
func (in *Inspector) lookup(ctx context.Context, ledger, service, key string) (traces []Trace, err error) {
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
	defer cancel()
	current, err := in.admins[ledger].Current(ctx)
	if err != nil {
		return nil, err
	}
	if service != "" && current.Service(service) == nil {
		return nil, hint.Next(fmt.Errorf("ledger %s has no service %.80q", ledger, service),
			"`ferry admin show %s` lists its services", ledger)
	}
	var refs []*ledgerv1.CallRef
	for _, s := range current.Services {
		if service == "" || s.Name == service {
			refs = append(refs, &ledgerv1.CallRef{Service: s.Name, Key: key})
		}
	}
	for batch := range slices.Chunk(refs, lookupBatch) {
		response, err := in.admins[ledger].Lookup(ctx, &ledgerv1.LookupRequest{Calls: batch})
		if err != nil {
			return nil, err
		}
		for i, status := range response.Calls[:min(len(batch), len(response.Calls))] {
			// An old dated key is forgotten at every service that never had it, which says nothing.
			saysNothing := status.Stage == ferryv1.Stage_STAGE_FORGOTTEN && service == ""
			if status.Stage != ferryv1.Stage_STAGE_NOT_FOUND && !saysNothing {
				traces = append(traces, Trace{Service: ledger + "/" + batch[i].Service, Call: CallOf(status)})
			}
		}
	}
	return traces, nil
}

// follow adds the steps of a call that was saved.
func (in *Inspector) follow(ctx context.Context, t *Trace) error {
	if t.Call.Deal != nil {
		t.explainDeal(in.readLegs(ctx, &t.Call))
		in.blameWithheldLeg(ctx, t)
	}
	if t.Call.Index == 0 || t.Call.Deal != nil {
		return nil
	}
	source, destination := t.Call.Pair.Source(), t.Call.Pair.Destination()
	steps := stepsOf(&t.Call)
	if t.Call.Stage == "settled" {
		t.Steps = steps
		return nil
	}
	s := in.Snapshot(ctx, source, destination)
	pair, err := in.Pair(ctx, t.Call.Pair, s)
	if err != nil {
		return err
	}
	if pair.Source == nil {
		return fmt.Errorf("ledger %s stopped answering", source)
	}
	t.Steps = steps
	far := farUnknown
	if at := s.Route(source, destination).Destination; at != nil && pair.Destination != nil {
		if far = farEnded; t.Call.Pending || at.Deferred > 0 {
			far = in.farStageOf(ctx, t.Call.Pair, t.Call.Index).stage
		}
	}
	t.explain(pair, s, far)
	return nil
}

// stepsOf lists the steps of a settled call. A settlement's rollback does not say how far its call had come.
func stepsOf(call *Call) []Step {
	passage, receipt := Done, Done
	if call.Agreed {
		if receipt = Unknown; call.Verdict != "executed" {
			passage = Unknown
		}
	}
	step := func(name, ledger string, state State) Step { return Step{Name: name, Ledger: ledger, State: state} }
	source, destination := call.Pair.Source(), call.Pair.Destination()
	return []Step{
		step("saved", source, Done), step("sealed", source, passage), step("delivered", destination, passage),
		step("decided", destination, passage), step("receipt", source, receipt), step("settled", source, Done),
	}
}

// explain places an open call by the counters of its pair. far counts only once the destination's has passed the call.
func (t *Trace) explain(pair *PairStatus, s *Snapshot, far farStage) {
	source, destination := t.Call.Pair.Source(), t.Call.Pair.Destination()
	waitFrom := func(name string) {
		for i := slices.IndexFunc(t.Steps, func(s Step) bool { return s.Name == name }); i < len(t.Steps); i++ {
			t.Steps[i].State = Waiting
		}
	}
	index, there := t.Call.Index, s.Route(source, destination)
	switch {
	case t.Call.Pending && far == farEnded:
		waitFrom("receipt")
		t.waitOnRoute(s, destination, source, "its ending")
	case far == farPending && t.Call.Verdict == "":
		waitFrom("decided")
		t.waitForEnding()
	case t.Call.Pending:
		waitFrom("receipt")
		t.Steps[3].State = Unknown
		t.waitForEnding()
		t.blameUnread(s)
	case index <= pair.Source.Callback && t.Call.Stage == "decided":
		waitFrom("settled")
		t.WaitsFor, t.Next = "its handler", "if it does not move, run `ferry doctor`"
	case index <= pair.Source.Callback:
	case index <= pair.Source.Received:
		waitFrom("settled")
		t.waitOnPair(pair.Source, "room in a block of "+source+" to apply its outcome")
	case pair.Destination != nil && index <= pair.Destination.Received &&
		there.Destination != nil && there.Destination.Frozen != "":
		// The destination's call of that index may be of another history of the source.
		waitFrom("receipt")
		t.Steps[2].State, t.Steps[3].State = Unknown, Unknown
		t.blame(frozen(&there))
	case pair.Destination != nil && index <= pair.Destination.Inbound:
		if waitFrom("receipt"); far != farEnded {
			t.Steps[3].State = Unknown
		}
		t.waitOnRoute(s, destination, source, "its receipt")
	case pair.Destination != nil && index <= pair.Destination.Received:
		waitFrom("decided")
		t.waitOnPair(pair.Destination, "room in a block of "+destination+" to decide it")
	case index+pair.Source.Unsealed > pair.Source.Outbound:
		waitFrom("sealed")
		t.WaitsFor = fmt.Sprintf("its turn to be sealed: the route keeps to the pace of %s", destination)
		t.Next = fmt.Sprintf("watch the backlog with `ferry status %s %s`", source, destination)
		if pair.Source.withholds(index) {
			t.blameWithheld(s, t.Call.Pair)
		}
	case pair.Destination != nil:
		waitFrom("delivered")
		t.waitOnRoute(s, source, destination, "it")
	default:
		waitFrom("receipt")
		t.Steps[2].State, t.Steps[3].State = Unknown, Unknown
		t.WaitsFor = fmt.Sprintf("a receipt from %s, whose state cannot be read from here", destination)
		t.Next = fmt.Sprintf("ask the admin of %s to run `ferry status %s`", destination, t.Call.Pair.arguments())
		t.blameUnread(s)
	}
}

func (t *Trace) waitForEnding() {
	t.WaitsFor = fmt.Sprintf("word that %s has ended it, after deferring it", t.Call.Pair.To)
	switch {
	case time.Now().After(t.Call.Deadline):
		t.Next = "its deadline has passed, so run `ferry doctor`"
	case t.Call.CancelSent:
		t.Next = "its service may refuse the cancel, so wait for that or the call's deadline, or run `ferry doctor`"
	default:
		t.Next = "wait for that or the call's deadline, or ask for a rollback with `ferry cancel`"
	}
}

// blameUnread names what can be seen from the source to keep the destination from being heard, if anything can.
func (t *Trace) blameUnread(s *Snapshot) {
	source, destination := t.Call.Pair.Source(), t.Call.Pair.Destination()
	switch l, there, back := s.Ledger(destination), s.Route(source, destination), s.Route(destination, source); {
	case l != nil && l.Unreachable != "":
		t.blame(unreachable(l, 0))
	case back.Destination != nil && back.Destination.Frozen != "":
		t.blame(frozen(&back))
	case there.OtherRoot:
		t.blame(wrongRoot(&there))
	case back.OtherRoot:
		t.blame(wrongRoot(&back))
	}
}

func (t *Trace) blame(f Finding) {
	t.WaitsFor, t.Next = fmt.Sprintf("%s %s: %s", f.Kind, f.Subject, f.Problem), f.Next
}

func (t *Trace) waitOnPair(end *PairEnd, otherwise string) {
	switch {
	case end.Hold == HoldWorker && end.HeldMS < usualTargetMS:
		otherwise = "the vote of the worker of " + end.Pair.To
	case end.awaitsSoundDocument():
		otherwise = fmt.Sprintf("the document %.64s of index %d, which is on its way to %s", end.HoldDetail, end.Head(),
			end.Pair.Destination())
	case end.Hold != "":
		t.blame(hold(end))
		return
	}
	t.WaitsFor, t.Next = otherwise, "if it does not move, run `ferry doctor`"
}

func (t *Trace) waitOnRoute(s *Snapshot, from, to, what string) {
	switch r, back := s.Route(from, to), s.Route(to, from); {
	case r.Destination == nil:
		t.blame(unregistered(&r))
	case r.Destination.Frozen != "":
		t.blame(frozen(&r))
	case r.OtherRoot:
		t.blame(wrongRoot(&r))
	case back.OtherRoot: // The source then takes no encryption key from the destination.
		t.blame(wrongRoot(&back))
	case r.Lag() > 0:
		t.WaitsFor = fmt.Sprintf("a relay to carry %s from %s, which has sealed segment %d, to %s, which has %d", what,
			from, r.Source.Head, to, r.Destination.Pending)
		t.Next = "if it does not move, " + relayAdvice(&r)
	default:
		t.WaitsFor, t.Next = fmt.Sprintf("a final block of %s with the delivery that holds %s", to, what),
			"if it does not move, run `ferry doctor`"
	}
}
