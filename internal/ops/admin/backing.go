package admin

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
)

const keysDomain = "ferry/settlement-keys/v1"

// signedKeys binds each call's key to its place and outcome. The parts' signatures stand for those, in the same order.
func (s *Settlement) signedKeys(parts []*registry.Settlement) []byte {
	signed := codec.AppendUints([]byte(keysDomain), uint64(len(parts)))
	for _, part := range parts {
		signed = codec.AppendBytes(signed, part.Signature)
	}
	for _, call := range slices.SortedFunc(slices.Values(s.Calls), byPlace) {
		signed = codec.AppendBytes(signed, call.Key)
	}
	return signed
}

// checkKeys fails if the calls' keys are signed, and are not as they were then.
func (s *Settlement) checkKeys(parts []*registry.Settlement) error {
	if len(s.Signatures) > len(parts) && !ed25519.Verify(s.Signer[:], s.signedKeys(parts), s.Signatures[len(parts)]) {
		return errors.New("the calls' keys are not as they were signed")
	}
	return nil
}

// checkSigned is checkKeys, and checks the parts' signatures too.
func (s *Settlement) checkSigned(parts []*registry.Settlement) error {
	if slices.ContainsFunc(parts, func(part *registry.Settlement) bool { return !part.IsSigned(s.Network, s.Ledger) }) {
		return errors.New("the settlement is not as it was signed")
	}
	return s.checkKeys(parts)
}

// Backs returns nil if the settlement is as its Signer signed it, and gives a call the outcome that the survivor shows.
// A deal has no result, and may have another leg's reason, so its leg at the gone ledger need only end alike.
func (s *Settlement) Backs(o *event.Outcome) error {
	parts, err := s.Parts()
	if err != nil {
		return err
	}
	if err := s.checkSigned(parts); err != nil {
		return err
	} else if len(s.Signatures) == len(parts) {
		return fmt.Errorf("no signature covers the calls' keys, so the admin of %s must sign the settlement again, "+
			"with this release", s.Gone)
	}
	place := o.Place
	if o.Deal != nil && o.Deal.Find(s.Gone) >= 0 {
		place = o.Deal.Place(o.Deal.Find(s.Gone))
	}
	at := slices.IndexFunc(s.Calls, func(c SettledCall) bool {
		return place == event.Place{Peer: s.Gone, Pair: c.pair(), Index: c.Index}
	})
	if at < 0 {
		return errors.New("the settlement does not list the call")
	}
	call := &s.Calls[at]
	if call.Key != o.Key {
		return fmt.Errorf("the call has the key %.70q, and was signed for as %.70q", o.Key, call.Key)
	}
	for i, other := range s.Calls {
		if i != at && call.Key != "" && other.Key == call.Key && other.From == call.From {
			return fmt.Errorf("the settlement has the key %.70q twice", call.Key)
		}
	}
	reason, _ := call.reason() // Parts has checked it.
	alike := (reason == contract.Executed) == (o.Reason == contract.Executed)
	if !alike || o.Deal == nil && (reason != o.Reason || !bytes.Equal(call.Result, o.Result)) {
		return fmt.Errorf("the settlement has the call as %s, with the result %.80q", reason, call.Result)
	}
	if !slices.Equal(call.Attachments.Refs(), o.ResultAttachments) {
		return errors.New("the settlement gives the call's result other documents")
	}
	return nil
}
