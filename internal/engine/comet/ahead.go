package comet

import (
	"slices"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/wire/codec"
)

// A node that is behind has up to mostAhead later blocks on their way to it, and fewer if they are likely to be over
// aheadBytes together.
const mostAhead, aheadBytes = 8, 16 << 20

func (b *ballot) heightsAhead() int64 {
	return int64(min(mostAhead, aheadBytes/max(1, b.last.GetTransactionBytes())))
}

// fetchAhead asks the sender of a later height's decision for the transactions that this node lacks. The decision is
// checked only at its ballot, so a false one gains its sender no more than to send what it could anyway.
func (n *node) fetchAhead(m message) {
	b := n.ballot
	if b == nil || m.height <= b.height {
		return
	}
	fetched := &n.fetchedAhead[m.height%mostAhead]
	if m.height > b.height+b.heightsAhead() || *fetched == m.height {
		return
	}
	d, invalid := decodeCandidate(bft.ReadDecision, m.height, m.body)
	feeds := b.forwarder.connected()
	from := slices.IndexFunc(feeds, func(f *feed) bool { return f.Peer == m.peer })
	if invalid != nil || from < 0 {
		return
	}
	*fetched = m.height
	var places []uint64
	for place, id := range d.txs {
		if b.forwarder.bodies.get(id).raw == nil {
			places = append(places, uint64(place))
		}
	}
	if len(places) > 0 {
		feeds[from].fetch(d.manifest, places)
	}
}

func (f *feed) fetch(m *manifest, places []uint64) {
	head := append(codec.AppendUints([]byte{fetchMessage}, uint64(m.height)), m.id[:]...)
	f.Send(head, codec.AppendUints(nil, places...))
}
