package registry

import "crypto/sha256"

const basisDomain = "ferry/basis/v1"

// BasisOf is the digest of the entry that a change would overwrite, or of null if there is none. That leaves out a
// peer's Send, which the peer itself can raise.
func (r *Registry) BasisOf(change Change) Key { return r.basisOf(change, false) }

func (r *Registry) basisOf(change Change, withSend bool) Key {
	var old any
	switch {
	case change.SetPeer != nil:
		peer := r.Peer(change.SetPeer.Name)
		if peer != nil && !withSend {
			peer = new(*peer)
			peer.Send = Terms{}
		}
		old = peer
	case change.SetService != nil:
		old = named(r.Services, change.SetService.Name)
	case change.SetToken != nil:
		old = named(r.Tokens, change.SetToken.Name)
	case change.SetKey != nil:
		old = named(r.AllKeys(), change.SetKey.Name)
	case change.Rotate != nil:
		old = r.Root
	}
	return sha256.Sum256(append([]byte(basisDomain), mustMarshal(old)...))
}

// Rebased reports whether a change's basis holds, which may be from before rules 6. It returns the change
// with any terms that its peer has raised meanwhile.
func (r *Registry) Rebased(change Change) (_ Change, holds bool) {
	if change.Basis == nil || *change.Basis == r.basisOf(change, true) {
		return change, true
	} else if *change.Basis != r.BasisOf(change) {
		return change, false
	}
	// The two digests differ only for a registered peer.
	change.SetPeer = new(*change.SetPeer)
	raised := r.Peer(change.SetPeer.Name).Send.Stated()
	for i, term := range change.SetPeer.Send.fields() {
		*term = max(*term, raised[i])
	}
	return change, true
}

// Bind ties a change to the registry that it was derived from. All that it copied from there is then
// either true or never takes effect. See journal/admin-changes.md.
func (r *Registry) Bind(change Change) Change {
	change.Basis = new(r.BasisOf(change))
	return change
}

func named[T entry](list []T, name string) *T {
	if at := find(list, name); at >= 0 {
		return &list[at]
	}
	return nil
}
