package event

import (
	"iter"
	"math"
	"time"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// Code is the answer to one operation. From Conflict on, it is a refusal, which changed nothing but the admins' log.
type Code uint8

// The values are part of the stored format.
const (
	// Saved means that this Send saved its call.
	Saved Code = iota + 1
	// Known answers a Send or Withdraw whose key already has its call.
	Known
	// Done answers a Withdraw whose key is barred, and a Cancel, Vote or Admin that took effect.
	Done
	// Conflict means that the key has a call with other content.
	Conflict
	// Barred means that the key was withdrawn.
	Barred
	// AfterMissing means that the after key has no call on this pair.
	AfterMissing
	UnknownService
	UnknownPeer
	// TooLarge means that the payload or result is over the terms with the peer.
	TooLarge
	// Full is backpressure (R8); it comes with RetryAfter.
	Full
	// PeerFrozen lasts until an admin thaws the peer (R15).
	PeerFrozen
	// Declined means that the service's Send handler failed.
	Declined
	// NotFound means that there is no such call to cancel or vote on.
	NotFound
	// TooLate answers a Cancel or Vote for a call that is decided, a second vote that differs, or one of an old round.
	TooLate
	// Rejected answers an operation that its signer may not make, or an admin's change that is not valid.
	Rejected
	// Forgotten means that a dated key is behind the horizon. It never saves a call, and may have had one.
	Forgotten
	// Postdated means that a key's date is too far ahead.
	Postdated
	// PeerClosed means that the peer is suspended, or that it or this ledger is leaving (R21).
	PeerClosed
	// Revoked means that the operation came under a token that is no longer registered (R25).
	Revoked
	// Unsupported means that the peer has not named a feature (R26). With RetryAfter, it is being asked.
	Unsupported
	// Proposed means that an admin's change is recorded, and waits for approvals (G1). Index is its number.
	Proposed
)

const (
	// Erased means that the service's copy of a document is.
	Erased Code = 45 + iota
	// InUse means that a document cannot be erased yet.
	InUse
)

// Refusal reports whether the operation was refused.
func (c Code) Refusal() bool { return c >= Conflict }

// Result is the answer to one operation.
type Result struct {
	Code Code
	// Place is the key's call, for Known and Conflict. For Saved only its Index is set.
	Place
	// SavedHeight goes with Known and Conflict.
	SavedHeight uint64
	// RetryAfter is positive if the same operation may succeed later.
	RetryAfter time.Duration
	// Detail explains a refusal, and names the limit.
	Detail string
}

// BatchResult answers every operation of a batch that ran, in order.
type BatchResult struct {
	Session  txn.Session
	Sequence uint64
	Results  []Result
}

// AppendTo adds the results to their section.
func (b *BatchResult) AppendTo(section []byte) []byte {
	return record(section, func(out []byte) []byte {
		out = codec.AppendUints(b.Session.Append(out), b.Sequence, uint64(len(b.Results)))
		for i := range b.Results {
			out = b.Results[i].appendTo(out)
		}
		return out
	})
}

// Results decodes a section.
func Results(section []byte) iter.Seq2[BatchResult, error] {
	return records(section, func(r *codec.Reader) BatchResult {
		batch := BatchResult{
			Session: txn.ReadSession(r), Sequence: r.Uint(), Results: make([]Result, r.UpTo(limit.BatchOps)),
		}
		for i := range batch.Results {
			batch.Results[i].read(r)
		}
		return batch
	})
}

func (r *Result) appendTo(out []byte) []byte {
	out = append(out, byte(r.Code))
	if r.Code == Saved {
		return codec.AppendUints(out, r.Index)
	}
	out = codec.AppendUints(r.Append(out), r.SavedHeight, uint64(r.RetryAfter.Milliseconds()))
	return codec.AppendBytes(out, r.Detail)
}

func (r *Result) read(in *codec.Reader) {
	r.Code = Code(in.Byte())
	if r.Code == Saved {
		r.Index = in.Uint()
		return
	}
	r.Place, r.SavedHeight = ReadPlace(in), in.Uint()
	r.RetryAfter, r.Detail = time.Duration(in.UpTo(math.MaxInt64/1_000_000))*time.Millisecond, in.Text()
}
