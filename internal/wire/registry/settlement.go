package registry

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// MostSettled bounds the calls of one Settlement, and so the work of its block. More take several.
	MostSettled = 20_000
	// MostCommitted is how many deals fill a Settlement that has no calls.
	MostCommitted = 3900

	settlementDomain = "ferry/settlement/v1"
)

// Settlement closes the routes with a peer that is gone for good, and gives open calls to it their outcomes (R29). The
// peer's admin signs it, and the ledger's own admins make it as they do any change.
type Settlement struct {
	Peer string `json:"peer"`
	// Heard is the link of the last segment that the ledger has taken from the peer. So a settlement holds for one
	// ledger, and only while that has heard no verdict which it might contradict.
	Heard Key `json:"heard"`
	// Committed lists the deals of which the peer has committed its leg, and may not have said so.
	Committed []Key `json:"committed,omitempty"`
	// Calls are in the order of their indices, on each pair.
	Calls []Agreed `json:"calls,omitempty"`

	// Signer is the key of the peer's record. In a network without records, it is the peer's admin key.
	Signer    Key    `json:"signer"`
	Signature []byte `json:"signature"`
}

// IsPreface reports whether the settlement is filled by committed deals. It leaves the routes open, since more follow,
// and a leg that is past its deadline takes a closed route for the peer's refusal.
func (s *Settlement) IsPreface() bool { return len(s.Committed) == MostCommitted && len(s.Calls) == 0 }

// Agreed is the outcome of consecutive calls from a service of the ledger to one of the peer's.
type Agreed struct {
	From   string          `json:"from"`
	To     string          `json:"to"`
	Lane   uint8           `json:"lane,omitempty"`
	First  uint64          `json:"first"`
	Count  uint64          `json:"count"`
	Reason contract.Reason `json:"reason,omitempty"`
	Result []byte          `json:"result,omitempty"`
	// Attested says that this is the peer's own verdict, as a copy of its ledger has it.
	Attested bool `json:"attested,omitempty"`
	// Attachments are the result's, and need GuardedRules. Only a single call has any.
	Attachments Attachments `json:"attachments,omitempty"`
}

// Attachment names a document that the ledger can no longer fetch.
type Attachment struct {
	ID   Key    `json:"id"`
	Size uint64 `json:"size"`
}

// Attachments are those of one result.
type Attachments []Attachment

// AttachmentsOf is the inverse of Refs.
func AttachmentsOf(refs document.Refs) (all Attachments) {
	for _, ref := range refs {
		all = append(all, Attachment{Key(ref.ID), ref.Size})
	}
	return all
}

// Refs are the attachments as a block has them.
func (all Attachments) Refs() (refs document.Refs) {
	for _, a := range all {
		refs = append(refs, document.Ref{ID: document.ID(a.ID), Size: a.Size})
	}
	return refs
}

// Parcel is that of the receipt which the outcome stands for. It has no secret, since nobody is left to ask.
func (a *Agreed) Parcel() []byte { return (&document.Parcel{Refs: a.Attachments.Refs()}).Encode() }

// Rules is as for a Change.
func (s *Settlement) Rules() uint32 {
	if slices.ContainsFunc(s.Calls, func(a Agreed) bool { return len(a.Attachments) > 0 }) {
		return GuardedRules
	}
	return 0
}

// Pair is that of the calls.
func (a *Agreed) Pair() route.Pair { return route.Pair{From: a.From, To: a.To, Lane: a.Lane} }

func (s Settlement) signedBytes(network, ledger string) []byte {
	s.Signature = nil
	return append(codec.AppendBytes(codec.AppendBytes([]byte(settlementDomain), network), ledger), mustMarshal(s)...)
}

// Sign gives the peer's word, for the ledger that survives it.
func (s *Settlement) Sign(network, ledger string, key ed25519.PrivateKey) {
	_ = s.SignWith(network, ledger, key)
}

// SignWith is Sign with a key that may fail.
func (s *Settlement) SignWith(network, ledger string, key crypto.Signer) (err error) {
	s.Signer = Key(key.Public().(ed25519.PublicKey))
	s.Signature, err = key.Sign(nil, s.signedBytes(network, ledger), crypto.Hash(0))
	return err
}

// IsSigned reports whether its Signer has signed it as it is, for a ledger.
func (s *Settlement) IsSigned(network, ledger string) bool {
	return ed25519.Verify(s.Signer[:], s.signedBytes(network, ledger), s.Signature)
}

// CheckSettlement returns nil if a settlement is well formed, and signed for a ledger by the peer that it names.
func (r *Registry) CheckSettlement(network, ledger string, s *Settlement) error {
	switch record := r.Member(s.Peer); {
	case r.Peer(s.Peer) == nil:
		return fmt.Errorf("%.80q is not a peer", s.Peer)
	case record != nil && s.Signer != record.Key || r.Holder(s.Signer) != NamedKey{}:
		return fmt.Errorf("the settlement must be signed by %s, with the key of its record if it has one", s.Peer)
	case !s.IsSigned(network, ledger):
		return errors.New("the settlement is not as it was signed, or is for another ledger")
	}
	left := uint64(MostSettled)
	for _, calls := range s.Calls {
		if calls.Count > left || calls.First == 0 || calls.First > 1<<62 || calls.Reason >= contract.Pending ||
			!route.ValidName(calls.From) || !route.ValidName(calls.To) {
			return fmt.Errorf("a settlement has at most %d calls, each with a pair, an index and an outcome",
				MostSettled)
		}
		if _, err := document.DecodeParcel(calls.Parcel()); len(calls.Attachments) > 0 &&
			(err != nil || calls.Count != 1 || calls.Reason != contract.Executed) {
			return errors.New("only the result of one executed call has attachments, each once and with its size")
		}
		left -= calls.Count
	}
	return nil
}
