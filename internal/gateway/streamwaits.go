package gateway

import (
	"sync"
	"sync/atomic"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

const (
	// maxAwaitedBytes bounds what call streams hold for the calls whose records they are to send. A wait takes
	// waitBytes, and then its result too until that is sent. One token may have half.
	maxAwaitedBytes = 256 << 20
	waitBytes       = 512
)

// streamWaits are the calls whose records one call stream is to send when they settle. A wait begins before its call is
// submitted, so no outcome can slip past it and the ledger is never asked.
type streamWaits struct {
	gateway *gateway
	// own is the token's part of the allowance.
	own *atomic.Int64
	// signal wakes the stream's sender.
	signal func()

	mu sync.Mutex
	// open is by position.
	open    map[uint64]*streamWait
	ended   []*ferryv1.Settled
	charged int64
}

type streamWait struct {
	stop func()
	// promised says that the call's answer has announced its record.
	promised bool
}

// begin does nothing if there is no room. The call's answer then says so.
func (w *streamWaits) begin(position uint64, service, key string) {
	if !w.charge(waitBytes) {
		return
	}
	stop := w.gateway.waiters.watch(service, key, func(o *settled) {
		end := &ferryv1.Settled{Position: position}
		if w.charge(len(o.Result)) {
			end.Call = o.status(w.gateway.name)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		w.ended = append(w.ended, end)
		w.signal()
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open == nil {
		w.open = map[uint64]*streamWait{}
	}
	w.open[position] = &streamWait{stop: stop}
}

func (w *streamWaits) charge(bytes int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.charged += int64(bytes)
	fits := w.gateway.awaited.take(w.own, int64(bytes))
	if !fits {
		w.refund(int64(bytes))
	}
	return fits
}

func (w *streamWaits) refund(bytes int64) {
	w.charged -= bytes
	w.gateway.awaited.giveBack(w.own, bytes)
}

// remove takes out a wait. The caller must stop it, once it has let go of the mutex.
func (w *streamWaits) remove(position uint64, removed []*streamWait) []*streamWait {
	removed = append(removed, w.open[position])
	delete(w.open, position)
	w.refund(waitBytes)
	return removed
}

func stopAll(waits []*streamWait) {
	for _, wait := range waits {
		wait.stop()
	}
}

// promise marks the answers that a record will follow. A duplicate may have settled before its wait began.
func (w *streamWaits) promise(answers []*ferryv1.Answer) {
	var removed []*streamWait
	w.mu.Lock()
	for _, a := range answers {
		switch wait := w.open[a.Position]; {
		case wait == nil:
		case a.Fate == ferryv1.Fate_FATE_SAVED && !a.Duplicate:
			a.Waits, wait.promised = true, true
		default:
			removed = w.remove(a.Position, removed)
		}
	}
	w.mu.Unlock()
	stopAll(removed)
}

// takeEnded returns the outcomes that have come. The answers that saved their calls are in the mailbox by then.
func (w *streamWaits) takeEnded() (ended []*ferryv1.Settled) {
	w.mu.Lock()
	defer w.mu.Unlock()
	ended, w.ended = w.ended, nil
	return ended
}

// finish ends the waits for some outcomes, and returns those that were promised.
func (w *streamWaits) finish(ended []*ferryv1.Settled) (promised []*ferryv1.Settled) {
	var removed []*streamWait
	w.mu.Lock()
	for _, end := range ended {
		w.refund(int64(len(end.Call.GetResult())))
		if wait := w.open[end.Position]; wait != nil {
			if removed = w.remove(end.Position, removed); wait.promised {
				promised = append(promised, end)
			}
		}
	}
	w.mu.Unlock()
	stopAll(removed)
	return promised
}

// giveUp ends every wait with no record.
func (w *streamWaits) giveUp() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for position := range w.open {
		w.ended = append(w.ended, &ferryv1.Settled{Position: position})
	}
}

func (w *streamWaits) any() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.open) > 0
}

// close is for a stream that neither receives nor sends any more.
func (w *streamWaits) close() {
	for _, wait := range w.open {
		wait.stop()
	}
	w.refund(w.charged)
}
