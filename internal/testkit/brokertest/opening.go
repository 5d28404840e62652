package brokertest

import (
	"slices"

	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// Opening returns the announcement of all the ledger's rotations, and of the seal of one of a route's segments.
func (l *Ledger) Opening(peer string, segment uint64) []byte {
	sealed, _ := l.View().Segment(peer, segment)
	var rotations [][]byte
	prove := func(block Block, position int) []byte {
		return route.Commit(block.Statements).Prove(position, block.Attestation).Append(nil)
	}
	for _, block := range l.Blocks {
		if at := slices.IndexFunc(block.Statements, route.RotationTopic.Matches); at >= 0 {
			rotations = append(rotations, prove(block, at))
		}
	}
	return route.EncodeAnnouncement(rotations, prove(l.Blocks[sealed.Height-1], sealed.Position))
}

// Rotate gives the ledger the validators of a label.
func (l *Ledger) Rotate(label string) {
	keys, root := Validators(label)
	l.Keys = append(l.Keys, keys...)
	l.Admin(registry.Change{Rotate: &root})
}

// Admit registers a peer under its first validators.
func (l *Ledger) Admit(peer string, terms registry.Terms) {
	_, root := Validators(peer)
	l.Admin(registry.Change{SetPeer: &registry.Peer{Name: peer, Root: root, Send: terms, Accept: terms}})
}
