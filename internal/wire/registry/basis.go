package registry

import "crypto/sha256"

const basisDomain = "ferry/basis/v1"

// BasisOf is the digest of the entry that a change would overwrite, or of null if there is none.
func (r *Registry) BasisOf(change Change) Key {
	var old any
	switch {
	case change.SetPeer != nil:
		old = named(r.Peers, change.SetPeer.Name)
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
