package submit

import (
	"context"
	"slices"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

// Lines are for calls that the ledger would save. One that it would refuse or knows already needs no room at its peer,
// so the gateway reads the ledger about those that stand in line, and lets such a one go for the ledger to answer.

const (
	// AskAfter is how long a call stands before the ledger is read for it, which spares a passing burst those reads.
	AskAfter = time.Second
	// closedFor is how long the word stands that a peer is closed.
	closedFor = 3 * AskAfter
)

// Standing is a call in line.
type Standing struct {
	Service, Key string
	waiter       *waiter
}

// AwaitLines returns true once some call is in line, unless ctx ends.
func (s *Submitter) AwaitLines(ctx context.Context) bool {
	for ctx.Err() == nil {
		s.mu.Lock()
		waiting := len(s.admission.lines.due)
		s.mu.Unlock()
		if waiting > 0 {
			return true
		}
		select {
		case <-s.lined:
		case <-ctx.Done():
		}
	}
	return false
}

// Unasked returns the first calls that have stood for AskAfter, until Asked is told of them.
func (s *Submitter) Unasked(most int) []Standing {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.admission.lines.firstUnasked(most, time.Now())
}

func (ls *lines) firstUnasked(most int, now time.Time) (calls []Standing) {
	ls.unasked.first()
	for _, w := range ls.unasked {
		if len(calls) == most || now.Sub(w.since) < AskAfter {
			break
		} else if !w.gone {
			calls = append(calls, Standing{w.op.Service, w.op.Key, w})
		}
	}
	return calls
}

// Asked takes what Unasked gave, and lets go those for which the ledger has an answer that saves nothing.
func (s *Submitter) Asked(calls []Standing, answerable []bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, wasEmpty := time.Now(), len(s.queue.holding.ops) == 0
	s.admission.asked(calls, answerable, now, s.queuing(now))
	s.noteHeld(wasEmpty, now)
}

func (a *admission) asked(calls []Standing, answerable []bool, now time.Time, let letting) {
	for i, call := range calls {
		if at := slices.Index(a.lines.unasked, call.waiter); at >= 0 {
			clear(a.lines.unasked[:at+1])
			a.lines.unasked = a.lines.unasked[at+1:]
		}
		if answerable[i] && !call.waiter.gone {
			a.send(call.waiter, now, let)
		}
	}
}

// SetClosed names the peers to which the ledger now saves no call. For a while theirs wait in no line.
func (s *Submitter) SetClosed(peers []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range peers {
		if p := s.admission.peers[name]; p != nil {
			p.closedUntil = time.Now().Add(closedFor)
			wake.Raise(s.prompted)
		}
	}
}
