package broker

import (
	"errors"
	"fmt"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// What the broker says in its state, in receipts and to contracts is hashed, so it is one of these codes and
// never a sentence. Their spelling is part of the rules. docs/review/protocol.md explains each.
const (
	codeNoHandler      = "no_execute_handler"
	codeResultTooLarge = "result_too_large"
	codeWritesTooLarge = "writes_too_large"
	codePanic          = "panic"
	codeMissingHandler = "missing_handler"
	codeSkipped        = "skipped"

	codeTooManySends    = "too_many_sends"
	codeInvalidRequest  = "invalid_request"
	codeUnknownPeer     = "unknown_peer"
	codePayloadTooLarge = "payload_too_large"
	codeWindowFull      = "window_full"
	codePeerFrozen      = "peer_frozen"
	codeUnsupported     = "unsupported"
	codeTooManyTimers   = "too_many_timers"
	codePeerClosed      = "peer_closed"

	codeNoDeals  = "no_deals"
	codeNoTerms  = "no_terms"
	codeDisowned = "disowned"
)

var (
	errNoDeals = errors.New(codeNoDeals)
	errNoTerms = errors.New(codeNoTerms)
)

// sendError is what a handler hears when its call is refused.
func sendError(refusal event.Result) error {
	switch {
	case refusal.Code == event.PeerFrozen:
		return fmt.Errorf("%w: %s", contract.ErrNotReady, codePeerFrozen)
	case refusal.Code == event.Unsupported && refusal.RetryAfter > 0:
		return fmt.Errorf("%w: %s", contract.ErrNotReady, codeUnsupported)
	case refusal.Code == event.Unsupported:
		return errors.New(codeUnsupported)
	case refusal.RetryAfter > 0:
		return fmt.Errorf("%w: %s", contract.ErrNotReady, codeWindowFull)
	case refusal.Code == event.NotFound:
		return contract.ErrNoDocument
	case refusal.Code == event.Erased:
		return contract.ErrErased
	case refusal.Code == event.UnknownPeer:
		return errors.New(codeUnknownPeer)
	case refusal.Code == event.PeerClosed:
		return errors.New(codePeerClosed)
	case refusal.Code == event.TooLarge && refusal.Detail == codeTooManySends:
		return errors.New(codeTooManySends)
	case refusal.Code == event.TooLarge:
		return errors.New(codePayloadTooLarge)
	}
	return errors.New(codeInvalidRequest)
}

// Why a peer is frozen (R15).
const (
	frozenForFork   = "fork"
	frozenForAck    = "ack"
	frozenForOrder  = "order"
	frozenForTerms  = "terms"
	frozenForFormat = "format"
)

// The contradictions that have codes of their own. Any other is one of format.
var (
	errAck   = errors.New("it acks a segment that this ledger never made")
	errOrder = errors.New("it sends a message out of order")
	errTerms = errors.New("it goes over a size or a window in the terms")
)

func freezeCode(contradiction error) string {
	switch {
	case errors.Is(contradiction, route.ErrFork):
		return frozenForFork
	case errors.Is(contradiction, errAck):
		return frozenForAck
	case errors.Is(contradiction, errOrder):
		return frozenForOrder
	case errors.Is(contradiction, errTerms):
		return frozenForTerms
	}
	return frozenForFormat
}

// whyFrozen words a stored code. A record from before there were codes holds its own sentence.
func whyFrozen(stored string) string {
	switch stored {
	case frozenForGood:
		return "" // That is no fault, and has a field of its own.
	case frozenForFork:
		return route.ErrFork.Error()
	case frozenForAck:
		return errAck.Error()
	case frozenForOrder:
		return errOrder.Error()
	case frozenForTerms:
		return errTerms.Error()
	case frozenForFormat:
		return "a message or a trust root is malformed"
	}
	return stored
}
