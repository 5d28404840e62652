package broker

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// Beside ErrFrozen, these are Admit's answers to a transaction that may be sound.
var (
	// ErrDuplicate means that the ledger has it already, or that it is waiting.
	ErrDuplicate = route.ErrReplay
	// ErrGap means that something before it is missing.
	ErrGap = route.ErrGap
)

// The keys that Admit writes.
const (
	waitingRoute   = "r/" // peer: its receiver as it will be
	waitingSession = "s/" // session: its next sequence as it will be
	waitingRecord  = "n/" // member: the number of its record
)

// Admit is for a ledger that takes transactions first, and runs them all at the end of its block. It returns nil if
// this one may follow those that it has admitted since the view's block, which it remembers in waiting. That
// is a store of the caller's which starts each block empty. Its keys there begin with "r/", "s/" or "n/".
func (v *View) Admit(waiting Store, tx *Tx, now time.Time) error {
	if err := tx.CheckRules(v.settings.versions.Rules); err != nil {
		return err
	}
	switch {
	case v.Oversized(tx):
		return ErrTooLarge
	case tx.Batch != nil:
		return v.admitBatch(waiting, tx.Batch)
	case tx.Record != nil:
		return v.admitRecord(waiting, tx.Record)
	case tx.Delivery != nil:
		return v.admitProof(waiting, tx.Delivery.Seal.Source, tx, now)
	case tx.Announcement != nil:
		return v.admitProof(waiting, tx.Announcement.Ledger, tx, now)
	}
	return errors.New("the ledger does not take this kind of transaction")
}

// Oversized reports whether a peer's delivery or announcement is over the size in its terms, so that no block runs it.
func (v *View) Oversized(tx *Tx) bool {
	var peer *registry.Peer
	size := len(tx.Raw)
	switch {
	case tx.Delivery != nil:
		peer, size = v.settings.peers[tx.Delivery.Seal.Source], tx.Delivery.Size
	case tx.Announcement != nil:
		peer = v.settings.peers[tx.Announcement.Ledger]
	}
	return peer != nil && uint64(size) > peer.Accept.DeliveryBytes
}

func (v *View) admitBatch(waiting Store, batch *txn.Batch) error {
	known := v.Registry().IsAdmin(batch.Session.Signer)
	for _, gateway := range v.Registry().Gateways {
		known = known || gateway.Key == batch.Session.Signer
	}
	if !known {
		return ErrUnknownSigner
	}
	key := batch.Session.Append([]byte(waitingSession))
	queued, _ := binary.Uvarint(waiting.Get(key))
	switch next := max(queued, v.NextSequence(batch.Session)); {
	case next == 0:
		return ErrForgottenSession
	case batch.Sequence < next:
		return ErrDuplicate
	case batch.Sequence > next:
		return ErrGap
	}
	waiting.Set(key, codec.AppendUints(nil, batch.Sequence+1))
	return nil
}

// admitRecord lets a block have one record of each member, since that may change the key which signs the next (R20).
func (v *View) admitRecord(waiting Store, record *member.Record) error {
	key := []byte(waitingRecord + record.Name)
	queued, _ := binary.Uvarint(waiting.Get(key))
	switch err := v.Registry().Takes(v.broker.config.Ledger, record); {
	case errors.Is(err, member.ErrOld) || err == nil && queued >= record.Number:
		return ErrDuplicate
	case err != nil:
		return err
	case queued > 0:
		return ErrGap
	}
	waiting.Set(key, codec.AppendUints(nil, record.Number))
	return nil
}

// admitProof checks a delivery or an announcement against its route, as that will be after what is waiting.
func (v *View) admitProof(waiting Store, peer string, tx *Tx, now time.Time) error {
	receiver, frozen, known := v.Receiver(peer)
	if !known {
		return ErrUnknownPeer
	}
	key, included := []byte(waitingRoute+peer), receiver.Cursor
	if pending := waiting.Get(key); pending != nil {
		r := codec.NewReader(pending)
		frozen, receiver.Cursor = r.Bool(), route.ReadCursor(&r)
		receiver.Key, receiver.Root = route.HeldKey{Key: route.ReadKey(&r), Attester: r.Hash()}, route.ReadTrustRoot(&r)
	}
	if frozen {
		return ErrFrozen
	}
	receiver.NowMs = now.UnixMilli()
	var err error
	if tx.Delivery != nil {
		receiver, err = v.extend(receiver, included, tx)
	} else {
		receiver, err = receiver.Hear(v.broker.config.Verifier, tx.Announcement)
	}
	forked := errors.Is(err, route.ErrFork)
	if err != nil && !forked {
		return err
	}
	pending := receiver.Key.Append(receiver.Cursor.Append(codec.AppendBool(nil, forked)))
	waiting.Set(key, slices.Concat(pending, receiver.Key.Attester[:], receiver.Root.Encode()))
	return nil
}

// extend returns the receiver after a delivery. Evidence of a fork, which belongs in a block, gives route.ErrFork
// (R15).
func (v *View) extend(pending route.Receiver, included route.Cursor, tx *Tx) (route.Receiver, error) {
	seal, against := &tx.Delivery.Seal, pending
	if last := seal.Head.Segment; last <= included.Segment && last < pending.Cursor.Segment {
		against = v.Rewound(seal.Source, last)
		against.NowMs = pending.NowMs
	}
	intake, err := against.Check(v.broker.config.Verifier, tx.Delivery)
	if err != nil && !errors.Is(err, route.ErrFork) {
		return pending, err
	}
	// A contradiction from before a thaw freezes nobody, so it could be sent for ever to keep the true segments out.
	if v.Pardons(seal, intake.AttestedMs) {
		if pending.Cursor != included {
			return pending, ErrGap
		}
		if err := v.Rehearse()(tx); err != nil {
			return pending, err
		}
	}
	if err != nil {
		return pending, err
	}
	return intake.Next, nil
}
