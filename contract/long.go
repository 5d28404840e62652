package contract

import (
	"errors"
	"time"
)

// The errors of Context.Defer and Context.Complete that a contract may want to tell from others.
var (
	// ErrNotLong means that the handler is not the Execute of a long call.
	ErrNotLong = errors.New("not_long")
	// ErrNotPending means that the call has ended, or that this service never deferred it.
	ErrNotPending = errors.New("not_pending")
)

// Completion ends a call that Execute deferred.
type Completion struct {
	Pair
	Index uint64
	// Refuse rolls the call back. The handler must itself undo whatever Execute wrote.
	Refuse bool
	// Result goes to the caller: the result, or the reason for refusing.
	Result []byte
	// Attachments go with the result of a call that is executed, and is no leg.
	Attachments []Attachment `json:",omitempty"`
}

// Invocation is an app's request to a contract on its own ledger.
type Invocation struct {
	// Key is unique among the service's invocations.
	Key string
	// Token is the name of the token that the app used.
	Token string
	// Payload is a copy, valid until the handler returns.
	Payload []byte
}

// Timer is one that Context.After set.
type Timer struct {
	// Due is the time that was asked for, moved by any jump of the ledger's clock. The block's is no earlier.
	Due time.Time
	// Payload is a copy, valid until the handler returns.
	Payload []byte
}
