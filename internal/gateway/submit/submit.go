// Package submit takes a gateway's operations from their admission to the finalized block that answers them.
// docs/internals/admission.md describes it. Its invariants:
//
//   - "Saved" and "refused" come from a finalized block, or the refusal comes before anything is
//     submitted. Every other end is "unknown".
//   - A batch is signed once, with the next sequence of a random session, and only those bytes are ever
//     resubmitted. So it runs at most once, and after all that the gateway signed before it.
//   - What it holds is bounded in calls and bytes, and no service may hold more than is still free.
//   - Tokens and services take turns for the ledger's room. One pair's calls stay in order.
package submit

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/transport/pace"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// Mempool is what a Submitter needs of a ledger.
type Mempool interface {
	SubmitWithin(context.Context, time.Duration, *ledgerv1.SubmitRequest) (*ledgerv1.SubmitResponse, error)
	Move()
	Shun()
}

// Config describes a Submitter.
type Config struct {
	Ledger  Mempool
	Target  txn.Target
	Key     ed25519.PrivateKey
	Limits  Limits
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// A Submitter admits operations, queues them, and submits them in its session. It is safe for concurrent use.
type Submitter struct {
	cfg     Config
	metrics *metrics
	// alarm fires when Run has work. Add moves it rather than wake Run.
	alarm *time.Timer
	// prompted is raised when the ledger's node has changed, and taken has a value when batches await Confirm.
	prompted wake.Signal
	taken    chan handover
	// lined is raised when a call joins a line.
	lined wake.Signal
	// Only Run uses these. roundTrip is the longest of the recent submissions'.
	spare     []txn.Op
	roundTrip time.Duration

	mu        sync.Mutex
	admission admission
	queue     queue
	session   session
	// blockTimeMs is that of the latest block.
	blockTimeMs int64
	// batchOps and batchBytes are what one transaction may hold.
	batchOps, batchBytes int
	// strained is when a block of some size last took much of the ledger's time.
	strained time.Time
	// polling is when Run wants to be woken in any case, or zero.
	polling time.Time
}

// New returns a Submitter that admits nothing until Fit.
func New(cfg Config) *Submitter {
	s := &Submitter{
		cfg: cfg, alarm: time.NewTimer(0), prompted: wake.NewSignal(), taken: make(chan handover, 1),
		admission: newAdmission(cfg.Limits), queue: queue{limits: cfg.Limits}, lined: wake.NewSignal(),
	}
	s.metrics = newMetrics(s)
	s.newSession()
	return s
}

// Fit takes the ledger's bounds on a transaction.
func (s *Submitter) Fit(ops, bytes uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batchOps = int(min(ops, MaxBatchOps))
	s.batchBytes = int(min(bytes, maxBatchBytes)) - txn.BatchOverhead - txn.TokenRunBytes
}

// MaxOpBytes is the MaxSize of the largest operation that a transaction holds.
func (s *Submitter) MaxOpBytes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.batchBytes
}

// SetOutage has all operations refused with a failure, until that is set to nil.
func (s *Submitter) SetOutage(failure *ferryv1.Failure) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.admission.outage = failure
}

// Plan is what to tell apps. It is empty while there is a backlog, since a held call would find its block taken.
func (s *Submitter) Plan() *ferryv1.Plan {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queue.isBacklogged() {
		return &ferryv1.Plan{}
	}
	return s.queue.plan.Tell(time.Now())
}

// AppHold is how long an app could hold a call now, at no risk to its block.
func (s *Submitter) AppHold(now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	hold, _ := s.queue.plan.Hold(now, pace.AppGuard)
	return hold
}

// Entry is an operation to admit, unless Failure already refuses it.
type Entry struct {
	Op      txn.Op
	Failure *ferryv1.Failure
	// Tied says that the answers of calls to other callees wait for this one's, so it waits for no line that stands.
	Tied bool
}

// Callees yields those of an entry that is not refused.
func (e *Entry) Callees(yield func(contract.Address) bool) {
	if e.Failure == nil {
		e.Op.Callees(yield)
	}
}

// Add admits the entries in order, numbered from first. Each gets one reply in box, now or later.
// It copies the payloads of the calls that it admits.
func (s *Submitter) Add(box *Mailbox, first uint64, entries []Entry) (refused int) {
	for i := range entries {
		entries[i].Check(uint32(entries[i].Op.Lane)) // It may have been changed since its caller checked it.
	}
	var refusals []Reply
	s.mu.Lock()
	a, q, now := &s.admission, &s.queue, time.Now()
	wasEmpty, hadLines := len(q.holding.ops) == 0, len(a.lines.ring) > 0
	q.holding.tickets = slices.Grow(q.holding.tickets, len(entries))
	for i := range entries {
		var t ticket
		op, failure, position, waits := &entries[i].Op, entries[i].Failure, first+uint64(i), false
		if failure == nil {
			if t = a.ticketFor(op, box, position); a.outage == nil && a.resends.join(op, &t, now) {
				continue
			}
			t.tied = entries[i].Tied
			waits, failure = a.admit(op, &t, s.batchBytes, now)
		}
		if failure != nil {
			refusals = append(refusals, Reply{Position: position, Failure: failure})
		} else if !waits {
			q.add(op, t, now)
		} else {
			wake.Raise(s.lined)
		}
	}
	if !hadLines && len(a.lines.ring) > 0 {
		s.Prompt()
	}
	s.noteHeld(wasEmpty, now)
	s.mu.Unlock()
	if len(refusals) > 0 {
		s.metrics.refusedByGateway.Add(float64(len(refusals)))
		box.putRefusals(refusals, now)
	}
	return len(refusals)
}

// noteHeld follows additions to the queue.
func (s *Submitter) noteHeld(wasEmpty bool, now time.Time) {
	q := &s.queue
	full := len(q.holding.ops) >= s.batchOps || q.bytes >= s.batchBytes
	if full {
		q.due = now
	}
	if full || wasEmpty {
		s.setAlarm()
	}
}

func (s *Submitter) queuing(now time.Time) letting {
	return func(op *txn.Op, t ticket) { s.queue.add(op, t, now) }
}

// turnLines queues the calls that have got room at their peers, and refuses those that will get none in time.
func (s *Submitter) turnLines(now time.Time) {
	if len(s.admission.lines.ring) == 0 {
		return
	}
	wasEmpty := len(s.queue.holding.ops) == 0
	refuse := func(t *ticket, failure *ferryv1.Failure) { s.fail([]ticket{*t}, failure, s.metrics.refusedByGateway) }
	s.admission.turn(now, s.queuing(now), refuse)
	s.admission.shedLines(now, refuse)
	s.noteHeld(wasEmpty, now)
}

func (s *Submitter) setAlarm() {
	switch q := &s.queue; {
	case len(q.holding.ops) > 0 && (s.polling.IsZero() || q.due.Before(s.polling)):
		s.alarm.Reset(time.Until(q.due))
	case !s.polling.IsZero():
		s.alarm.Reset(time.Until(s.polling))
	default:
		s.alarm.Stop()
	}
}

// Prompt makes Run find out at once which batches the ledger lacks.
func (s *Submitter) Prompt() { wake.Raise(s.prompted) }

// Run submits until ctx ends.
func (s *Submitter) Run(ctx context.Context) {
	for probe := firstProbe; ; probe = min(2*probe, lastProbe) {
		select {
		case <-ctx.Done():
			return
		case <-s.alarm.C:
		case <-s.prompted:
		}
		if signed := s.sign(); signed > 0 {
			probe = firstProbe
		}
		s.flush(ctx)
		s.mu.Lock()
		switch {
		case s.queue.isBacklogged():
			s.polling = time.Now().Add(max(s.cfg.Limits.Interval/pollsPerBlock, linger))
		case len(s.admission.lines.ring) > 0:
			s.polling = time.Now().Add(firstProbe)
		case len(s.session.open) > 0:
			s.polling = time.Now().Add(probe)
		default:
			s.polling = time.Time{}
		}
		s.setAlarm()
		s.mu.Unlock()
	}
}

// Settle answers the operations of this session's batches in a finalized block, whose results are given apart.
func (s *Submitter) Settle(block *ledgerv1.Block, results []byte) error {
	var touched []*Mailbox
	defer func() {
		for _, box := range touched {
			box.Signal()
		}
	}()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.blockTimeMs = block.TimeUnixMs
	var first, last aim
	var replies []Reply
	now, answered := time.Now(), 0
	for answer, err := range event.Results(results) {
		if err != nil {
			return fmt.Errorf("results of block %d: %w", block.Height, err)
		}
		closed, ours := s.session.close(&answer)
		if !ours {
			continue
		}
		if answered == 0 {
			first = closed.aim
		}
		last, answered = closed.aim, answered+len(closed.tickets)
		replies = slices.Grow(replies, len(closed.tickets))
		refused := 0
		for i, t := range closed.tickets {
			r := replyOf(t.position, block.Height, &answer.Results[i])
			s.admission.release(&t, &r)
			if r.Failure != nil {
				refused++
			}
			replies = append(replies, r)
			if i+1 == len(closed.tickets) || closed.tickets[i+1].box != t.box {
				t.box.put(replies...)
				replies, touched = replies[:0], append(touched, t.box)
			}
		}
		s.metrics.done.Add(float64(len(closed.tickets) - refused))
		s.metrics.refusedByLedger.Add(float64(refused))
	}
	s.countBlock(answered > 0)
	s.queue.window.busy = time.Duration(block.BusyUs) * time.Microsecond
	s.queue.learnLead(first, last)
	own := reading{waiting: s.waiting(now), passed: answered}
	if s.isStrained() && (block.Steps >= tellingSteps || answered >= tellingSteps) {
		s.strained = now
	}
	if err := s.admission.observe(block, own, now); err != nil {
		return err
	}
	if err := s.admission.countOutcomes(block, now); err != nil {
		return err
	}
	a := &s.admission
	if surplus := a.ledger.surplus(a.ledger.open, now); surplus > 0 {
		limit := a.ledger.limit(now)
		shed := s.queue.backlog.shed(surplus, int(sparable(limit)))
		s.fail(shed, a.overloaded(limit), s.metrics.refusedByGateway)
	}
	s.turnLines(now)
	return nil
}

// fail answers admitted operations without a block.
func (s *Submitter) fail(tickets []ticket, failure *ferryv1.Failure, counter prometheus.Counter) {
	for _, t := range tickets {
		r := Reply{Position: t.position, Failure: failure}
		s.admission.release(&t, &r)
		t.box.put(r)
		t.box.Signal()
	}
	counter.Add(float64(len(tickets)))
}

// isStrained reports whether the ledger's last block took much of its time.
func (s *Submitter) isStrained() bool { return s.queue.window.busy > s.cfg.Limits.lateAfter()/3 }

// LatelyStrained reports whether the ledger has been short of time for its work within a long wait.
func (s *Submitter) LatelyStrained() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.strained) < s.cfg.Limits.longWait()
}

// waiting counts the operations that a ledger with room and time for them would have answered by now.
func (s *Submitter) waiting(now time.Time) int {
	waiting, saving := s.admission.ledger.open, s.cfg.Limits.saving()
	if now.Sub(s.queue.heldSince) <= saving {
		waiting -= len(s.queue.holding.ops)
	}
	for _, b := range s.session.open {
		// Fewer calls would not hasten a ledger that is late for another reason than its work.
		if now.Sub(b.signed) <= saving || !s.isStrained() {
			waiting -= len(b.tickets)
		}
	}
	return waiting
}
