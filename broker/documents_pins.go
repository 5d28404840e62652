package broker

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
)

// A call's deadline bounds all that it does to a document. A result outlasts its call, so whatever it holds is a pin,
// which lapses after lendingMs (A4). They all last as long, so one line has them in order.

type pinKind byte

const (
	// lentPin keeps a document from erasure until the caller has fetched it.
	lentPin pinKind = iota
	// namedPin keeps a copy from its period, and not from its service, until the callee has shown that it has one too.
	namedPin
	// roomPin is the room of an admitted want.
	roomPin
)

// lapsesAtOnce bounds the pins that one operation or block ends.
const lapsesAtOnce = 256

var pinLine = lineOf(pinsKind, "")

type pin struct {
	untilMs       int64
	kind          pinKind
	service, peer string
	id            document.ID
	// want is the number of a roomPin's.
	want uint64
}

func decodePin(item []byte) pin {
	r := codec.NewReader(item)
	p := pin{r.Int(), pinKind(r.Uint()), r.Text(), r.Text(), r.Hash(), r.Uint()}
	mustDecode("pin", r.Done())
	return p
}

// addPin returns its place.
func (b *Block) addPin(kind pinKind, t *transfer, want uint64) uint64 {
	b.countPin(&pin{kind: kind, service: t.service, peer: t.peer, id: t.ID}, 1)
	out := codec.AppendBytes(codec.AppendUints(nil, uint64(b.livedMs()+lendingMs), uint64(kind)), t.service)
	return b.pushBack(pinLine, codec.AppendUints(append(codec.AppendBytes(out, t.peer), t.ID[:]...), want))
}

// dropPin does nothing if the pin has lapsed, or the place is zero.
func (b *Block) dropPin(place uint64) {
	if item := b.takeOut(pinLine, place); item != nil {
		b.countPin(new(decodePin(item)), -1)
	}
}

func (b *Block) countPin(p *pin, by int64) {
	switch p.kind {
	case lentPin:
		b.editCopy(p.service, p.id, func(c *copyOf) { c.lent += uint64(by) })
		b.editCharge(p.peer, func(t *charge) { t.lent += uint64(by) })
	case namedPin:
		b.editCopy(p.service, p.id, func(c *copyOf) { c.named += uint64(by) })
	case roomPin:
	}
}

func (b *Block) lapsePins() {
	for range lapsesAtOnce {
		place := b.ends(pinLine).first
		k, found := b.link(pinLine, place)
		if !found {
			return
		}
		p := decodePin(k.item)
		if p.untilMs > b.livedMs() {
			return
		}
		if b.dropPin(place); p.kind == roomPin {
			b.yieldRoom(p.want)
		}
	}
}
