package broker

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// keptLinks is how many of a route's last links are kept, in a ring. Of older ones, one in so many stays.
// So a source that has gone back by any amount contradicts a kept link within that many segments (R15).
const keptLinks = 1024

func (b *Block) keepLink(r *peerRoutes, cursor route.Cursor) {
	if slot := cursor.Segment % keptLinks; slot > 0 {
		b.set(b.keys.numbered(tagRecentLink, r.id, slot), cursor.Append(b.value[:0]))
	} else {
		b.set(b.keys.numbered(tagLink, r.id, cursor.Segment), append(b.value[:0], cursor.Link[:]...))
	}
}

// rewound returns the receiver as it stood after a segment that it has, so that an old delivery can be
// compared with what was taken then. If that link is not kept, it returns the receiver as it stands,
// to which the delivery is a replay.
func (s *state) rewound(r *peerRoutes, segment uint64) route.Receiver {
	receiver := s.receiver(r)
	if segment >= r.cursor.Segment {
		return receiver
	}
	recent := codec.NewReader(s.reader.Get(s.keys.numbered(tagRecentLink, r.id, segment%keptLinks)))
	if cursor := route.ReadCursor(&recent); cursor.Segment == segment {
		receiver.Cursor = cursor
	} else if link := s.reader.Get(s.keys.numbered(tagLink, r.id, segment)); link != nil {
		receiver.Cursor = route.Cursor{Segment: segment, Link: route.Hash(link)}
	}
	return receiver
}
