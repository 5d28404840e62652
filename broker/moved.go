package broker

import (
	"crypto/sha256"
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// A node keeps every peer's Receiver at hand. The state says which of them were moved by the last block that moved any,
// so that the node need not read them all again after each block. See journal/registry-entries.md.

// moves is that record. A mark is a hash of all moves so far, so states with the same one have the same receivers.
type moves struct {
	before, mark route.Hash
	peers        []string
}

func (m *moves) append(out []byte) []byte {
	out = codec.AppendUints(append(append(out, m.before[:]...), m.mark[:]...), uint64(len(m.peers)))
	for _, peer := range m.peers {
		out = codec.AppendBytes(out, peer)
	}
	return out
}

func (s *state) lastMoves() (m moves) {
	stored := s.reader.Get(movedKey)
	if stored == nil {
		return m
	}
	in := codec.NewReader(stored)
	m = moves{in.Hash(), in.Hash(), make([]string, min(in.Uint(), uint64(len(stored))))}
	for i := range m.peers {
		m.peers[i] = in.Text()
	}
	mustDecode("moved routes", in.Done())
	return m
}

// Moved names the peers for which Receiver may answer otherwise than in another state of the ledger, unless it sets
// all. since is the mark that Moved returned for that state, or zero.
func (v *View) Moved(since route.Hash) (peers []string, all bool, mark route.Hash) {
	last := v.lastMoves()
	switch since {
	case route.Hash{}:
	case last.mark:
		return nil, false, last.mark
	case last.before:
		return last.peers, false, last.mark
	}
	return nil, true, last.mark
}

// noteMoved goes with each change to a peer's cursor, trust root, key or freeze. An upgrade moves all peers, so that
// the first mark covers them.
func (b *Block) noteMoved(peer string) { b.moved = append(b.moved, peer) }

func (b *Block) saveMoves() {
	rules := b.settings.versions.Rules
	if len(b.moved) == 0 {
		return
	}
	slices.Sort(b.moved)
	next, hash := moves{before: b.lastMoves().mark, peers: slices.Compact(b.moved)}, sha256.New()
	hash.Write(next.before[:])
	for _, peer := range next.peers {
		r := b.routesWith(peer)
		b.value = codec.AppendUints(append(b.value[:0], r.id...), uint64(rules))
		b.value = codec.AppendBytes(r.cursor.Append(b.value), r.frozen)
		for _, tag := range [...]byte{tagRoot, tagPeerKey} {
			b.value = codec.AppendBytes(b.value, b.store.Get(b.keys.plain(tag, r.id)))
		}
		hash.Write(b.value)
	}
	hash.Sum(next.mark[:0])
	b.set(movedKey, next.append(b.value[:0]))
}
