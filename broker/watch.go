package broker

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/skip"
)

// Run names one run of a contract's handler.
type Run struct {
	Height uint64
	// Service is the one whose handler runs.
	Service string
	// Handler is the name of its field in contract.Contract.
	Handler string
	Pair    contract.Pair
	Index   uint64
	// Key is set for a Send, a Propose or an Invoke.
	Key string
	// DeadlineMs is set for an Execute or a Prepare.
	DeadlineMs int64
	// Metered says that the handler is a module's, which always ends, however slow the machine is.
	Metered bool
	mark    mark
}

// mark tells a timer or a saved call from any other that gets its number once its block is lost (R23). It is zero
// for a call whose index is final on another ledger.
type mark [skip.MarkBytes]byte

func (b *Block) markOf(ms int64, key string, content route.Hash) mark {
	var room [128]byte
	sum := sha256.Sum256(append(codec.AppendUints(append(room[:0], content[:]...), uint64(ms)), key...))
	return mark(sum[:])
}

// Call names the run in any block.
func (r Run) Call() skip.Call {
	if r.forApp() {
		return skip.Call{Handler: r.Handler, Pair: r.Pair, Key: r.Key}
	}
	call := skip.Call{Handler: r.Handler, Pair: r.Pair, Index: r.Index}
	if r.mark != (mark{}) {
		call.Key = hex.EncodeToString(r.mark[:])
	}
	return call
}

// Order is the one that would skip the run, unsigned.
func (r Run) Order() skip.Order { return skip.Order{Height: r.Height, Call: r.Call()} }

// Work names the limit that the run counts against.
func (r Run) Work() Work { return Work{r.Service, r.forApp()} }

func (r Run) forApp() bool { return skip.Call{Handler: r.Handler}.ByKey() }

func (r Run) String() string {
	return fmt.Sprintf("%s of service %s, for index %d of %v -> %v lane %d, in block %d", r.Handler, r.Service, r.Index,
		r.Pair.From, r.Pair.To, r.Pair.Lane, r.Height)
}

// Watcher is told of each run, on the goroutine that makes the block. It cannot change a block's result.
type Watcher interface {
	// Started may stop the block by panicking with a kv.Failure.
	Started(Run)
	// Panicked comes while the handler's stack is still there to be read.
	Panicked(cause any)
	// Reading comes before and after each stretch of a run in which the broker may wait for the state.
	Reading()
	Ended()
}

// Watch sets the broker's one watcher. It must be called before any block is made.
func (b *Broker) Watch(watcher Watcher) { b.watcher = watcher }

// watched runs a handler under guard, unless it is to be skipped, and counts it against its service's quota.
func (h *handlerContext) watched(handler func() error) *failure {
	b := h.block
	if len(b.skipping.orders) > 0 && b.skips(h.named()) {
		return skipped
	}
	if q := b.quotaOf(Work{h.service, !h.queued}); q != nil {
		q.charge()
	}
	watcher := b.broker.watcher
	if watcher == nil {
		return guard(&h.inBroker, placeless, handler, func(any) {})
	}
	run := h.named()
	run.Metered = b.service(h.service).deployment != nil
	watcher.Started(run)
	defer watcher.Ended()
	return guard(&h.inBroker, placeless, handler, watcher.Panicked)
}

func (h *handlerContext) named() Run {
	if h.isAside() {
		return h.aside
	}
	b := h.block
	run := Run{Height: b.env.Height, Service: h.service}
	if !h.queued {
		run.Handler, run.Pair, run.Index = "Send", b.addresses(h.sends[0].pair), h.sends[0].message.Index
		if run.Key = h.sends[0].key; h.sends[0].deal != nil {
			run.Handler = "Propose"
		}
		return run
	}
	run.Handler, run.Pair, run.Index, run.mark = h.running, b.addresses(h.stepping), h.index, h.mark
	run.DeadlineMs = h.deadlineMs
	return run
}
