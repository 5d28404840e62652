package broker

import "tidewater.example/ferry/internal/wire/codec"

// line is a list in the state that an item can leave from any place, so it has no stale ones. Places count from 1, and
// none is given twice.
type line struct{ owner []byte }

func lineOf(kind byte, name string) line { return line{codec.AppendBytes([]byte{kind}, name)} }

// lineEnds is a line's own record.
type lineEnds struct{ first, last, given uint64 }

// link is the record of one place.
type link struct {
	before, after uint64
	item          []byte
}

func (s *state) ends(l line) lineEnds {
	r := codec.NewReader(s.reader.Get(documentKey(lineRecord, l.owner)))
	return lineEnds{r.Uint(), r.Uint(), r.Uint()}
}

func (b *Block) setEnds(l line, e lineEnds) {
	b.store.Set(documentKey(lineRecord, l.owner), codec.AppendUints(nil, e.first, e.last, e.given))
}

func (s *state) link(l line, place uint64) (_ link, found bool) {
	if place == 0 {
		return link{}, false
	}
	r := codec.NewReader(s.reader.Get(numberedDocumentKey(linkRecord, l.owner, place)))
	found = r.Len() > 0
	return link{r.Uint(), r.Uint(), r.Rest()}, found
}

func (b *Block) setLink(l line, place uint64, k link) {
	b.store.Set(numberedDocumentKey(linkRecord, l.owner, place),
		append(codec.AppendUints(nil, k.before, k.after), k.item...))
}

// join makes two places neighbours. Zero stands for an end of the line.
func (b *Block) join(l line, e *lineEnds, before, after uint64) {
	if k, found := b.link(l, before); found {
		b.setLink(l, before, link{k.before, after, k.item})
	} else {
		e.first = after
	}
	if k, found := b.link(l, after); found {
		b.setLink(l, after, link{before, k.after, k.item})
	} else {
		e.last = before
	}
}

// pushBack returns the item's place, as pushFront does.
func (b *Block) pushBack(l line, item []byte) uint64 {
	return b.insert(l, link{before: b.ends(l).last, item: item})
}

func (b *Block) pushFront(l line, item []byte) uint64 {
	return b.insert(l, link{after: b.ends(l).first, item: item})
}

func (b *Block) insert(l line, k link) (place uint64) {
	e := b.ends(l)
	e.given++
	b.setLink(l, e.given, k)
	b.join(l, &e, k.before, e.given)
	b.join(l, &e, e.given, k.after)
	b.setEnds(l, e)
	return e.given
}

// takeOut returns nil if the item has left already.
func (b *Block) takeOut(l line, place uint64) (item []byte) {
	k, found := b.link(l, place)
	if !found {
		return nil
	}
	e := b.ends(l)
	b.store.Delete(numberedDocumentKey(linkRecord, l.owner, place))
	b.join(l, &e, k.before, k.after)
	b.setEnds(l, e)
	return k.item
}
