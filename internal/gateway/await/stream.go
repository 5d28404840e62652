package await

import (
	"sync"
	"sync/atomic"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/quota"
)

// WaitBytes is what a wait takes of the allowance. It then takes its result too, until that is sent.
const WaitBytes = 512

// Stream has the calls whose records one call stream is to send when they settle. A wait begins before its call is
// submitted, so no outcome can slip past it and the ledger is never asked.
type Stream struct {
	ledger  string
	waiters *Waiters
	room    *quota.Allowance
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

// Stream returns the waits of one call stream, which are charged to its token's own part of the room.
func (w *Waiters) Stream(ledger string, room *quota.Allowance, own *atomic.Int64, signal func()) *Stream {
	return &Stream{ledger: ledger, waiters: w, room: room, own: own, signal: signal}
}

type streamWait struct {
	stop func()
	// promised says that the call's answer has announced its record.
	promised bool
}

// Begin does nothing if there is no room. The call's answer then says so.
func (w *Stream) Begin(position uint64, service, key string) {
	if !w.charge(WaitBytes) {
		return
	}
	stop := w.waiters.watch(service, key, func(o *Settled) {
		end := &ferryv1.Settled{Position: position}
		if w.charge(len(o.Result)) {
			end.Call = o.Record(w.ledger)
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

func (w *Stream) charge(bytes int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.charged += int64(bytes)
	fits := w.room.Take(w.own, int64(bytes))
	if !fits {
		w.refund(int64(bytes))
	}
	return fits
}

func (w *Stream) refund(bytes int64) {
	w.charged -= bytes
	w.room.GiveBack(w.own, bytes)
}

// remove takes out a wait. The caller must stop it, once it has let go of the mutex.
func (w *Stream) remove(position uint64, removed []*streamWait) []*streamWait {
	removed = append(removed, w.open[position])
	delete(w.open, position)
	w.refund(WaitBytes)
	return removed
}

func stopAll(waits []*streamWait) {
	for _, wait := range waits {
		wait.stop()
	}
}

// Promise marks the answers that a record will follow. A duplicate may have settled before its wait began.
func (w *Stream) Promise(answers []*ferryv1.Answer) {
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

// TakeEnded returns the outcomes that have come. The answers that saved their calls are in the mailbox by then.
func (w *Stream) TakeEnded() (ended []*ferryv1.Settled) {
	w.mu.Lock()
	defer w.mu.Unlock()
	ended, w.ended = w.ended, nil
	return ended
}

// Finish ends the waits for some outcomes, and returns those that were promised.
func (w *Stream) Finish(ended []*ferryv1.Settled) (promised []*ferryv1.Settled) {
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

// GiveUp ends every wait with no record.
func (w *Stream) GiveUp() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for position := range w.open {
		w.ended = append(w.ended, &ferryv1.Settled{Position: position})
	}
}

// Any reports whether a wait is open.
func (w *Stream) Any() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.open) > 0
}

// Close is for a stream that neither receives nor sends any more.
func (w *Stream) Close() {
	for _, wait := range w.open {
		wait.stop()
	}
	w.refund(w.charged)
}
