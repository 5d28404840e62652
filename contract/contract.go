// Package contract is what a service on a Ferry ledger is written against.
//
// Handlers run inside blocks, on every validator, and perhaps again after a reorg or a restart. They
// must be deterministic: no clock but Context.Now, no I/O, goroutines, randomness or map order, and
// no memory but their state. A handler that returns an error or panics leaves no trace: its writes,
// sends and logs are discarded together.
package contract

import (
	"errors"
	"fmt"
	"iter"
	"time"
)

// Contract is a service's handlers. Each is optional.
type Contract struct {
	// Send runs on the source when an app calls as this service, atomically with saving the call.
	// It is the place to lock escrow. An error refuses the call. Without it every call is allowed.
	Send func(Context, Call) error
	// Execute runs on the destination, in index order, and succeeds at most once for a call.
	// ErrNotReady holds the pair and asks again in a later block. Any other error rolls the call
	// back, and its text goes to the caller. Without it every call is refused.
	Execute func(Context, Call) (result []byte, err error)
	// Decode is the part of Execute that needs no state, such as parsing and checking. Execute finds its value in
	// Call.Decoded, and its error or panic counts as that of Execute, which then does not run. A node may run it ahead
	// of the call's turn, on any core, more than once, and for a call that is never executed. So it must depend on its
	// payload alone, and be safe for concurrent use. The payload is its own copy, which the value may point into.
	Decode func(payload []byte) (decoded any, err error)
	// Callback runs on the source for an executed call. Outcomes come in index order. After an
	// error the pair's outcomes wait, and the handler is retried until it succeeds or is waived.
	Callback func(Context, Outcome) error
	// Rollback is Callback for a call that was rolled back. It is the place to refund escrow.
	Rollback func(Context, Outcome) error
	// Abandon runs on the destination when a call that Execute deferred is cancelled, or reaches its deadline. It must
	// undo what Execute wrote. After ErrNotReady or a panic it is asked again each second. Any other error declines,
	// and the call stays pending. Without it, an Execute that defers a call and also writes or sends has failed.
	Abandon func(Context, Outcome) error
	// Propose runs in place of Send when an app makes a deal, and finds the legs in Call.Deal. A contract that has Send
	// and no Propose refuses every deal. Callback or Rollback then runs once, for the whole deal.
	Propose func(Context, Call) error
	// Prepare runs in place of Execute for a deal's leg. It must reserve all that Commit will need, since it is the
	// last chance to refuse. Without it every leg is refused.
	Prepare func(Context, Call) error
	// Commit or Abort follows each Prepare that succeeded, once, in no order. An error is retried each second.
	// Without both, a Prepare that writes, sends or defers has failed.
	Commit, Abort func(Context, Call) error
	// ReadsTerms says that Propose and Prepare check what they are given against Deal.Terms. The other legs count on
	// that, so without it the contract refuses every deal that has terms.
	ReadsTerms bool
	// ReadsAttachments says that Execute and Prepare heed Call.Attachments. Without it every call that has any
	// fails with no_attachments, and none of their documents is fetched.
	ReadsAttachments bool
	// Invoke runs for an app of the service's own ledger, and succeeds at most once for a key. An error refuses it.
	Invoke func(Context, Invocation) error
	// Timer runs once a timer is due. After ErrNotReady it is asked again each second. ErrNotPending ends the timer.
	// Any other error is reported, and retried until the handler succeeds or an admin waives the timer.
	Timer func(Context, Timer) error
	// Query answers a read of the service's finalized state, within a second.
	Query func(state Reader, input []byte) (output []byte, err error)

	// Version is 1 if zero. Raise it with any change to what a handler does. A ledger's state says which
	// version runs, and its admin moves it on with `ferry admin upgrade`.
	Version uint32
	// Previous is an earlier version. Keep it for as long as a ledger runs it.
	Previous *Contract
}

// Versions yields the contract and those before it, by falling version.
func (c Contract) Versions() iter.Seq2[uint32, Contract] {
	return func(yield func(uint32, Contract) bool) {
		for version := max(c.Version, 1); yield(version, c) && c.Previous != nil; {
			c = *c.Previous
			earlier := max(c.Version, 1)
			if earlier >= version {
				panic(fmt.Sprintf("contract: version %d has version %d as its Previous, which must be lower",
					version, earlier))
			}
			version = earlier
		}
	}
}

// ErrNotReady asks for the handler to be run again later. So does any error that wraps it.
var ErrNotReady = errors.New("not ready")

// ErrBusy is what Context.Send tells an Execute whose service has too many calls waiting for a callee that is stuck. To
// return it rolls the call back, and its caller may try again. If it waits, two ledgers may wait for each other.
var ErrBusy = errors.New("busy")

// Reader reads a service's own state.
type Reader interface {
	// Get returns a copy of the key's value, or nil if it has none.
	Get(key string) []byte
}

// Context is a handler's transaction. It is valid until the handler returns.
type Context interface {
	Reader
	// Set stores a copy of value. An empty value deletes the key.
	Set(key string, value []byte)
	Delete(key string)
	// Send makes a call from this service, under a key that the broker chooses. Contract.Send does
	// not run for it. Backpressure gives ErrBusy, or an error that wraps ErrNotReady. A Callback or Rollback
	// should record any error and return nil, or a peer that is retiring holds up its pair's later outcomes. If it,
	// or a Commit, Abort or Abandon, fails while the peer is suspended, frozen, full or gone, it is run again at once.
	// The call is then saved, and waits or is rolled back.
	Send(Request) (Call, error)
	// Defer leaves the long call of this Execute pending, if the handler succeeds. Its writes stay, its result is
	// dropped, and the pair goes on. For any other call it returns ErrNotLong. In Prepare it puts off the leg's vote.
	// It returns ErrBusy while the calls of the pair's Commit, Abort or Abandon keep a waitlist past its quota.
	Defer() error
	// Complete ends one of the service's pending calls, if the handler succeeds. It prepares or refuses a deferred leg.
	Complete(Completion) error
	// Attach gives the result of this Execute its attachments, if the handler succeeds. In Attach, Send and Complete,
	// each must be a document of the service's: see ErrNoDocument. One that is on its way gives ErrNotReady.
	Attach(...Attachment) error
	// After sets a timer, if the handler succeeds. The delay is 366 days at most, and the payload 1 KiB.
	After(delay time.Duration, payload []byte) error
	// Log adds a copy of data to the block's history, if the handler succeeds.
	Log(data []byte)
	// Now is the block's time.
	Now() time.Time
	Height() uint64
}

// Address names a service.
type Address struct{ Ledger, Service string }

func (a Address) String() string { return a.Ledger + "/" + a.Service }

// Pair is the unit of order.
type Pair struct {
	From, To Address
	Lane     uint8
}

// Request is a call that a handler wants to make.
type Request struct {
	To      Address
	Lane    uint8
	Payload []byte
	// Timeout is 10 minutes if zero, and 7 days at most.
	Timeout time.Duration
	// Long lets the destination defer the call, and end it at any time until its deadline. Its outcome then comes out
	// of index order.
	Long bool
	// Legs, in place of To, Lane and Payload, make the call a deal with two to eight other ledgers.
	Legs []Leg
	// Terms, of up to 1 KiB, say what a deal is about, and every leg sees them. All its ledgers need rules 7.
	Terms []byte `json:",omitempty"`
	// Attachments are up to 16 documents. Both ledgers need rules 7.
	Attachments []Attachment `json:",omitempty"`
}

// Call is a request with its place on a pair.
type Call struct {
	Pair
	Index uint64
	// Key is known on the source only. The call's Outcome carries it again.
	Key string
	// Payload is a copy, valid until the handler returns.
	Payload []byte
	// Decoded is, in Execute, what Contract.Decode made of the payload. No other run is given the same value.
	Decoded  any `json:"-"`
	Deadline time.Time
	// Waited is, in Execute, the block time since the call was first answered with ErrNotReady.
	Waited time.Duration
	// Long says that Execute may defer the call.
	Long bool
	// Deal is set for a deal, whose Pair and Index are its first leg's on the source.
	Deal *Deal
	// Attachments are whole and checked in this member's store before any handler sees them.
	Attachments []Attachment `json:",omitempty"`
}

// Outcome is the destination's verdict, proven to the source.
type Outcome struct {
	Pair
	Index uint64
	Key   string
	// Reason is Executed, or why the call was rolled back.
	Reason Reason
	// Result is what Execute returned, or text that explains the rollback. It is a copy, like Call.Payload.
	Result []byte
	// Deal is set for a deal. If a leg refused it, Reason and Result are that leg's.
	Deal *Deal
	// Agreed says that a destination is gone for good, and that the outcome rests on a settlement between the admins.
	Agreed bool
	// Attachments are the result's. They may still be on their way.
	Attachments []Attachment `json:",omitempty"`
}

// Reason is a verdict: Executed, or a cause of rollback.
type Reason uint8

// The values are part of the route format.
const (
	Executed Reason = iota
	Refused
	Expired
	Cancelled
	Stalled
	UnknownService
	NotAllowed
	Failed
	// Pending is the first verdict of a long call that was deferred. No Outcome has it.
	Pending
)

func (r Reason) String() string {
	names := [...]string{
		"executed", "refused", "expired", "cancelled", "stalled", "unknown service", "not allowed", "failed", "pending",
	}
	if int(r) >= len(names) {
		return "invalid"
	}
	return names[r]
}
