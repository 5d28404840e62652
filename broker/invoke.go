package broker

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// invocationsOf gives a name that no service has, so these keys are apart from those of calls.
func invocationsOf(service string) string { return service + "/" }

func (s *state) isWithdrawn(service, key string) bool {
	return s.keyed(new(idOf(service, key)), service, key).barred
}

// invocation has, as its savedHeight, the block in which one succeeded under the key, or zero.
func (s *state) invocation(service, key string) keyed {
	keySpace := invocationsOf(service)
	return s.keyed(new(idOf(keySpace, key)), keySpace, key)
}

// barOf gives the record for a key that a withdrawal has found neither used nor forgotten.
func (b *Block) barOf(withdrawal *txn.Op) []byte {
	if !b.settings.isGuarded() {
		return barredKey
	}
	return placedBar(b.invocation(withdrawal.Service, withdrawal.Key).savedHeight, b.env.Height)
}

// invoke runs a contract's Invoke handler, unless its key shows that it has succeeded before (L5).
func (b *Block) invoke(op *txn.Op) event.Result {
	keySpace := invocationsOf(op.Service)
	id, digest := idOf(keySpace, op.Key), txn.ContentDigest(contract.Address{}, 0, op.Body)
	switch known := b.keyed(&id, keySpace, op.Key); {
	case known.saved() && known.digest != shortDigest(digest[:]):
		return refuse(event.Conflict, "the key belongs to an invocation with another payload")
	case known.saved():
		return event.Result{Code: event.Known, SavedHeight: known.savedHeight}
	case known.forgotten:
		return refuse(event.Forgotten, "unknown: the key is older than the ledger's key window, and may have been used")
	case b.postdated(&id):
		return event.Result{Code: event.Postdated}
	case b.isWithdrawn(op.Service, op.Key):
		return refuse(event.Barred, "the key was withdrawn")
	}
	service := b.service(op.Service)
	switch {
	case service == nil:
		return b.unknownService(op.Service)
	case service.handlers.Invoke == nil:
		return refuse(event.Declined, "the contract of %s has no Invoke handler", op.Service)
	case b.env.Proposal.DiskLow:
		return shortOfDisk
	}
	if why := b.noRunForApp(service); why != "" {
		return event.Result{Code: event.Full, RetryAfter: b.retryAfter(), Detail: why}
	}
	h := b.openAside(Run{Service: op.Service, Handler: "Invoke", Pair: b.ownPair(op.Service), Key: op.Key}, false)
	if refusal := h.refuseRested(); refusal.Code.Refusal() {
		return refusal
	}
	token, _ := splitOrigin(b.origin)
	h.asideParent = b.origin
	if failed := h.run(func() error {
		return service.handlers.Invoke(h, contract.Invocation{Key: op.Key, Token: token, Payload: h.lend(op.Body)})
	}); failed != nil {
		return b.declined(failed)
	}
	// The record is that of a call, with index 1 on no pair.
	b.setKey(&id, 0, 1, &callRecord{savedHeight: b.env.Height, digest: digest}, txn.AfterDigest{})
	if b.noteKey(&id); id.dated() {
		b.forgetLater(&id)
	}
	return event.Result{Code: event.Done}
}

// ownPair names a run that belongs to no call.
func (b *Block) ownPair(service string) contract.Pair {
	own := contract.Address{Ledger: b.broker.config.Ledger, Service: service}
	return contract.Pair{From: own, To: own}
}
