// Package cause words the failures that a gateway tells its apps: what went wrong, and whether to try again.
package cause

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/event"
)

var codes = map[ferryv1.Cause]connect.Code{
	ferryv1.Cause_CAUSE_INVALID:       connect.CodeInvalidArgument,
	ferryv1.Cause_CAUSE_BAD_TOKEN:     connect.CodeUnauthenticated,
	ferryv1.Cause_CAUSE_NOT_PERMITTED: connect.CodePermissionDenied,
	ferryv1.Cause_CAUSE_GATEWAY_FULL:  connect.CodeResourceExhausted,
	ferryv1.Cause_CAUSE_UNAVAILABLE:   connect.CodeUnavailable,
	ferryv1.Cause_CAUSE_BACKPRESSURE:  connect.CodeResourceExhausted,
	ferryv1.Cause_CAUSE_CONFLICT:      connect.CodeAlreadyExists,
	ferryv1.Cause_CAUSE_WITHDRAWN:     connect.CodeFailedPrecondition,
	ferryv1.Cause_CAUSE_OUT_OF_ORDER:  connect.CodeFailedPrecondition,
	ferryv1.Cause_CAUSE_CONTRACT:      connect.CodeFailedPrecondition,
	ferryv1.Cause_CAUSE_NOT_FOUND:     connect.CodeNotFound,
	ferryv1.Cause_CAUSE_FROZEN:        connect.CodeFailedPrecondition,
	ferryv1.Cause_CAUSE_CLOSED:        connect.CodeFailedPrecondition,
	ferryv1.Cause_CAUSE_NOT_SETTLED:   connect.CodeFailedPrecondition,
	ferryv1.Cause_CAUSE_FORGOTTEN:     connect.CodeOutOfRange,
	ferryv1.Cause_CAUSE_HISTORY_LOST:  connect.CodeDataLoss,
	ferryv1.Cause_CAUSE_UNANSWERED:    connect.CodeUnavailable,
	ferryv1.Cause_CAUSE_ERASED:        connect.CodeNotFound,
	ferryv1.Cause_CAUSE_IN_USE:        connect.CodeFailedPrecondition,
}

// refusals says what each of the ledger's refusals means to an app. The text is for one with no detail.
var refusals = map[event.Code]struct {
	cause ferryv1.Cause
	retry ferryv1.Retry
	text  string
}{
	event.Conflict: {
		ferryv1.Cause_CAUSE_CONFLICT, ferryv1.Retry_RETRY_NEW_KEY, "a call with other content is saved under this key",
	},
	event.Barred: {ferryv1.Cause_CAUSE_WITHDRAWN, ferryv1.Retry_RETRY_NEW_KEY, "the key was withdrawn"},
	event.AfterMissing: {
		ferryv1.Cause_CAUSE_OUT_OF_ORDER, ferryv1.Retry_RETRY_SAME_KEY,
		"the call named by after is not saved on this pair",
	},
	event.UnknownService: {ferryv1.Cause_CAUSE_NOT_FOUND, ferryv1.Retry_RETRY_NEVER, "the service is not registered"},
	event.UnknownPeer: {
		ferryv1.Cause_CAUSE_NOT_FOUND, ferryv1.Retry_RETRY_NEVER, "the other ledger is not a registered peer",
	},
	event.TooLarge: {
		ferryv1.Cause_CAUSE_INVALID, ferryv1.Retry_RETRY_NEVER,
		"it is larger than the terms with the other ledger allow",
	},
	event.Full: {
		ferryv1.Cause_CAUSE_BACKPRESSURE, ferryv1.Retry_RETRY_SAME_KEY, "too many calls are unsettled",
	},
	event.PeerFrozen: {
		ferryv1.Cause_CAUSE_FROZEN, ferryv1.Retry_RETRY_NEVER, "the other ledger is frozen until an admin thaws it",
	},
	event.PeerClosed: {
		ferryv1.Cause_CAUSE_CLOSED, ferryv1.Retry_RETRY_NEVER,
		"the other ledger is suspended, or one of the two is leaving",
	},
	event.Declined: {
		ferryv1.Cause_CAUSE_CONTRACT, ferryv1.Retry_RETRY_NEVER, "the service's contract declined the call",
	},
	event.NotFound: {ferryv1.Cause_CAUSE_NOT_FOUND, ferryv1.Retry_RETRY_NEVER, "there is no such call"},
	event.TooLate:  {ferryv1.Cause_CAUSE_INVALID, ferryv1.Retry_RETRY_NEVER, "it is too late"},
	event.Forgotten: {
		ferryv1.Cause_CAUSE_FORGOTTEN, ferryv1.Retry_RETRY_NEVER,
		"unknown: the key is older than the ledger's key window, and may have a call; look it up",
	},
	event.Postdated: {
		ferryv1.Cause_CAUSE_INVALID, ferryv1.Retry_RETRY_NEVER,
		"the key's date is over a minute ahead of the ledger's clock",
	},
	event.Revoked: {ferryv1.Cause_CAUSE_BAD_TOKEN, ferryv1.Retry_RETRY_NEVER, "the token is revoked or expired"},
	event.Unsupported: {
		ferryv1.Cause_CAUSE_BACKPRESSURE, ferryv1.Retry_RETRY_SAME_KEY, "the other ledger has not named the feature",
	},
	event.Erased: {ferryv1.Cause_CAUSE_ERASED, ferryv1.Retry_RETRY_NEVER, "the document is erased"},
	event.InUse:  {ferryv1.Cause_CAUSE_IN_USE, ferryv1.Retry_RETRY_NEVER, "a call that has the document is open"},
	event.Rejected: {
		ferryv1.Cause_CAUSE_NOT_PERMITTED, ferryv1.Retry_RETRY_NEVER, "the ledger does not allow it",
	},
}

// strangerRetry is the pause for a call to a peer that has named no features. Rules 5 soon stop advising one, though
// the peer may only be out of reach.
const strangerRetry = time.Second

// OfRefusal explains a refusal in a block.
func OfRefusal(result *event.Result) *ferryv1.Failure {
	meaning := refusals[result.Code]
	// A contract's error text may be any bytes, and one bad string would spoil a whole response.
	message := strings.Clone(strings.ToValidUTF8(cmp.Or(result.Detail, meaning.text), "\uFFFD"))
	if result.RetryAfter > 0 || result.Code == event.Unsupported {
		return Retryable(meaning.cause, cmp.Or(result.RetryAfter, strangerRetry), message)
	}
	return &ferryv1.Failure{
		Cause: meaning.cause, Retry: meaning.retry, Message: message, TooLarge: result.Code == event.TooLarge,
	}
}

// Final is a failure that no retry mends.
func Final(cause ferryv1.Cause, format string, args ...any) *ferryv1.Failure {
	return &ferryv1.Failure{
		Cause: cause, Retry: ferryv1.Retry_RETRY_NEVER,
		Message: strings.ToValidUTF8(fmt.Sprintf(format, args...), "\uFFFD"),
	}
}

// Invalid is for a bad request.
func Invalid(format string, args ...any) *ferryv1.Failure {
	return Final(ferryv1.Cause_CAUSE_INVALID, format, args...)
}

// Retryable is a failure after which the same key may be sent again.
func Retryable(cause ferryv1.Cause, after time.Duration, message string) *ferryv1.Failure {
	return &ferryv1.Failure{
		Cause: cause, Retry: ferryv1.Retry_RETRY_SAME_KEY, RetryAfterMs: uint32(after.Milliseconds()), Message: message,
	}
}

// Unavailable is for what another gateway may be able to do.
func Unavailable(message string) *ferryv1.Failure {
	return Retryable(ferryv1.Cause_CAUSE_UNAVAILABLE, 100*time.Millisecond, message)
}

// Forgotten is for a key that neither the ledger's state nor its history has.
func Forgotten() *ferryv1.Failure {
	return Final(ferryv1.Cause_CAUSE_FORGOTTEN,
		"unknown: the key is older than the ledger's key window, and no outcome near its date has it")
}

// Unanswered is for an operation whose fate is unknown.
func Unanswered(why string) *ferryv1.Failure {
	return Retryable(ferryv1.Cause_CAUSE_UNANSWERED,
		0, "unknown: "+why+"; it may still take effect, so send it again unchanged")
}

// Error is a failure as an RPC error.
func Error(failure *ferryv1.Failure) error { return ErrorWithCode(codes[failure.Cause], failure) }

// Of returns the failure that an error was made from, or nil.
func Of(err error) *ferryv1.Failure {
	if rpcErr, is := errors.AsType[*connect.Error](err); is && len(rpcErr.Details()) > 0 {
		detail, _ := connectproto.UnmarshalErrorDetail(rpcErr.Details()[0])
		failure, _ := detail.(*ferryv1.Failure)
		return failure
	}
	return nil
}

// InvalidError is Invalid as an RPC error.
func InvalidError(format string, args ...any) error { return Error(Invalid(format, args...)) }

// ErrorWithCode is Error under another code than the cause's own.
func ErrorWithCode(code connect.Code, failure *ferryv1.Failure) error {
	detail, _ := connectproto.NewErrorDetail(failure) // Without a detail the error still has its code.
	return connect.NewError(code, failure.Message).WithDetail(detail)
}

// ErrorForKey is Error for a request about one key. Failures may be shared, so it changes a copy.
func ErrorForKey(failure *ferryv1.Failure, key string) error {
	failure = proto.CloneOf(failure)
	failure.Key = fmt.Sprintf("%.128s", key)
	return Error(failure)
}
