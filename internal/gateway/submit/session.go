package submit

import (
	"context"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// idleSession is how long a session may rest, well within the time after which the ledger forgets it.
const idleSession = txn.SessionWindow / 24

// session has the signed batches, which are offered to the ledger until a finalized block has them.
//
// The gateway never learns why a batch went missing. Each reply names the sequence that the ledger expects, and
// the next request starts there, which mends a drop, a reorg, a restart and a change of node alike.
type session struct {
	id txn.Session
	// open holds the unanswered batches, whose sequences start at first. The ledger last expected next.
	open        []batch
	first, next uint64
	// progress is when open last began or shrank, and missed counts the blocks since then.
	progress time.Time
	missed   int
}

type batch struct {
	raw     []byte
	tickets []ticket
	aim
}

// end is the sequence of the next batch. Answers do not move it.
func (s *session) end() uint64 { return s.first + uint64(len(s.open)) }

// close returns the batch that a block has answered, if that is this session's next.
func (s *session) close(answer *event.BatchResult) (closed batch, ours bool) {
	isNext := answer.Session == s.id && answer.Sequence == s.first && len(s.open) > 0
	if !isNext || len(answer.Results) != len(s.open[0].tickets) {
		return batch{}, false
	}
	closed, s.open[0] = s.open[0], batch{}
	s.open, s.first, s.progress = s.open[1:], s.first+1, time.Now()
	return closed, true
}

func (s *Submitter) newSession() {
	now := time.Now()
	s.queue.window = newWindow(s.cfg.Limits)
	id := txn.NewSession(identity.Public(s.cfg.Key), txn.SessionDate(now, s.blockTimeMs))
	s.session = session{id: id, first: 1, next: 1, progress: now}
}

// Date takes the ledger's block time before any block has come.
func (s *Submitter) Date(blockTimeMs int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.blockTimeMs = blockTimeMs
	if unused := s.session.end() == 1; unused {
		s.newSession()
	}
}

// sign turns the operations whose turn has come into batches, and returns how many there were.
func (s *Submitter) sign() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.queue.aim(time.Now())
	s.turnLines(now.signed)
	s.queue.window.ran(s.session.first, now.signed, s.queue.isBacklogged())
	taken := s.queue.take(now, s.spare)
	batchOps := s.batchOps
	if s.queue.isBacklogged() {
		// A full block takes batches whole, so it wastes up to one.
		batchOps = min(batchOps, 1+s.queue.window.size/s.cfg.Limits.stepBytes()/windowBatches)
	}
	for ops, tickets := taken.ops, taken.tickets; len(ops) > 0; {
		count := fitting(tickets[:min(len(tickets), batchOps)], s.batchBytes)
		if len(s.session.open) == 0 && time.Since(s.session.progress) > idleSession {
			s.newSession()
		}
		unsigned := txn.Batch{Session: s.session.id, Sequence: s.session.end(), Ops: ops[:count]}
		unsigned.Tokens = tokensOf(tickets[:count])
		s.mu.Unlock()
		raw := unsigned.Sign(s.cfg.Target, s.cfg.Key)
		s.mu.Lock()
		if len(s.session.open) == 0 {
			s.session.progress, s.session.missed = time.Now(), 0
		}
		s.session.open = append(s.session.open, batch{raw, tickets[:count], now})
		s.queue.window.add(signedBatch{line{tickets: tickets[:count]}.weight(), len(raw), now}, count)
		s.metrics.batches.Inc()
		ops, tickets = ops[count:], tickets[count:]
	}
	clear(taken.ops)
	s.spare = taken.ops[:0]
	return len(taken.ops)
}

// fitting counts the first operations that fit in so many bytes, with each change of token between them.
func fitting(tickets []ticket, bytes int) int {
	for i, t := range tickets {
		if i > 0 && t.box.token != tickets[i-1].box.token {
			bytes -= txn.TokenRunBytes
		}
		if bytes -= t.size; bytes < 0 {
			return i
		}
	}
	return len(tickets)
}

func tokensOf(tickets []ticket) []txn.TokenID {
	tokens := make([]txn.TokenID, len(tickets))
	for i, t := range tickets {
		tokens[i] = t.box.token.Token
	}
	return tokens
}

// flush returns when the ledger has every open batch.
func (s *Submitter) flush(ctx context.Context) {
	var pause time.Duration
	for ctx.Err() == nil {
		req, size := s.request()
		if req == nil {
			return
		}
		sent := time.Now()
		res, err := s.cfg.Ledger.SubmitWithin(ctx, nodePatience+2*s.roundTrip+transferTime(size), req)
		switch {
		case err == nil:
			done, advanced := s.hear(res, sent)
			if done {
				return
			}
			if advanced && res.Admission == ledgerv1.Admission_ADMISSION_ACCEPTED {
				pause = 0
			}
		case pause == 0 && ctx.Err() == nil:
			s.cfg.Logger.Warn("cannot submit to the ledger", "error", err)
		}
		// The first miss is mended at once, so that a dropped batch can still make its block.
		wake.Sleep(ctx, pause)
		pause = min(max(2*pause, firstRetry), lastRetry)
		s.sign()
	}
}

// request returns the batches from the one that the ledger expects, and their bytes. If the ledger should have
// them all, it only asks whether it does.
func (s *Submitter) request() (req *ledgerv1.SubmitRequest, size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	session := &s.session
	if len(session.open) == 0 {
		return nil, 0
	}
	s.leaveIfStalled()
	req = &ledgerv1.SubmitRequest{Session: session.id.Append(nil)}
	for _, b := range session.open[min(max(session.next, session.first), session.end())-session.first:] {
		if size+len(b.raw) > maxSubmitBytes || len(req.Transactions) == maxSubmitBatches {
			break
		}
		req.Transactions, size = append(req.Transactions, b.raw), size+len(b.raw)
	}
	return req, size
}

// hear takes the reply to a submission. It reports whether nothing is left to submit, and whether the ledger took more.
func (s *Submitter) hear(res *ledgerv1.SubmitResponse, sent time.Time) (done, advanced bool) {
	now := time.Now()
	s.metrics.submitSeconds.Observe(now.Sub(sent).Seconds())
	s.roundTrip = max(now.Sub(sent), s.roundTrip-s.roundTrip/8)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue.window.follow(res.Room)
	s.queue.window.ran(res.WaitingSequence, now, s.queue.isBacklogged())
	s.queue.learnPlan(sent, now, res.CutsInUs)
	if res.Admission == ledgerv1.Admission_ADMISSION_INVALID {
		s.abandon(res.Detail)
		return true, false
	}
	if res.NextSequence < s.session.next {
		s.metrics.rewinds.Inc()
	}
	done, advanced = res.NextSequence >= s.session.end(), res.NextSequence > s.session.next
	s.session.next = res.NextSequence
	if done && advanced {
		s.handedOver(now)
	}
	return done, advanced
}

// countBlock notes a block, and has the node judged at once if it answered none of the open batches.
func (s *Submitter) countBlock(answered bool) {
	s.session.missed++
	switch {
	case answered || len(s.session.open) == 0:
		s.session.missed = 0
	case s.session.missed > 1:
		s.Prompt()
	}
}

// leaveIfStalled goes by what the blocks show, since a node may take batches that it cannot or will not pass on.
func (s *Submitter) leaveIfStalled() {
	session, limits, waited := &s.session, s.cfg.Limits, time.Since(s.session.progress)
	// One block may be a faulty proposer's, unless the node admits that it has none of the batches.
	passedOver := session.missed > 1 || session.missed == 1 && session.next <= session.first
	noBlock := min(time.Second+limits.Finality+2*limits.Interval+4*s.queue.window.busy, stallWait)
	switch {
	case passedOver && waited > limits.Finality+limits.Interval*3/4:
		s.cfg.Ledger.Shun()
	case waited > max(noBlock, limits.saving()):
		s.cfg.Ledger.Move()
	default:
		return
	}
	session.progress, session.missed = time.Now(), 0
}

// abandon ends a session that the ledger will not continue. Its batches may be in blocks already, so
// their fate is unknown.
func (s *Submitter) abandon(why string) {
	s.cfg.Logger.Error("the ledger rejected a batch; starting a new session", "detail", why)
	failure := cause.Unanswered("the ledger rejected a batch of the gateway: " + why)
	for _, b := range s.session.open {
		s.fail(b.tickets, failure, s.metrics.unknown)
	}
	s.newSession()
}
