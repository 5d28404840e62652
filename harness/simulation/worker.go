package simulation

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// desk is a ledger's worker service, as its verdicts leave it. It gives each executed call a seat, whichever
// pair the call is on, and must never give one twice.
type desk struct {
	taken map[uint64]bool
	// pairs has all that were ever offered, and copies the workers that are alive.
	pairs  []contract.Pair
	copies []*worker
	// reserved is the common database of copies that share the pairs (W5), and is nil for any others.
	reserved map[reservation]uint64
}

type reservation struct {
	pair  contract.Pair
	index uint64
}

// worker is one life of one copy, together with its gateway's stream. It votes ahead of the verdicts,
// and keeps its reservations in memory. Each result holds a seat, and a digest of all the pair's calls that
// it expects to have executed by then, so the monitor sees any vote that should have been void.
type worker struct {
	*ledger
	shift txn.Shift
	begun bool
	// open has its votes on undecided calls.
	open map[contract.Pair]*ballots
	// unanswered counts the votes on their way. Like a caller of Vote, it waits for them before it sends more.
	unanswered int
}

type ballots struct {
	// round is that of the votes.
	round uint64
	votes []txn.Op
}

const workDigestBytes = 8

func (t *traffic) desk(l *ledger) *desk {
	if t.desks[l.name] == nil {
		t.desks[l.name] = &desk{taken: map[uint64]bool{}, copies: []*worker{{ledger: l}}}
		if t.chance(0.5) {
			t.desks[l.name].reserved = map[reservation]uint64{}
		}
	}
	return t.desks[l.name]
}

// upset kills a worker and starts it again, or starts a second copy. A dead worker's votes still arrive.
func (t *traffic) upset(l *ledger) {
	d := t.desk(l)
	if len(d.copies) == 1 && t.chance(0.3) {
		t.note("second worker starts", l)
		d.copies = append(d.copies, &worker{ledger: l})
	} else {
		t.note("worker restarts", l)
		d.copies[t.IntN(len(d.copies))] = &worker{ledger: l}
	}
	d.work()
}

func (d *desk) offer(pair contract.Pair) {
	if !slices.Contains(d.pairs, pair) {
		d.pairs = append(d.pairs, pair)
	}
}

func (d *desk) work() {
	for _, w := range d.copies {
		if w.unanswered == 0 {
			w.work(d)
		}
	}
}

func pairName(pair contract.Pair) *ferryv1.Pair {
	return &ferryv1.Pair{From: pair.From.String(), To: pair.To.String(), Lane: uint32(pair.Lane)}
}

// foldWork is a pair's digest after one more executed call.
func foldWork(state []byte, index uint64, payload []byte) []byte {
	var digest [workDigestBytes]byte
	copy(digest[:], state)
	return binary.LittleEndian.AppendUint64(nil,
		app.Fold(binary.LittleEndian.Uint64(digest[:]), index, app.ID(app.Sum(payload))))
}

func seatOf(result []byte) uint64 { return binary.LittleEndian.Uint64(result[workDigestBytes:]) }

func (w *worker) work(d *desk) {
	if baton := w.finalized().Baton(workerService); d.reserved != nil {
		w.keepCrew(d, baton)
	} else if !w.begun || !baton.Admits(w.shift) {
		if w.begun {
			w.seen["worker loses the baton"]++
		}
		w.shift, w.begun, w.open = baton.Begin(w.Uint32()), true, map[contract.Pair]*ballots{}
	}
	// Gateways offer pairs in no fixed order.
	for _, i := range w.Perm(len(d.pairs)) {
		w.vote(d, d.pairs[i])
	}
}

// keepCrew joins the crew, and takes out a copy that has died. Now and then it takes out one that lives.
func (w *worker) keepCrew(d *desk, baton txn.Baton) {
	if !w.begun {
		w.shift, w.begun, w.open = baton.Begin(w.Uint32()), true, map[contract.Pair]*ballots{}
	}
	op := txn.Op{Kind: txn.Join, Service: workerService, Round: uint64(w.shift)}
	if baton.InCrew(w.shift.Name()) {
		mistaken := w.chance(0.05)
		shifts := slices.Clone(baton.Crew)
		for _, kept := range baton.Kept {
			shifts = slices.Insert(shifts, 0, kept.Shift)
		}
		gone := slices.IndexFunc(shifts, func(s txn.Shift) bool {
			lives := slices.ContainsFunc(d.copies, func(c *worker) bool { return c.shift.Name() == s.Name() })
			return mistaken || !lives
		})
		if gone < 0 {
			return
		}
		op.Kind, op.Round = txn.Leave, uint64(shifts[gone])
	}
	w.unanswered++
	w.cast(d, op)
}

// shiftOn returns false if another copy of the crew has the pair.
func (w *worker) shiftOn(d *desk, pair contract.Pair) (txn.Shift, bool) {
	baton := w.finalized().Baton(workerService)
	if len(baton.Crew) == 0 {
		return w.shift, d.reserved == nil
	}
	shift := baton.HolderOf(pair.From, pair.Lane)
	if shift != baton.Crew[txn.LotOf(pair.From.Ledger, pair.From.Service, pair.Lane)] {
		w.seen["kept pair outlasts its lot"]++
	}
	return shift, shift.Name() == w.shift.Name()
}

// seatFor reserves one for a call.
func (w *worker) seatFor(d *desk, call reservation) uint64 {
	if d.reserved == nil {
		return w.freeSeat(d)
	}
	if _, has := d.reserved[call]; !has {
		d.reserved[call] = uint64(len(d.reserved))
	}
	return d.reserved[call]
}

// freeSeat is the lowest that is neither taken nor reserved by this worker.
func (w *worker) freeSeat(d *desk) (seat uint64) {
	reserved := map[uint64]bool{}
	for _, open := range w.open {
		for _, vote := range open.votes {
			if vote.Accept {
				reserved[seatOf(vote.Body)] = true
			}
		}
	}
	for d.taken[seat] || reserved[seat] {
		seat++
	}
	return seat
}

func (w *worker) vote(d *desk, pair contract.Pair) {
	status, calls, err := w.finalized().Inbox(pairName(pair), 0, 1000)
	w.must(err)
	shift, serves := w.shiftOn(d, pair)
	if !serves || status.GetAwaitsAck() && w.finalized().Baton(workerService).Holder != shift {
		return
	}
	open, round := w.open[pair], shift.Round(status.GetRound())
	if open != nil && open.round != round {
		w.note("worker's votes are void", pair)
		open = nil
	}
	if open == nil {
		open = &ballots{round: round}
		w.open[pair] = open
	}
	open.votes = slices.DeleteFunc(open.votes, func(vote txn.Op) bool { return vote.Index <= status.GetInbound() })
	state, voted := w.monitor.pair(pair).work, uint64(0)
	for _, vote := range open.votes {
		if voted = vote.Index; vote.Accept {
			state = vote.Body[:workDigestBytes]
		}
	}
	for _, call := range calls {
		_, spec, err := app.ParsePayload(call.GetPayload())
		if d.reserved != nil && call.GetIndex() > voted {
			w.mayKeep(d, pair, round, call.GetIndex())
		}
		if spec.StallMs == app.StallForever {
			return
		}
		if call.GetIndex() <= voted {
			continue
		}
		vote := txn.Op{
			Kind: txn.Vote, Service: pair.To.Service, Peer: pair.From, Lane: pair.Lane, Index: call.GetIndex(),
			Round: round, Accept: err == nil &&
				spec.Behaviour&app.Refuse == 0, Oversized: spec.Behaviour&app.Panic != 0,
		}
		if vote.Accept {
			state = foldWork(state, vote.Index, call.GetPayload())
			seat := w.seatFor(d, reservation{pair, vote.Index})
			vote.Body = binary.LittleEndian.AppendUint64(bytes.Clone(state), seat)
		}
		open.votes = append(open.votes, vote)
		w.unanswered++
		var delay time.Duration
		if w.chance(w.delays) {
			delay = w.between(0, time.Second)
		}
		w.after(delay, func() { w.cast(d, vote) })
	}
}

// mayKeep has a copy now and then keep a pair, and mostly give away its lots too.
func (w *worker) mayKeep(d *desk, pair contract.Pair, round, through uint64) {
	if !w.chance(0.1) {
		return
	}
	w.unanswered++
	w.cast(d, txn.Op{
		Kind: txn.Keep, Service: pair.To.Service, Peer: pair.From, Lane: pair.Lane, Round: round, Index: through,
		Accept: w.chance(0.7),
	})
}

func (w *worker) cast(d *desk, vote txn.Op) {
	w.gateway.submit(vote, func(result *event.Result) {
		if result == nil {
			w.cast(d, vote)
		} else if w.unanswered--; w.unanswered == 0 {
			w.after(0, d.work)
		}
	})
}

// worked holds a worker's executed call to its pair's digest and to the seats of all pairs.
func (m *monitor) worked(l *ledger, pair contract.Pair, verdict event.Verdict) {
	p, d := m.pair(pair), m.traffic.desk(l)
	if p.work = foldWork(p.work, verdict.Index, verdict.Payload); !bytes.HasPrefix(verdict.Result, p.work) {
		m.fail("W3: %v executed index %d on a vote that counted on a call which was rolled back", pair, verdict.Index)
	}
	seat := seatOf(verdict.Result)
	if d.taken[seat] {
		m.fail("W2: %v executed index %d with seat %d, which another call has", pair, verdict.Index, seat)
	}
	d.taken[seat] = true
	m.seen["worker's call executed"]++
}
