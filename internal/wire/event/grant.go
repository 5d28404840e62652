package event

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// AppendGrant adds a notice of what a peer grants. As in a TokenList, all of it stands in the place of the notice's
// peer, so that a reader which does not know the kind passes over it.
func AppendGrant(notices []byte, peer string, grant route.Grant) []byte {
	return (&Notice{Kind: Granted, Peer: codec.Text(grant.Append(codec.AppendBytes(nil, peer)))}).AppendTo(notices)
}

// Grant decodes a notice that AppendGrant made, and is false for any other.
func (n *Notice) Grant() (peer string, grant route.Grant, ok bool) {
	if n.Kind != Granted {
		return "", route.Grant{}, false
	}
	r := codec.NewReader([]byte(n.Peer))
	peer, grant = r.Text(), route.ReadGrant(&r)
	return peer, grant, r.Done() == nil
}
