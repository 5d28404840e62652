package event

import (
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
)

// The verdict of a call that was accepted at once does not say whether the call was long, and verifiers of the fifth
// release would refuse one that did. So a block in which a worker's call is so executed has one notice, which lists the
// positions of the long ones. As in a TokenList, the list stands in the place of the notice's peer.

// LongList is that list in the making.
type LongList struct {
	due bool
	// starts has the offset of each long call's verdict in its section.
	starts []int
}

// Add takes a call whose verdict is about to be appended to a section.
func (l *LongList) Add(verdicts []byte, long bool) {
	if l.due = true; long {
		l.starts = append(l.starts, len(verdicts))
	}
}

// AppendTo adds the notice to its section, unless no call was added.
func (l *LongList) AppendTo(notices, verdicts []byte) []byte {
	if !l.due {
		return notices
	}
	var encoded []byte
	r := codec.NewReader(verdicts)
	for position, starts := uint64(0), l.starts; len(starts) > 0 && r.Len() > 0; position++ {
		if len(verdicts)-r.Len() == starts[0] {
			encoded, starts = codec.AppendUints(encoded, position), starts[1:]
		}
		r.Bytes()
	}
	return (&Notice{Kind: LongCalls, Peer: codec.Text(encoded)}).AppendTo(notices)
}

// Longs is a block's list, decoded.
type Longs struct {
	known     bool
	positions []uint64
}

// LongsIn finds the list among a block's notices.
func LongsIn(notices []byte) (longs Longs) {
	for notice, err := range Notices(notices) {
		if err == nil && notice.Kind == LongCalls {
			longs.known = true
			for r := codec.NewReader([]byte(notice.Peer)); r.Len() > 0; {
				longs.positions = append(longs.positions, r.Uint())
			}
		}
	}
	return longs
}

// At says whether the verdict at a position is a long call's. It is nil if the block has no list.
func (l Longs) At(position uint64) *bool {
	if !l.known {
		return nil
	}
	_, long := slices.BinarySearch(l.positions, position)
	return &long
}
