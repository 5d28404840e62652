package gateway

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/event"
	"tidewater.example/ferry/internal/identity"
	"tidewater.example/ferry/internal/txn"
)

// mempool is what the submitter needs of a ledger.
type mempool interface {
	Submit(context.Context, *ledgerv1.SubmitRequest) (*ledgerv1.SubmitResponse, error)
	Move()
}

// batch is a signed transaction that no finalized block has answered.
type batch struct {
	raw     []byte
	tickets []ticket
	signed  time.Time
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
	next  uint64
	spare []txn.Op

	mu      sync.Mutex
	session txn.Session
	// open holds the unanswered batches, whose sequences start at first.
	open  []batch
	first uint64
	// progress is when open last began or shrank.
	progress time.Time
}

func newSubmitter(ledger mempool, q *queue, target txn.Target, key ed25519.PrivateKey, m *metrics, log *slog.Logger) *submitter {
	s := &submitter{ledger: ledger, queue: q, target: target, key: key, metrics: m, log: log}
	s.newSession()
	return s
}

func (s *submitter) newSession() {
	s.session = txn.Session{Signer: identity.Public(s.key)}
	rand.Read(s.session.ID[:])
	s.open, s.first, s.next = nil, 1, 1
}

func (s *submitter) run(ctx context.Context) {
	probe := firstProbe
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.queue.alarm.C:
		}
		if s.sign() {
			probe = firstProbe
		}
		s.flush(ctx)
		s.mu.Lock()
		idle := time.Duration(min(len(s.open), 1)) * probe
		s.mu.Unlock()
		s.queue.arm(idle)
		probe = min(2*probe, lastProbe)
	}
}

// sign turns the operations that are due into batches, and reports whether there were any.
func (s *submitter) sign() bool {
	all, tickets := s.queue.take(s.spare)
	for ops := all; len(ops) > 0; {
		count, size := 0, 0
		for count < min(len(ops), s.queue.batchOps) && size+tickets[count].size <= s.queue.batchBytes {
			size += tickets[count].size
			count++
		}
		// Answers move first and the length of open together, so their sum holds while unlocked.
		s.mu.Lock()
		unsigned := txn.Batch{Session: s.session, Sequence: s.first + uint64(len(s.open)), Ops: ops[:count]}
		s.mu.Unlock()
		signed := batch{raw: unsigned.Sign(s.target, s.key), tickets: tickets[:count], signed: time.Now()}
		s.mu.Lock()
		if len(s.open) == 0 {
			s.progress = time.Now()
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
		req, end := s.request()
		if req == nil {
			return
		}
		sent := time.Now()
		res, err := s.ledger.Submit(ctx, req)
		if err != nil {
			if pause == 0 && ctx.Err() == nil {
				s.log.Warn("cannot submit to the ledger", "error", err)
			}
		} else {
			received := time.Now()
			s.metrics.submitSeconds.Observe(received.Sub(sent).Seconds())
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
				return
			}
			if advanced && res.Admission == ledgerv1.Admission_ADMISSION_ACCEPTED {
				pause = 0
			}
		}
		// The first miss is mended at once, so that a dropped batch can still make its block.
		sleep(ctx, pause)
		pause = min(max(2*pause, firstRetry), lastRetry)
		s.sign()
	}
}

// request returns the batches from the one that the ledger expects, and the sequence after all open
// ones. If the ledger should have them all, it repeats the smallest, to hear whether it does.
func (s *submitter) request() (req *ledgerv1.SubmitRequest, end uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.open) == 0 {
		return nil, 0
	}
	if time.Since(s.progress) > stallWait {
		// The node may be taking batches that it cannot pass on.
		s.progress = time.Now()
		s.ledger.Move()
	}
	req, end = &ledgerv1.SubmitRequest{}, s.first+uint64(len(s.open))
	if s.next >= end {
		smallest := s.open[0].raw
		for _, b := range s.open {
			if len(b.raw) < len(smallest) {
				smallest = b.raw
			}
		}
		req.Transactions = [][]byte{smallest}
		return req, end
	}
	size := 0
	for _, b := range s.open[max(s.next, s.first)-s.first:] {
		if size += len(b.raw); size > maxSubmitBytes || len(req.Transactions) == maxSubmitBatches {
			break
		}
		req.Transactions = append(req.Transactions, b.raw)
	}
	return req, end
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
	height, answered := block.Height, 0
	for results, err := range event.Results(section) {
		if err != nil {
			return fmt.Errorf("results of block %d: %w", height, err)
		}
		tickets := s.close(&results)
		answered += len(tickets)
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
	s.queue.finalized(pulse{
		at: time.Now(), busy: time.Duration(block.BusyUs) * time.Microsecond, stepsPerSecond: float64(block.StepsPerS),
		operations: answered, oldest: s.oldest(),
	})
	return nil
}

// oldest returns how long the first unanswered batch has waited.
func (s *submitter) oldest() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.open) == 0 {
		return 0
	}
	return time.Since(s.open[0].signed)
}

// close returns the tickets that the results answer: none unless they are this session's next.
func (s *submitter) close(results *event.BatchResult) []ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	if results.Session != s.session || results.Sequence != s.first || len(s.open) == 0 || len(results.Results) != len(s.open[0].tickets) {
		return nil
	}
	tickets := s.open[0].tickets
	s.open[0] = batch{}
	s.open, s.first, s.progress = s.open[1:], s.first+1, time.Now()
	return tickets
}

func sleep(ctx context.Context, d time.Duration) {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
}
