package admin

import (
	"crypto"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/wire/member"
)

// A gone member's admins consent to its settlement as they did to its records (G1). Their consents follow the file's
// other signatures, where earlier releases pass over them.

const consentDomain = "ferry/settlement-consent/v1"

// statement stands for all that the Signer has signed. It also returns the consents.
func (s *Settlement) statement() (statement []byte, consents []member.Consent, _ error) {
	parts, err := s.Parts()
	if err != nil {
		return nil, nil, err
	} else if len(s.Signatures) <= len(parts) {
		return nil, nil, errors.New("the settlement is not signed whole with the member's record key")
	} else if err := s.checkSigned(parts); err != nil {
		return nil, nil, err
	}
	for _, raw := range s.Signatures[len(parts)+1:] {
		if consent, err := member.DecodeConsent(raw); err == nil {
			consents = append(consents, consent)
		}
	}
	return slices.Concat([]byte(consentDomain), s.Signer[:], s.signedKeys(parts)), consents, nil
}

// Consent adds that of one of the gone member's admins to a signed settlement.
func (s *Settlement) Consent(key crypto.Signer) error {
	statement, given, err := s.statement()
	if err != nil {
		return err
	}
	consent, err := member.ConsentTo(statement, key)
	if err == nil && !slices.Contains(given, *consent) {
		s.Signatures = append(s.Signatures, consent.Encode())
	}
	return err
}

// CheckConsents returns nil unless the gone member's record names approvers, and too few of them have consented. The
// record may be nil.
func (s *Settlement) CheckConsents(gone *member.Record) error {
	if gone == nil || gone.Succession().Present().Need == 0 {
		return nil
	}
	approvers := gone.Succession().Present()
	statement, consents, err := s.statement()
	if has := len(approvers.Among(statement, consents)); err == nil && has < approvers.Need {
		return fmt.Errorf("the settlement needs %d of the admins whom record %d of %s names, and has %d",
			approvers.Need, gone.Number, s.Gone, has)
	}
	return err
}
