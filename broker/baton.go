package broker

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// workerRecord is what all the pairs of one worker's service share.
type workerRecord struct {
	name string
	txn.Baton
	// attendedMs is when, by the workers' clock, a copy was last at work behind a gateway that times its calls (W6).
	attendedMs int64
	// swampedMs is when a gateway last said that calls queue for it.
	swampedMs int64
	books     books
	roll      roll
	// gone names the last lone shift that has left. It is zero while there is a crew.
	gone uint32

	// The rest lasts for one block. A dirty record is written with one of its pairs.
	dirty, outdated bool
}

func (s *state) worker(name string) *workerRecord {
	if found := s.decoded.workers[name]; found != nil {
		return found
	}
	w := &workerRecord{name: name}
	if stored := s.reader.Get(s.keys.named(tagWorker, name, "")); stored != nil {
		r := codec.NewReader(stored)
		w.read(&r)
		mustDecode("worker", r.Done())
	}
	s.decoded.workers[name] = w
	return w
}

func (w *workerRecord) read(r *codec.Reader) {
	w.Holder, w.Version = txn.Shift(r.Uint()), uint32(r.Uint())
	// The record of rules 2 to 4 ends here.
	if r.Len() == 0 {
		return
	}
	w.attendedMs, w.swampedMs, w.books = r.Int(), r.Int(), readBooks(r)
	if r.Len() >= txn.Lots {
		w.Crew = make([]txn.Shift, txn.Lots)
		for lot := range w.Crew {
			w.Crew[lot] = txn.Shift(r.Uint())
		}
		w.roll = readRoll(r, w.Baton)
		w.readKept(r)
	} else if r.Len() > 0 {
		w.gone = uint32(r.Uint())
	}
}

func (b *Block) saveWorker(w *workerRecord) {
	w.dirty = false
	out := codec.AppendUints(b.value[:0], uint64(w.Holder), uint64(w.Version))
	out = w.books.append(codec.AppendUints(out, uint64(w.attendedMs), uint64(w.swampedMs)))
	for _, shift := range w.Crew {
		out = codec.AppendUints(out, uint64(shift))
	}
	if out = w.appendKept(w.roll.append(out, w.Baton)); w.gone != 0 {
		out = codec.AppendUints(out, uint64(w.gone))
	}
	b.set(b.keys.named(tagWorker, w.name, ""), out)
}

// outdate bars every shift that has begun but does not hold the baton (W2).
func (w *workerRecord) outdate() {
	if w.dirty = true; !w.outdated {
		w.outdated = true
		w.Version++
	}
}

// holder is the shift whose votes on a pair stand.
func (w *workerRecord) holder(p *pair) txn.Shift { return w.HolderOf(p.sender(), p.name.Lane) }

// mayDecide reports whether a vote on a pair would count, if it were cast in a round.
func (w *workerRecord) mayDecide(p *pair, round uint64) bool {
	shift := txn.ShiftOf(round, p.round)
	return shift == w.holder(p) || w.Admits(shift)
}

func (w *workerRecord) hasLeft(name uint32) bool { return name != 0 && name == w.gone }

// changeCrew takes a Join or a Leave. Only the lots that change hands lose their votes (W5).
func (b *Block) changeCrew(w *workerRecord, op *txn.Op) event.Result {
	switch name := txn.NameOf(op.Round); {
	case op.Kind == txn.Leave && op.Index == 0 && len(w.Crew) == 0:
		w.gone = name
	case op.Kind == txn.Join && w.InCrew(name), op.Kind == txn.Leave && !w.Has(name):
		return event.Result{Code: event.Done}
	case op.Kind == txn.Leave && op.Index > 0:
		b.summonses = append(b.summonses, summons{worker: w, name: name, after: op.Index})
		return event.Result{Code: event.Done}
	case op.Kind == txn.Leave:
		if left := w.Left(name); len(left.Crew) > 0 || !op.Accept {
			w.Baton = left
		}
	default:
		joined := w.Joined(name)
		if !joined.InCrew(name) {
			return refuse(event.Rejected, "%d copies already share service %s", txn.Lots, w.name)
		}
		w.Baton, w.gone = joined, 0
		w.roll.note(name, b.env.Height+settlingBlocks)
	}
	b.saveWorker(w)
	return event.Result{Code: event.Done}
}

// Baton says whose votes count for a worker's service.
func (v *View) Baton(service string) txn.Baton { return v.worker(service).Baton }
