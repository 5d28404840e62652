package broker

import (
	"fmt"

	"tidewater.example/ferry/contract"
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
}

// Work names the limit that the run counts against.
func (r Run) Work() Work { return Work{r.Service, r.Handler == "Send"} }

func (r Run) String() string {
	return fmt.Sprintf("%s of service %s, for index %d of %v -> %v lane %d, in block %d", r.Handler, r.Service, r.Index,
		r.Pair.From, r.Pair.To, r.Pair.Lane, r.Height)
}

// Watcher is told of each run, on the goroutine that makes the block. It cannot change a block's result.
type Watcher interface {
	Started(Run)
	// Panicked comes while the handler's stack is still there to be read.
	Panicked(cause any)
	Ended()
}

// Watch sets the broker's one watcher. It must be called before any block is made.
func (b *Broker) Watch(watcher Watcher) { b.watcher = watcher }

// watched runs a handler under guard, and counts it against its service's quota.
func (h *handlerContext) watched(handler func() error) *failure {
	b := h.block
	if q := b.quotaOf(Work{h.service, !h.queued}); q != nil {
		q.used++
	}
	watcher := b.broker.watcher
	if watcher == nil {
		return guard(&h.inBroker, b.wording(), handler, func(any) {})
	}
	watcher.Started(h.named())
	defer watcher.Ended()
	return guard(&h.inBroker, b.wording(), handler, watcher.Panicked)
}

func (h *handlerContext) named() Run {
	b := h.block
	run := Run{Height: b.env.Height, Service: h.service}
	if !h.queued {
		run.Handler, run.Pair, run.Index = "Send", b.addresses(h.sends[0].pair), h.sends[0].message.Index
		return run
	}
	run.Handler, run.Pair, run.Index = "Execute", b.addresses(h.stepping), h.stepping.done+1
	if h.stepping.source {
		run.Handler = h.settling
	}
	return run
}
