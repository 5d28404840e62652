package simulation

import (
	"encoding/binary"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/internal/event"
	"tidewater.example/ferry/internal/txn"
)

// worker votes on one pair, ahead of the verdicts. Each result is a digest of all the calls that it
// expects to have executed by then, so the monitor sees any vote that should have been void.
type worker struct {
	*world
	pair contract.Pair
	// It has voted on the calls up to voted, in this round.
	round, voted uint64
	// unanswered counts the votes on their way. Like a caller of Vote, it waits for them before it sends more.
	unanswered int
}

func (t *traffic) worker(pair contract.Pair) *worker {
	for _, w := range t.workers {
		if w.pair == pair {
			return w
		}
	}
	t.workers = append(t.workers, &worker{world: t.world, pair: pair})
	return t.workers[len(t.workers)-1]
}

func pairName(pair contract.Pair) *ferryv1.Pair {
	return &ferryv1.Pair{From: pair.From.String(), To: pair.To.String(), Lane: uint32(pair.Lane)}
}

// foldWork is the worker's state after one more executed call, which is also that call's result.
func foldWork(state []byte, index uint64, payload []byte) []byte {
	var digest [8]byte
	copy(digest[:], state)
	return binary.LittleEndian.AppendUint64(nil, app.Fold(binary.LittleEndian.Uint64(digest[:]), index, app.ID(app.Sum(payload))))
}

func (w *worker) vote() {
	if w.unanswered > 0 {
		return
	}
	l := w.ledger(w.pair.To.Ledger)
	status, calls, err := l.finalized().Inbox(pairName(w.pair), 0, 1000)
	if w.must(err); status.GetRound() != w.round {
		w.note("worker's votes are void", w.pair)
		w.round, w.voted = status.GetRound(), 0
	}
	state := w.monitor.pair(w.pair).work
	for _, call := range calls {
		_, spec, err := app.ParsePayload(call.GetPayload())
		if spec.StallMs == app.StallForever {
			return
		}
		op := txn.Op{
			Kind: txn.Vote, Service: w.pair.To.Service, Peer: w.pair.From, Lane: w.pair.Lane,
			Index: call.GetIndex(), Round: w.round, Accept: err == nil && spec.Behaviour&app.Refuse == 0,
		}
		if op.Accept {
			state = foldWork(state, op.Index, call.GetPayload())
			op.Body = state
		}
		if op.Index > w.voted {
			w.voted = op.Index
			w.unanswered++
			l.gateway.submit(op, func(result *event.Result) {
				if result == nil {
					w.voted = 0
				}
				if w.unanswered--; w.unanswered == 0 {
					w.after(0, w.vote)
				}
			})
		}
	}
}
