package broker

import (
	"slices"
	"strings"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// A copy whose hands are all on slow calls keeps those calls' pairs, and gives its lots to the others (W5). A pair is
// only ever kept by the shift that has it, and a lot's shift only rises. So no shift that has lost a pair gets it back.
// See journal/kept-pairs.md.

func (p *pair) sender() contract.Address {
	return contract.Address{Ledger: p.routes.peer.Name, Service: p.name.From}
}

func (b *Block) takeKeep(w *workerRecord, p *pair, op *txn.Op) event.Result {
	if len(w.Crew) == 0 || op.Round != b.round(p) || op.Index <= p.done || op.Index > p.received {
		return event.Result{Code: event.Done}
	}
	kept := txn.Kept{Peer: cloneAddress(p.sender()), Lane: p.name.Lane, Shift: w.holder(p), Through: op.Index}
	if w.KeptAt(kept.Peer, kept.Lane) < 0 {
		if len(w.Kept) == txn.MaxKept {
			return event.Result{Code: event.Done}
		}
		w.Kept = append(slices.Clip(w.Kept), kept)
		b.saveWorker(w)
	}
	if op.Accept {
		b.summonses = append(b.summonses, summons{worker: w, name: kept.Shift.Name(), yields: true})
	}
	return event.Result{Code: event.Done}
}

// yield follows the block's verdicts, which may have freed the copy's hands.
func (b *Block) yield(w *workerRecord, name uint32) {
	if w.Keeps(name) {
		w.Baton = w.Yielded(name)
		b.saveWorker(w)
	}
}

// endKeep gives a pair back to its lot, if a verdict is the last for which it was kept.
func (w *workerRecord) endKeep(p *pair, index uint64) {
	if at := w.KeptAt(p.sender(), p.name.Lane); at >= 0 && index >= w.Kept[at].Through {
		w.Kept, w.dirty = slices.Concat(w.Kept[:at], w.Kept[at+1:]), true
	}
}

// appendKept gives each pair its keeper's place in the roll, since that copy may have no lot.
func (w *workerRecord) appendKept(out []byte) []byte {
	for _, k := range w.Kept {
		out = append(codec.AppendBytes(codec.AppendBytes(out, k.Peer.Ledger), k.Peer.Service), k.Lane)
		out = codec.AppendUints(out, uint64(k.Shift), k.Through, w.roll[k.Shift.Name()])
	}
	return out
}

func (w *workerRecord) readKept(r *codec.Reader) {
	for r.Len() > 0 {
		peer := cloneAddress(contract.Address{Ledger: r.Text(), Service: r.Text()})
		k := txn.Kept{Peer: peer, Lane: r.Byte(), Shift: txn.Shift(r.Uint()), Through: r.Uint()}
		w.Kept = append(w.Kept, k)
		w.roll.note(k.Shift.Name(), r.Uint())
	}
}

func cloneAddress(a contract.Address) contract.Address {
	return contract.Address{Ledger: strings.Clone(a.Ledger), Service: strings.Clone(a.Service)}
}
