package broker

import (
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// View reads the state between blocks. It remembers what it has read, so it is for one goroutine
// and one unchanging state.
type View struct{ state }

// View returns a view of a state that has had Genesis.
func (b *Broker) View(reader kv.Reader) *View {
	decoded := newCache()
	return &View{b.newState(reader, &decoded)}
}

// Registry must not be changed. It is usually the same pointer for as long as the registry is the same.
func (v *View) Registry() *registry.Registry { return v.settings.Registry }

// Due is the last block's Output.Due.
func (v *View) Due() bool {
	return v.reader.Get(agendaKey) != nil || v.settings.versions.Rules < OldestRules || v.documentsDue()
}

// NextSequence is the batch that a session may run next, or zero if the session is forgotten.
func (v *View) NextSequence(session txn.Session) uint64 { return v.nextSequence(session) }

// Receiver is the end of the route from a peer; known is false if there is no such peer.
func (v *View) Receiver(peer string) (receiver route.Receiver, frozen, known bool) {
	r := v.routesWith(peer)
	if r == nil {
		return route.Receiver{}, false, false
	}
	receiver = v.receiver(r)
	receiver.Key = v.peerKey(r)
	return receiver, r.frozen != "", true
}

// Rewound is a registered peer's Receiver as it stood after an earlier segment. If its Check finds
// route.ErrFork in a delivery that ends there, the source has since made another history, as one
// restored from a backup does, and the delivery belongs in a block (R15).
func (v *View) Rewound(peer string, segment uint64) route.Receiver {
	return v.rewound(v.routesWith(peer), segment)
}

// Outgoing is the route to a peer: the segments after acked, up to head, are kept.
func (v *View) Outgoing(peer string) (head, acked route.Cursor, known bool) {
	r := v.routesWith(peer)
	if r == nil {
		return route.Cursor{}, route.Cursor{}, false
	}
	return r.head, r.acked, true
}

// Segment is a segment that the peer has not acked.
type Segment struct {
	Head     route.Cursor
	Previous route.Hash
	// Its seal is the statement at Position in the block at Height.
	Height   uint64
	Position int
	// Rotation means that a delivery must end here (R14).
	Rotation bool
	Body     []byte
}

// Segment returns false if the segment is acked or not cut yet.
func (v *View) Segment(peer string, number uint64) (Segment, bool) {
	r := v.routesWith(peer)
	if r == nil || number <= r.acked.Segment || number > r.head.Segment {
		return Segment{}, false
	}
	record := v.segmentRecord(r, number)
	body := v.reader.Get(v.keys.numbered(tagBody, r.id, number))
	return Segment{record.head, record.previous, record.height, int(record.position), record.rotation, body}, true
}

// appReader is a service's state for its Query handler.
type appReader struct {
	view     *View
	service  string
	inBroker bool
}

func (a *appReader) Get(key string) []byte { return a.view.appValue(&a.inBroker, a.service, key) }

// ErrNoQuery means that the service does not exist or has no Query handler.
var ErrNoQuery = errors.New("the service does not exist or answers no queries")

// QueryContract runs a service's Query handler.
func (v *View) QueryContract(service string, input []byte) (output []byte, err error) {
	found := v.settings.services[service]
	if found == nil || found.handlers.Query == nil {
		return nil, ErrNoQuery
	}
	reader := &appReader{view: v, service: service}
	var cause any
	failed := guard(&reader.inBroker, cleanText, func() (err error) {
		output, err = found.handlers.Query(reader, input)
		return err
	}, func(panicked any) { cause = panicked })
	if cause != nil {
		return nil, fmt.Errorf("panic: %.256v", cause)
	}
	if failed != nil {
		return nil, errors.New(failed.text)
	}
	return output, nil
}
