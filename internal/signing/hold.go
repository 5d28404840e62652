package signing

import (
	"errors"
	"fmt"
	"strings"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/signer"
)

// heldBy starts the labels of a validator's key that has signed. The ID of the signer that has its marks follows.
const heldBy = "ferry held by "

// hold refuses a key that another signer holds, and if asked takes one that none does.
//
// A token cannot compare and swap, so the two labels are Lamport's splitter: write the public one, find the private one
// free, write that, and find the public one unchanged. Of signers that do so at once, one wins at most.
func (s *server) hold(key identity.PublicKey, take bool) error {
	own := heldBy + s.marks.ID
	label, err := s.token.Label(key, true)
	if err == nil && take && !strings.HasPrefix(label, heldBy) {
		delete(s.won, key)
		if err = s.token.SetLabel(key, false, own); err == nil {
			label, err = s.token.Label(key, true)
		}
		if err == nil && !strings.HasPrefix(label, heldBy) {
			label, err = own, s.token.SetLabel(key, true, own)
		}
	}
	if err == nil && label == own && !s.won[key] {
		label, err = s.token.Label(key, false)
		s.won[key] = err == nil && label == own
	}
	if err == nil && label != own && (take || strings.HasPrefix(label, heldBy)) {
		return fmt.Errorf("%w: its label is %.80q, and this signer is %s; if that one has stopped for good, run "+
			"`ferry-signer adopt %s` here; a rehearsal needs only `ferry restore --rehearsal` on this machine",
			signer.ErrHeld, label, s.marks.ID, key)
	}
	return err
}

// Adopt gives a key to the signer with an ID. The one that held it signs nothing more.
func Adopt(token Token, key identity.PublicKey, id string) error {
	return errors.Join(token.SetLabel(key, true, heldBy+id), token.SetLabel(key, false, heldBy+id))
}
