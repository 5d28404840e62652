package login

import (
	"context"
	"errors"
)

// ErrWithdrawn is the cause of a Caller's Trust ending.
var ErrWithdrawn = errors.New("the gateway no longer trusts what signed the OIDC token or client certificate")

// An anchor is an authority or an issuer's key. Whatever it has proved holds only while it is trusted.
type anchor[Key any] struct {
	key   Key
	trust context.Context
	end   context.CancelCauseFunc
}

// anchors has those that are trusted at one time, by their encodings. It is replaced whole.
type anchors[Key any] struct {
	all    map[string]anchor[Key]
	proved proved
}

// followedBy ends the trust in those that keys lacks, and returns the set that has just those keys.
func (a *anchors[Key]) followedBy(keys map[string]Key) *anchors[Key] {
	next := &anchors[Key]{all: map[string]anchor[Key]{}, proved: a.proved}
	for name, key := range keys {
		kept, was := a.all[name]
		if !was {
			kept.key = key
			kept.trust, kept.end = context.WithCancelCause(context.Background())
		}
		next.all[name] = kept
	}
	for name, old := range a.all {
		if _, stays := keys[name]; !stays {
			old.end(ErrWithdrawn)
		}
	}
	return next
}

// caller returns that of a credential which has been checked and is still good, or else nil.
func (a *anchors[Key]) caller(hash [32]byte) *Caller {
	if caller, _ := a.proved.Get(hash); caller != nil && caller.Ended() == nil {
		return caller
	}
	return nil
}
