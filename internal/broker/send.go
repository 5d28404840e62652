package broker

import (
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/event"
	"tidewater.example/ferry/internal/route"
	"tidewater.example/ferry/internal/txn"
)

// retryAfterBlocks is short, because a full window clears at the pace of blocks.
const retryAfterBlocks = 3

// send is a call that has its index and its slots, but is not saved until its handler succeeds (R2).
type send struct {
	pair    *pair
	message route.Message
	key     string
	digest  route.Hash
}

// send runs an app's call under its key (R7).
func (b *Block) send(op *txn.Op) event.Result {
	switch known := b.keyed(op.Service, op.Key); {
	case known.barred:
		return refuse(event.Barred, "the key was withdrawn")
	case known.pair != nil:
		result, digest := b.known(known)
		if digest != op.Digest {
			result.Code, result.Detail = event.Conflict, "the key belongs to a call with other content"
		}
		return result
	}
	service := b.settings.services[op.Service]
	if service == nil {
		return b.unknownService(op.Service)
	}
	h := b.open(op.Service, false)
	call, refusal := h.reserve(op)
	if refusal.Code.Refusal() {
		return refusal
	}
	if service.handlers.Send == nil {
		h.commit()
	} else if failed := h.run(func() error {
		call.Payload = h.lend(call.Payload)
		return service.handlers.Send(h, call)
	}); failed != nil {
		result := event.Result{Code: event.Declined, Detail: failed.text}
		if failed.notReady {
			result.RetryAfter = b.retryAfter()
		}
		return result
	}
	return event.Result{Code: event.Saved, Place: event.Place{Index: call.Index}}
}

func (b *Block) retryAfter() time.Duration {
	return max(time.Millisecond, retryAfterBlocks*b.env.Interval)
}

// diskRetryAfter is long, because each refusal is recorded on that disk too.
const diskRetryAfter = 10 * time.Second

func (b *Block) unknownService(name string) event.Result {
	return refuse(event.UnknownService, "%s has no service %s", b.broker.config.Ledger, name)
}

func (b *Block) known(k keyed) (event.Result, route.Hash) {
	record := b.call(k.pair, k.index)
	return event.Result{Code: event.Known, Place: k.pair.place(k.index), SavedHeight: record.savedHeight}, record.digest
}

// reserve gives a call its index and slots, or refuses it (R8).
func (h *handlerContext) reserve(op *txn.Op) (contract.Call, event.Result) {
	b, size := h.block, uint64(len(op.Body))
	routes := b.routesWith(op.Peer.Ledger)
	switch {
	case routes == nil:
		return contract.Call{}, refuse(event.UnknownPeer, "%s is not a peer of %s", op.Peer.Ledger, b.broker.config.Ledger)
	case size > routes.peer.Send.PayloadBytes:
		return contract.Call{}, refuse(event.TooLarge, "the payload is %d bytes, and %s takes %d at most", size, op.Peer.Ledger, routes.peer.Send.PayloadBytes)
	case routes.frozen != "":
		return contract.Call{}, event.Result{Code: event.PeerFrozen, Detail: op.Peer.Ledger + " is frozen: " + whyFrozen(routes.frozen)}
	}
	p := b.pair(routes, true, route.Pair{From: op.Service, To: op.Peer.Service, Lane: op.Lane})
	if op.After != "" && b.keyed(op.Service, op.After).pair != p {
		return contract.Call{}, refuse(event.AfterMissing, "the after key has no saved call on this pair")
	}
	if full := b.fullWindow(p, size, h.queued); full != "" {
		return contract.Call{}, event.Result{Code: event.Full, RetryAfter: b.retryAfter(), Detail: full}
	}
	if b.env.Proposal.DiskLow && !h.queued {
		return contract.Call{}, event.Result{Code: event.Full, RetryAfter: diskRetryAfter, Detail: "the ledger is short of disk space"}
	}
	p.outbound++
	for _, window := range b.windows(p) {
		window.calls, window.bytes = window.calls+1, window.bytes+size
	}
	timeout := op.Timeout
	if timeout == 0 {
		timeout = txn.DefaultTimeout
	}
	deadlineMs := b.nowMs + timeout.Milliseconds()
	message := route.Message{Kind: route.Call, Pair: p.name, Index: p.outbound, DeadlineMs: deadlineMs, Body: op.Body}
	h.sends = append(h.sends, send{p, message, op.Key, op.Digest})
	return contract.Call{Pair: b.addresses(p), Index: p.outbound, Key: op.Key, Payload: op.Body, Deadline: time.UnixMilli(deadlineMs).UTC()}, event.Result{}
}

func (b *Block) unreserve(s *send) {
	s.pair.outbound--
	for _, window := range b.windows(s.pair) {
		window.calls, window.bytes = window.calls-1, window.bytes-uint64(len(s.message.Body))
	}
}

func (b *Block) save(s *send) {
	p, index := s.pair, s.message.Index
	b.setCall(p, index, &callRecord{
		key: s.key, digest: s.digest, size: uint64(len(s.message.Body)),
		savedHeight: b.env.Height, savedMs: b.nowMs, deadlineMs: s.message.DeadlineMs,
	})
	place := p.place(index)
	b.set(b.keys.named(tagKey, p.name.From, s.key), place.Append(b.value[:0]))
	b.emit(outgoing{pair: p, message: s.message})
	if b.handler.queued {
		b.produced += len(s.message.Body)
	}
	p.routes.saved++
	b.stats.Saved++
	b.stats.Steps++
}

func (b *Block) withdraw(op *txn.Op) event.Result {
	if known := b.keyed(op.Service, op.Key); known.pair != nil {
		result, _ := b.known(known)
		return result
	}
	// The key is barred even if its service is not registered yet, since an earlier attempt may still be on its way.
	b.store.Set(b.keys.named(tagKey, op.Service, op.Key), barredKey)
	return event.Result{Code: event.Done}
}

// cancel only sends the request: the destination still decides (R4).
func (b *Block) cancel(op *txn.Op) event.Result {
	known := b.keyed(op.Service, op.Key)
	p := known.pair
	if p == nil {
		return refuse(event.NotFound, "the key has no saved call")
	}
	record := b.call(p, known.index)
	if record.cancelSent {
		return event.Result{Code: event.Done}
	}
	if known.index <= p.received {
		return refuse(event.TooLate, "the call is already decided")
	}
	record.cancelSent = true
	b.setCall(p, known.index, &record)
	b.emit(outgoing{pair: p, message: route.Message{Kind: route.Cancel, Pair: p.name, Index: known.index}})
	return event.Result{Code: event.Done}
}
