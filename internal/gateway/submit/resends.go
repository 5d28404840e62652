package submit

import (
	"hash/maphash"
	"slices"
	"time"

	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// maxResends of one call share its answer. Any more are calls like others.
const maxResends = 8

// resends has the calls that the gateway holds, each with the resends that wait for its answer.
//
// Apps resend when answers are slow, which is when the ledger can least afford to run a call again. Refusing the
// resend would cost as much, since its app must then withdraw the key to learn what became of the first attempt.
//
// Other operations are run again, unless a login is too short for any attempt to see its block. Then the next attempt
// takes over from one that was cut. That has had no answer yet, so nothing that has had one here comes after it.
type resends map[uint64]*heldCall

// A heldCall is found by a hash of its service and key. An attempt that has all the same is its resend.
type heldCall struct {
	token, service *Usage
	key            string
	place, content uint64
	cutAt          time.Time
	// follows says that it is a call that must follow another.
	follows bool
	resends []resend
}

type resend struct {
	box      *Mailbox
	position uint64
}

var hashSeed = maphash.MakeSeed()

// mayBeResend leaves out a call that must follow another, since its resend may succeed where it fails.
func mayBeResend(op *txn.Op) bool { return op.Kind == txn.Send && op.After == "" && op.Key != "" }

func placeOf(op *txn.Op) uint64 { return maphash.Comparable(hashSeed, [2]string{op.Service, op.Key}) }

func contentOf(op *txn.Op) uint64 {
	var h maphash.Hash
	h.SetSeed(hashSeed)
	maphash.WriteComparable(&h, op.Peer)
	maphash.WriteComparable(&h, op.Series)
	maphash.WriteComparable(&h, op.Long)
	_ = h.WriteByte(op.Lane)
	maphash.WriteComparable(&h, string(op.Terms))
	if op.Attachments != nil {
		maphash.WriteComparable(&h, string(op.Attachments.Append(nil)))
	}
	_, _ = h.Write(op.Body)
	return h.Sum64()
}

// sharedPlace is that of an operation whose attempts may share an answer.
func sharedPlace(op *txn.Op, box *Mailbox) (place uint64, shared bool) {
	if mayBeResend(op) {
		return placeOf(op), true
	} else if box.CutAt.IsZero() || op.Kind == txn.Send && op.Key == "" {
		return 0, false
	}
	return maphash.Bytes(hashSeed, op.Encode()), true
}

// join reports whether the operation is held already, and will be answered with that.
func (r resends) join(op *txn.Op, t *ticket, now time.Time) bool {
	place, shared := sharedPlace(op, t.box)
	if !shared {
		return false
	}
	held := r[place]
	if held == nil || held.token != t.box.token || held.service != t.service || held.key != op.Key ||
		held.content != contentOf(op) || !mayBeResend(op) && now.Before(held.cutAt) {
		return false
	}
	isCut := func(earlier resend) bool { return !earlier.box.CutAt.IsZero() && now.After(earlier.box.CutAt) }
	if held.resends = slices.DeleteFunc(held.resends, isCut); len(held.resends) == maxResends {
		return false
	}
	held.resends = append(held.resends, resend{t.box, t.position})
	return true
}

// hold returns nil unless later attempts can join the operation.
func (r resends) hold(op *txn.Op, t *ticket) *heldCall {
	place, shared := sharedPlace(op, t.box)
	if !shared || r[place] != nil {
		return nil
	}
	held := &heldCall{
		token: t.box.token, service: t.service, key: op.Key, place: place, content: contentOf(op), cutAt: t.box.CutAt,
		follows: op.After != "",
	}
	r[place] = held
	return held
}

// hold notes a call's key until unhold.
func (a *admission) hold(op *txn.Op, t *ticket) {
	if t.held = a.resends.hold(op, t); (t.held == nil || t.held.follows) && op.Kind == txn.Send && op.Key != "" {
		t.loose = placeOf(op)
		a.loose[t.loose]++
	}
}

func (a *admission) unhold(t *ticket, r *Reply) {
	a.resends.answer(t.held, *r)
	if t.loose == 0 {
		return
	}
	if a.loose[t.loose]--; a.loose[t.loose] == 0 {
		delete(a.loose, t.loose)
	}
}

// Holds reports whether a call waits for its block or in line.
func (s *Submitter) Holds(service, key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	place := placeOf(&txn.Op{Service: service, Key: key})
	return s.admission.resends[place] != nil || s.admission.loose[place] > 0
}

// answer gives a call's reply to its resends, which saved nothing themselves.
func (r resends) answer(held *heldCall, reply Reply) {
	if held == nil {
		return
	}
	if reply.Code == event.Saved {
		reply.Code = event.Known
	} else if held.follows && reply.Failure != nil {
		reply = Reply{Failure: cause.Unanswered("an earlier attempt was refused, and this one has not been tried")}
	}
	for _, waiting := range held.resends {
		reply.Position = waiting.position
		waiting.box.put(reply)
		waiting.box.Signal()
	}
	delete(r, held.place)
}
