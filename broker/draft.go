package broker

import (
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/route"
)

// outgoing is a message on its way into a segment.
type outgoing struct {
	pair    *pair
	message route.Message
	// callBytes is, for a receipt, the size of the call that it answers.
	callBytes uint64
}

// decodeOutgoing reads an item of an outbox, which does not name its pair.
func decodeOutgoing(item []byte) outgoing {
	stored := codec.NewReader(item)
	o := outgoing{callBytes: stored.Uint(), message: route.ReadMessage(&stored)}
	mustDecode("outbox", stored.Done())
	return o
}

// size bounds the message's share of a segment, and is within route.MaxMessageOverhead of its body and parcel.
func (o *outgoing) size() uint64 {
	const fixed = route.MaxMessageOverhead - 2*limit.NameBytes
	return uint64(fixed+len(o.message.Pair.From)+len(o.message.Pair.To)+len(o.message.Body)) +
		route.ParcelBytes(o.message.Parcel)
}

// draft is the segments that a route would cut if it took all of the block's messages. Each message is encoded
// as it is made, while its bytes are in the processor's cache, so little is left for the block's end.
type draft struct {
	segments []openSegment
	// segmentBytes is the bound under which they were filled.
	segmentBytes   uint64
	messages, size uint64
	// load is that of its calls.
	load uint64
	// usual is the size of the route's bodies in recent blocks.
	usual forecast
}

// openSegment lacks only its salt, which depends on the segments that other routes cut.
type openSegment struct {
	body     []byte
	receipts []pairRelease
	// words has the pair in whose outbox each would wait.
	words []*pair
	// The tree has the messages in the first so many bytes of the body.
	tree   merkle.Builder
	hashed int

	size, calls, load  uint64
	rotation, greeting bool
	// endedBytes is the size of its words and of its endings' results, of which it has some if ends is set.
	endedBytes uint64
	ends       bool
}

func (b *Block) draftOf(r *peerRoutes) *draft {
	if r.draft == nil {
		r.draft = b.drafts[r.peer.Name]
		if r.draft == nil {
			r.draft = new(draft)
			b.drafts[r.peer.Name] = r.draft
		}
		r.draft.segmentBytes = r.peer.Send.SegmentBytes
	}
	return r.draft
}

func (b *Block) emit(o *outgoing) {
	b.draftOf(o.pair.routes).add(o)
	b.touch(o.pair)
}

func (d *draft) add(o *outgoing) {
	size, count := o.size(), len(d.segments)
	if count == 0 || d.segments[count-1].size+size > d.segmentBytes {
		d.open()
	}
	s := &d.segments[len(d.segments)-1]
	s.body, s.size = o.message.AppendTo(s.body), s.size+size
	d.messages, d.size = d.messages+1, d.size+size
	switch o.message.Kind {
	case route.Call:
		load := loadOf(&o.message)
		s.calls, s.load, d.load = s.calls+1, s.load+load, d.load+load
	case route.Receipt:
		s.receipts = append(s.receipts, pairRelease{o.pair, release{1, o.callBytes, uint64(len(o.message.Body))}})
	case route.Word:
		s.words = append(s.words, o.pair)
		fallthrough
	case route.Ending:
		s.endedBytes, s.ends = s.endedBytes+uint64(len(o.message.Body)), true
	case route.Rotation:
		s.rotation = true
	}
}

// open starts a segment, with the working memory of one from an earlier block if there is one.
func (d *draft) open() {
	room := d.usual.room()
	if len(d.segments) > 0 {
		room = int(d.segmentBytes)
	}
	d.segments = slices.Grow(d.segments, 1)[:len(d.segments)+1]
	s := &d.segments[len(d.segments)-1]
	*s = openSegment{
		body:     make([]byte, route.SaltMessageBytes, route.SaltMessageBytes+room),
		receipts: s.receipts[:0], tree: s.tree, hashed: route.SaltMessageBytes,
	}
	s.tree.Open()
}

// empty readies the draft for another block.
func (d *draft) empty() {
	if len(d.segments) > 0 {
		d.usual.learn(len(d.segments[0].body))
		clear(d.segments[1:])
		d.segments[0].body = nil
	}
	d.segments, d.messages, d.size, d.load = d.segments[:0], 0, 0, 0
}

// takeBack starts the route's draft again under the present terms, and hands over its messages in order.
func (b *Block) takeBack(r *peerRoutes, take func(*outgoing)) {
	segments := r.draft.segments
	*r.draft = draft{segmentBytes: r.peer.Send.SegmentBytes, usual: r.draft.usual}
	var o outgoing
	for i := range segments {
		body, receipts := codec.NewReader(segments[i].body[route.SaltMessageBytes:]), segments[i].receipts
		for words := segments[i].words; body.Len() > 0; {
			o = outgoing{message: route.ReadMessage(&body)}
			if o.message.Kind == route.Receipt {
				o.callBytes, receipts = receipts[0].bytes, receipts[1:]
			}
			mustDecode("segment", body.Err())
			switch o.message.Kind {
			case route.Word:
				o.pair, words = words[0], words[1:]
			case route.Release:
				o.pair = b.pair(r, false, cancelsPair)
			default:
				o.pair = b.pair(r, o.message.Kind == route.Call || o.message.Kind == route.Cancel, o.message.Pair)
			}
			take(&o)
		}
	}
}

// hash brings the tree up to date.
func (s *openSegment) hash() {
	_, err := s.tree.AddRecords(s.body[s.hashed:], nil)
	mustDecode("segment", err)
	s.hashed = len(s.body)
}

// close salts the segment whose seal is the block's statement at a position. One with no message has no salt.
func (s *openSegment) close(seed *route.Seed, position uint64) (body []byte, root route.Hash) {
	if s.body == nil {
		return []byte{}, s.tree.Finish()
	}
	s.hash()
	if s.greeting {
		return s.body, s.tree.Finish()
	}
	salt := codec.NewReader(seed.AppendSaltMessage(s.body[:0], position))
	return fitted(s.body), s.tree.Close(salt.Bytes())
}
