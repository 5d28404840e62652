package gateway

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// mempool is what the submitter needs of a ledger.
type mempool interface {
	SubmitWithin(context.Context, time.Duration, *ledgerv1.SubmitRequest) (*ledgerv1.SubmitResponse, error)
	Move()
	Shun()
}

// idleSession is how long a session may rest, well within the time after which the ledger forgets it.
const idleSession = txn.SessionWindow / 24

// batch is a signed transaction that no finalized block has answered.
type batch struct {
	raw     []byte
	tickets []ticket
	aim
}

// submitter signs what the queue holds, and offers it to the ledger until a finalized block has it.
//
// It never learns why a batch went missing. Each reply names the sequence that the ledger expects, and
// the next request starts there, which mends a drop, a reorg, a restart and a change of node alike.
type submitter struct {
	ledger  mempool
	queue   *queue
	target  txn.Target
	key     ed25519.PrivateKey
	metrics *metrics
	log     *slog.Logger

	// Only run uses these. next is the sequence that the ledger last expected.
	next    uint64
	spare   []txn.Op
	window  window
	backlog backlog
	// roundTrip is the longest of the recent submissions'.
	roundTrip time.Duration

	// busy is how long the ledger worked on its last block, and backlogSince when the backlog began, or nil.
	busy         atomic.Int64
	backlogSince atomic.Pointer[time.Time]
	// prompted has a value when the ledger's node has changed, and taken when batches await confirm.
	prompted chan struct{}
	taken    chan handover

	mu      sync.Mutex
	session txn.Session
	// open holds the unanswered batches, whose sequences start at first.
	open  []batch
	first uint64
	// progress is when open last began or shrank.
	progress time.Time
	// missed counts the blocks since then.
	missed int
}

func newSubmitter(
	ledger mempool, q *queue, target txn.Target, key ed25519.PrivateKey, m *metrics, log *slog.Logger,
) *submitter {
	s := &submitter{
		ledger: ledger, queue: q, target: target, key: key, metrics: m, log: log, prompted: make(chan struct{}, 1),
		taken: make(chan handover, 1),
	}
	s.newSession()
	return s
}

func (s *submitter) newSession() {
	s.window = newWindow(s.queue.limits)
	s.session = txn.NewSession(identity.Public(s.key), time.Now())
	s.open, s.first, s.next, s.progress = nil, 1, 1, time.Now()
}

func (s *submitter) run(ctx context.Context) {
	probe := firstProbe
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.queue.alarm.C:
		case <-s.prompted:
		}
		if s.sign() {
			probe = firstProbe
		}
		s.flush(ctx)
		s.mu.Lock()
		poll := time.Duration(min(len(s.open), 1)) * probe
		s.mu.Unlock()
		if s.backlog.weight > 0 {
			poll = max(s.queue.limits.Interval/pollsPerBlock, linger)
		}
		s.queue.arm(poll)
		probe = min(2*probe, lastProbe)
	}
}

// prompt makes the submitter find out at once which batches the ledger lacks.
func (s *submitter) prompt() { wake.Raise(s.prompted) }

// ran tells the window of the batches before a sequence.
func (s *submitter) ran(sequence uint64) {
	s.window.ran(sequence, time.Now(), s.backlog.weight > 0, time.Duration(s.busy.Load()))
}

// choose returns the operations to sign now: all that are due if the ledger has room, and else a fair part.
func (s *submitter) choose(now aim) ([]txn.Op, []ticket) {
	s.mu.Lock()
	s.ran(s.first)
	s.mu.Unlock()
	behind := s.backlog.weight > 0
	ops, tickets := s.queue.take(s.spare, behind)
	room := s.window.room(now, behind, time.Duration(s.busy.Load()))
	if !behind && weigh(tickets) <= room {
		return ops, tickets
	}
	ops, tickets = s.backlog.push(ops, tickets, s.window.passingRoom())
	ops, tickets = s.backlog.pull(ops, tickets, room-weigh(tickets), turnSteps*s.queue.limits.stepBytes())
	if s.backlog.weight == 0 {
		s.backlogSince.Store(nil)
	} else if !behind {
		s.backlogSince.Store(&now.signed)
	}
	return ops, tickets
}

func weigh(tickets []ticket) (weight int) {
	for i := range tickets {
		weight += tickets[i].weight
	}
	return weight
}

// sign turns the operations whose turn has come into batches, and reports whether there were any.
func (s *submitter) sign() bool {
	now := s.queue.aimNow()
	all, tickets := s.choose(now)
	for ops := all; len(ops) > 0; {
		count, size := 0, 0
		for count < min(len(ops), s.queue.batchOps) && size+tickets[count].size <= s.queue.batchBytes {
			size += tickets[count].size
			count++
		}
		// Answers move first and the length of open together, so their sum holds while unlocked.
		s.mu.Lock()
		if len(s.open) == 0 && time.Since(s.progress) > idleSession {
			s.newSession()
		}
		unsigned := txn.Batch{Session: s.session, Sequence: s.first + uint64(len(s.open)), Ops: ops[:count]}
		s.mu.Unlock()
		signed := batch{raw: unsigned.Sign(s.target, s.key), tickets: tickets[:count], aim: now}
		s.window.add(offer{weigh(signed.tickets), len(signed.raw), now})
		s.mu.Lock()
		if len(s.open) == 0 {
			s.progress, s.missed = time.Now(), 0
		}
		s.open = append(s.open, signed)
		s.mu.Unlock()
		s.metrics.batches.Inc()
		ops, tickets = ops[count:], tickets[count:]
	}
	clear(all)
	s.spare = all[:0]
	return len(all) > 0
}

// flush returns when the ledger has every open batch.
func (s *submitter) flush(ctx context.Context) {
	var pause time.Duration
	for ctx.Err() == nil {
		req, size, end := s.request()
		if req == nil {
			return
		}
		sent := time.Now()
		res, err := s.ledger.SubmitWithin(ctx, nodePatience+2*s.roundTrip+transferTime(size), req)
		if err != nil {
			if pause == 0 && ctx.Err() == nil {
				s.log.Warn("cannot submit to the ledger", "error", err)
			}
		} else {
			received := time.Now()
			s.metrics.submitSeconds.Observe(received.Sub(sent).Seconds())
			s.roundTrip = max(received.Sub(sent), s.roundTrip-s.roundTrip/8)
			s.ran(res.WaitingSequence)
			s.queue.reached(sent, received, res.CutsInUs)
			if res.Admission == ledgerv1.Admission_ADMISSION_INVALID {
				s.abandon(res.Detail)
				return
			}
			if res.NextSequence < s.next {
				s.metrics.rewinds.Inc()
			}
			advanced := res.NextSequence > s.next
			if s.next = res.NextSequence; s.next >= end {
				if advanced {
					s.handedOver()
				}
				return
			}
			if advanced && res.Admission == ledgerv1.Admission_ADMISSION_ACCEPTED {
				pause = 0
			}
		}
		// The first miss is mended at once, so that a dropped batch can still make its block.
		wake.Sleep(ctx, pause)
		pause = min(max(2*pause, firstRetry), lastRetry)
		s.sign()
	}
}

// request returns the batches from the one that the ledger expects, their bytes, and the sequence
// after all open ones. If the ledger should have them all, it only asks whether it does.
func (s *submitter) request() (req *ledgerv1.SubmitRequest, size int, end uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.open) == 0 {
		return nil, 0, 0
	}
	s.leaveIfStalled()
	req, end = &ledgerv1.SubmitRequest{Session: s.session.Append(nil)}, s.first+uint64(len(s.open))
	for _, b := range s.open[min(max(s.next, s.first), end)-s.first:] {
		if size+len(b.raw) > maxSubmitBytes || len(req.Transactions) == maxSubmitBatches {
			break
		}
		req.Transactions, size = append(req.Transactions, b.raw), size+len(b.raw)
	}
	return req, size, end
}

// leaveIfStalled goes by what the blocks show, since a node may take batches that it cannot or will not pass on.
func (s *submitter) leaveIfStalled() {
	limits, waited := s.queue.limits, time.Since(s.progress)
	// One block may be a faulty proposer's, unless the node admits that it has none of the batches.
	passedOver := s.missed > 1 || s.missed == 1 && s.next <= s.first
	noBlock := min(time.Second+limits.Finality+2*limits.Interval+4*time.Duration(s.busy.Load()), stallWait)
	switch {
	case passedOver && waited > limits.Finality+limits.Interval*3/4:
		s.ledger.Shun()
	case waited > max(noBlock, limits.Finality+limits.Interval):
		s.ledger.Move()
	default:
		return
	}
	s.progress, s.missed = time.Now(), 0
}

// abandon ends a session that the ledger will not continue. Its batches may be in blocks already, so
// their fate is unknown.
func (s *submitter) abandon(why string) {
	s.log.Error("the ledger rejected a batch; starting a new session", "detail", why)
	s.mu.Lock()
	open := s.open
	s.newSession()
	s.mu.Unlock()
	failure := unanswered("the ledger rejected a batch of the gateway: " + why)
	for _, b := range open {
		s.queue.release(b.tickets)
		for _, t := range b.tickets {
			t.box.put([]reply{{position: t.position, failure: failure}})
			t.box.signal()
		}
		s.metrics.unknown.Add(float64(len(b.tickets)))
	}
}

// settle answers the operations of this session's batches in a finalized block, whose results are section.
func (s *submitter) settle(block *ledgerv1.Block, section []byte) error {
	var touched []*mailbox
	defer func() {
		for _, box := range touched {
			box.signal()
		}
	}()
	var replies []reply
	height := block.Height
	p := pulse{
		at: time.Now(), busy: time.Duration(block.BusyUs) * time.Microsecond, stepsPerSecond: float64(block.StepsPerS),
	}
	s.busy.Store(int64(p.busy))
	for results, err := range event.Results(section) {
		if err != nil {
			return fmt.Errorf("results of block %d: %w", height, err)
		}
		closed := s.close(&results)
		tickets := closed.tickets
		if len(tickets) == 0 {
			continue
		}
		if p.operations == 0 {
			p.first = closed.aim
		}
		p.operations, p.last = p.operations+len(tickets), closed.aim
		s.queue.release(tickets)
		replies = slices.Grow(replies, len(tickets))
		refused := 0
		for i, t := range tickets {
			r := replyOf(t.position, height, &results.Results[i])
			if r.failure != nil {
				refused++
			}
			if replies = append(replies, r); i+1 == len(tickets) || tickets[i+1].box != t.box {
				t.box.put(replies)
				replies, touched = replies[:0], append(touched, t.box)
			}
		}
		s.metrics.done.Add(float64(len(tickets) - refused))
		s.metrics.refusedByLedger.Add(float64(refused))
	}
	s.countBlock(p.operations > 0)
	p.oldest = s.oldest()
	s.queue.finalized(p)
	return nil
}

// countBlock notes a block, and has the node judged at once if it answered none of the open batches.
func (s *submitter) countBlock(answered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.missed++; answered || len(s.open) == 0 {
		s.missed = 0
	} else if s.missed > 1 {
		s.prompt()
	}
}

// oldest returns how long the first unanswered batch has waited, or the backlog has lasted if that is longer.
func (s *submitter) oldest() (age time.Duration) {
	if since := s.backlogSince.Load(); since != nil {
		age = time.Since(*since)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.open) > 0 {
		age = max(age, time.Since(s.open[0].signed))
	}
	return age
}

// close returns the batch that the results answer: none unless they are this session's next.
func (s *submitter) close(results *event.BatchResult) (closed batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if results.Session != s.session || results.Sequence != s.first || len(s.open) == 0 ||
		len(results.Results) != len(s.open[0].tickets) {
		return batch{}
	}
	closed, s.open[0] = s.open[0], batch{}
	s.open, s.first, s.progress = s.open[1:], s.first+1, time.Now()
	return closed
}
