package broker

import (
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// books is how far a worker says that it has applied its verdicts. It is for operators, and decides no call.
type books struct {
	reports bool
	// next is the first block that the worker has not applied, and executed the last in which one of its calls ran.
	next, executed uint64
	// sinceMs is when it fell behind, or last gained ground.
	sinceMs int64
}

func (k *books) append(out []byte) []byte {
	return codec.AppendUints(codec.AppendBool(out, k.reports), k.next, k.executed, uint64(k.sinceMs))
}

func readBooks(r *codec.Reader) books { return books{r.Bool(), r.Uint(), r.Uint(), r.Int()} }

func (k *books) behind() bool { return k.executed > 0 && k.executed >= k.next }

func (k *books) noteExecuted(height uint64, nowMs int64) {
	if !k.behind() {
		k.sinceMs = nowMs
	}
	k.executed = height
}

// takeApplied keeps the furthest report, since a worker's copies may each make one.
func (b *Block) takeApplied(w *workerRecord, op *txn.Op) event.Result {
	if next := min(op.Index, b.env.Height); next > w.books.next {
		w.books.next, w.books.sinceMs = next, b.nowMs
	}
	w.books.reports = op.Accept
	b.saveWorker(w)
	return event.Result{Code: event.Done}
}

// Unapplied lists the workers whose last report is short of their last executed call.
func (v *View) Unapplied() (behind []*ledgerv1.UnappliedVerdicts) {
	for _, service := range v.settings.Services {
		if service.Contract != Worker {
			continue
		}
		if k := v.worker(service.Name).books; k.reports && k.behind() {
			behind = append(behind, &ledgerv1.UnappliedVerdicts{
				Service: service.Name, From: k.next, Through: k.executed, SinceUnixMs: k.sinceMs,
			})
		}
	}
	return behind
}
