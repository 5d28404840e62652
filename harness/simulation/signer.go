package simulation

import (
	"crypto/ed25519"
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// signer is a gateway or an admin: it batches operations, and submits each batch until a finalized
// block answers it.
type signer struct {
	*ledger
	key      ed25519.PrivateKey
	session  txn.Session
	sequence uint64
	queue    []request
	open     []openBatch
	ticking  bool
}

// request is an operation with whoever waits for it. Its answer is nil if the signer crashed, when the
// operation may yet run or never.
type request struct {
	op     txn.Op
	answer func(*event.Result)
}

type openBatch struct {
	sequence uint64
	raw      []byte
	requests []request
}

func newSigner(l *ledger, key ed25519.PrivateKey) *signer {
	return &signer{ledger: l, key: key, session: txn.Session{Signer: publicKey(key)}}
}

func (s *signer) idle() bool { return len(s.queue)+len(s.open) == 0 }

func (s *signer) submit(op txn.Op, answer func(*event.Result)) {
	s.queue = append(s.queue, request{op, answer})
	if !s.ticking {
		s.ticking = true
		s.after(s.between(0, s.interval), s.flush)
	}
}

func (s *signer) flush() {
	for len(s.queue) > 0 {
		s.sequence++
		batch, size := txn.Batch{Session: s.session, Sequence: s.sequence}, txn.BatchOverhead
		for _, r := range s.queue {
			if size += r.op.MaxSize(); len(batch.Ops) == s.poolConfig().MaxBatchOps() ||
				size > s.poolConfig().MaxBatchBytes() && len(batch.Ops) > 0 {
				break
			}
			batch.Ops = append(batch.Ops, r.op)
		}
		s.open = append(s.open, openBatch{s.sequence, batch.Sign(s.target(), s.key), s.queue[:len(batch.Ops)]})
		s.queue = s.queue[len(batch.Ops):]
	}
	for _, batch := range s.open[:min(len(s.open), 16)] {
		s.send(time.Millisecond, func() {
			if s.up {
				s.admit(batch.raw, nil)
			}
		})
		if s.chance(s.smuggling) {
			s.after(s.between(0, 3*time.Second), func() { s.smuggled = append(s.smuggled, batch.raw) })
		}
	}
	if s.ticking = !s.idle(); s.ticking {
		s.after(s.interval, s.flush)
	}
}

// restart forgets all, and starts another session.
func (s *signer) restart() {
	s.note("signer restarts", s.name)
	lost := s.queue
	for _, batch := range s.open {
		lost = slices.Concat(lost, batch.requests)
	}
	s.session.ID[0]++
	s.sequence, s.queue, s.open = 0, nil, nil
	for _, r := range lost {
		r.answer(nil)
	}
}

func (s *signer) finalized(b *block) {
	for results, err := range event.Results(b.Events.Results) {
		if s.must(err); results.Session != s.session {
			continue
		}
		if len(s.open) == 0 || s.open[0].sequence != results.Sequence {
			s.fail("batch %d ran twice or out of turn on %s", results.Sequence, s.name)
		}
		requests := s.open[0].requests
		s.open = s.open[1:]
		for i, r := range requests {
			r.answer(&results.Results[i])
		}
	}
}
