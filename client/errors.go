package client

import (
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

var (
	// ErrUnknown marks a call that may or may not be saved. Send it again under the same key,
	// or Withdraw the key. Do not send it under a new one. It also marks an invocation, a completion or a cancel
	// that may have taken effect, or may yet.
	ErrUnknown = errors.New("its fate is unknown")
	// ErrClosed is the error of a client that was closed.
	ErrClosed = errors.New("client is closed")

	errSilent = errors.New("the gateway did not answer in time")
)

// Refusal is a gateway's or a ledger's no, once trying again would not help.
type Refusal struct {
	Cause   ferryv1.Cause
	Message string
	// TooLarge says that the content is over the terms with the other ledger, or more than a transaction holds.
	TooLarge bool
}

func (r *Refusal) Error() string { return "refused: " + r.Message }

// Is makes a refusal match ErrUnknown if it may hide a saved call: the key is forgotten, or the call's block is lost.
func (r *Refusal) Is(target error) bool {
	return target == ErrUnknown &&
		(r.Cause == ferryv1.Cause_CAUSE_FORGOTTEN || r.Cause == ferryv1.Cause_CAUSE_HISTORY_LOST)
}

func hasCause(err error, cause ferryv1.Cause) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Cause == cause
}

// CallError is the error of a call that was not seen to be saved. Unless it matches ErrUnknown, the
// call is not saved and never will be.
type CallError struct {
	// Key is empty if the client could not make one.
	Key string
	// Err is a *Refusal, or why the client stopped trying.
	Err     error
	unknown bool
}

func (e *CallError) Error() string {
	if e.unknown {
		return fmt.Sprintf("call %q: %v: %v", e.Key, ErrUnknown, e.Err)
	}
	return fmt.Sprintf("call %q is not saved: %v", e.Key, e.Err)
}

func (e *CallError) Unwrap() []error {
	if e.unknown {
		return []error{ErrUnknown, e.Err}
	}
	return []error{e.Err}
}

// halt is an error of the caller's own, which ends retries and is returned as it is.
type halt struct{ error }

// failureOf returns the gateway's account of an error, or nil if it gave none.
func failureOf(err error) *ferryv1.Failure {
	rpcErr, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	for _, detail := range rpcErr.Details() {
		message, _ := connectproto.UnmarshalErrorDetail(detail)
		if failure, ok := message.(*ferryv1.Failure); ok {
			return failure
		}
	}
	return nil
}

// unsendable reports whether a request has a string that is not UTF-8, which therefore never left.
func unsendable(err error) bool {
	_, is := errors.AsType[interface {
		error
		InvalidUTF8() bool
	}](err)
	return is
}

// transient reports whether the same request may succeed later or elsewhere.
func transient(err error, failure *ferryv1.Failure) bool {
	if failure != nil {
		return failure.Retry == ferryv1.Retry_RETRY_SAME_KEY
	}
	if _, ok := errors.AsType[halt](err); ok || unsendable(err) {
		return false
	}
	// A broken connection shows up under many codes, invalid argument among them. Only these two say
	// that the request itself is at fault: it is too large, or the peer is no gateway.
	code := connect.CodeOf(err)
	return code != connect.CodeResourceExhausted && code != connect.CodeUnimplemented
}

// sameEverywhere reports whether a passing failure is the ledger's own. Another gateway could then only be worse.
func sameEverywhere(failure *ferryv1.Failure) bool {
	switch failure.GetCause() {
	case ferryv1.Cause_CAUSE_UNSPECIFIED, ferryv1.Cause_CAUSE_UNAVAILABLE, ferryv1.Cause_CAUSE_GATEWAY_FULL,
		ferryv1.Cause_CAUSE_UNANSWERED:
		return false
	}
	return true
}

func explain(err error, failure *ferryv1.Failure) error {
	if failure != nil {
		return refusal(failure)
	}
	if own, ok := errors.AsType[halt](err); ok {
		return own.error
	}
	if unsendable(err) {
		return &Refusal{Cause: ferryv1.Cause_CAUSE_INVALID, Message: "a key, name or text of the request is not UTF-8"}
	}
	return err
}

func refusal(failure *ferryv1.Failure) *Refusal {
	return &Refusal{Cause: failure.GetCause(), Message: failure.GetMessage(), TooLarge: failure.GetTooLarge()}
}

func retryAfter(failure *ferryv1.Failure) time.Duration {
	return time.Duration(failure.GetRetryAfterMs()) * time.Millisecond
}
