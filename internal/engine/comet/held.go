package comet

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/hold"
)

// lagEvery is how often a node that holds deliveries measures how far it lags behind its peers.
const lagEvery = 5 * time.Second

// forwarded is a transaction on its way from the node that a client gave it to.
type forwarded struct {
	id hash
	// raw is nil if the peer has it, and need only be told its hash.
	raw      []byte
	carrier  string
	position uint64
	// since is when it began to wait for a turn.
	since time.Time
	// note, if set, is a message that keeps its place among the transactions, and is sent instead of one.
	note []byte
}

func (t forwarded) head(kind byte) []byte {
	return codec.AppendBytes(codec.AppendUints([]byte{kind}, t.position), t.carrier)
}

// A run is transactions that travel together.
type run struct {
	txs   []forwarded
	bytes int
}

func (r *run) add(t forwarded) { r.txs, r.bytes = append(r.txs, t), r.bytes+len(t.raw) }

func (r *run) full() bool { return r.bytes >= hold.MaxRunBytes || len(r.txs) >= hold.MaxRun }

// forward has a transaction reach the peers within a time if the links have room, and after those of its queue
// that came before it. It never blocks.
func (f *forwarder) forward(raw []byte, carrier string, within time.Duration) {
	id := f.bodies.addAdmitted(raw, unspread)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.held.add(forwarded{id: id, raw: raw, carrier: carrier})
	f.holding = f.holding || within > 0
	wait := within - f.greatestLag()
	switch {
	case wait <= 0 || f.held.full():
		f.release()
	case len(f.held.txs) == 1:
		f.alarm, f.due = time.AfterFunc(wait, f.releaseNow), time.Now().Add(wait)
	case wait < time.Until(f.due)-time.Millisecond:
		f.alarm.Reset(wait)
		f.due = time.Now().Add(wait)
	}
}

func (f *forwarder) releaseNow() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.release()
}

// release lets out what is held, or has it wait for its turn. It needs the lock.
func (f *forwarder) release() {
	if f.alarm != nil {
		f.alarm.Stop()
	}
	if len(f.held.txs) == 0 {
		return
	}
	roomy := len(f.waiting.queues) == 0 && f.hasRoom()
	for _, t := range f.held.txs {
		if roomy {
			f.letOut(t)
		} else {
			f.waiting.add(t)
		}
	}
	f.giveTurns()
	larger := min(f.held.bytes, hold.MaxRunBytes) > 2*f.measuredBytes
	if f.holding && (larger || time.Since(f.measured) > lagEvery) {
		f.measureLag()
	}
	f.held, f.holding = run{}, false
	f.wakeLinks()
}

// measureLag has each peer say how much later than this node's clock its own reads once it has taken a run. That is
// how much sooner to send, for a long link, a narrow one, a slow peer and a fast clock alike. It needs the lock.
func (f *forwarder) measureLag() {
	f.measured, f.measuredBytes = time.Now(), f.held.bytes
	head := codec.AppendUints([]byte{clockMessage}, uint64(f.measured.UnixMicro()))
	for _, to := range f.feeds {
		// A peer that does not read would be owed one for each time.
		to.fresh = slices.DeleteFunc(to.fresh, func(t forwarded) bool { return t.note != nil })
		to.owe(forwarded{note: head})
	}
}

func (f *forwarder) lag() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.greatestLag()
}

// greatestLag needs the lock. A peer that lies can only make this node hold for less.
func (f *forwarder) greatestLag() (greatest time.Duration) {
	for _, to := range f.feeds {
		greatest = max(greatest, to.lag)
	}
	return greatest
}

// take gives a peer's run to the mempool.
func (f *forwarder) take(from *feed, txs []forwarded) {
	if len(txs) > 1 && f.open.Load() {
		raws := make([][]byte, len(txs))
		for i, t := range txs {
			raws[i] = t.raw
		}
		f.host.CheckTogether(raws)
	}
	for _, t := range txs {
		f.offer(from, t.raw, t.carrier)
	}
}
