package feed

import (
	"cmp"
	"iter"
	"runtime"
	"slices"
	"sync"
	"weak"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
)

// A Section reads one kind of event from blocks. Each block is indexed once, so a stream pays only for the events of
// its own services.
type Section[Event any] struct {
	bytes    func(*ledgerv1.Block) []byte
	decode   func([]byte) iter.Seq2[Event, error]
	incoming bool
	// indices has a lazyIndex under a weak pointer to its block, for as long as anything keeps that.
	indices sync.Map
}

type lazyIndex = func() (*event.Index, error)

// These are the sections that streams read.
var (
	Outcomes = &Section[event.Outcome]{bytes: (*ledgerv1.Block).GetOutcomes, decode: event.Outcomes}
	Verdicts = &Section[event.Verdict]{
		bytes: (*ledgerv1.Block).GetVerdicts, decode: event.Verdicts, incoming: true,
	}
	Offers = &Section[event.Offer]{bytes: (*ledgerv1.Block).GetOffers, decode: event.Offers, incoming: true}
)

// Index says where each service's events are in a block.
func (s *Section[Event]) Index(block *ledgerv1.Block) (*event.Index, error) {
	defer runtime.KeepAlive(block)
	key := weak.Make(block)
	index, known := s.indices.Load(key)
	if !known {
		index, known = s.indices.LoadOrStore(key, sync.OnceValues(func() (*event.Index, error) {
			return event.NewIndex(s.bytes(key.Value()), s.incoming)
		}))
	}
	if !known {
		runtime.AddCleanup(block, s.indices.Delete, any(key))
	}
	return index.(lazyIndex)()
}

// Each passes the events of some services to visit, in order and with their positions. Nil stands for all services.
func (s *Section[Event]) Each(block *ledgerv1.Block, services []string, visit func(Event, uint32) error) error {
	spans, err := s.spans(block, services)
	for i := 0; err == nil && i < len(spans); i++ {
		err = s.eachIn(s.bytes(block)[spans[i].Start:spans[i].End], spans[i].Position, visit)
	}
	return err
}

// Keeps returns the bytes that a stream of some services keeps in memory while it sends their events of a block.
func (s *Section[Event]) Keeps(block *ledgerv1.Block, services []string) int {
	if spans, _ := s.spans(block, services); len(spans) == 0 {
		return 0
	}
	return blockBytes(block)
}

func (s *Section[Event]) eachIn(events []byte, position uint32, visit func(Event, uint32) error) error {
	for e, err := range s.decode(events) {
		if err == nil {
			err = visit(e, position)
		}
		if position++; err != nil {
			return err
		}
	}
	return nil
}

func (s *Section[Event]) spans(block *ledgerv1.Block, services []string) (spans []event.Span, _ error) {
	switch size := len(s.bytes(block)); {
	case size == 0:
		return nil, nil
	case services == nil:
		return []event.Span{{End: size}}, nil
	}
	index, err := s.Index(block)
	if err != nil {
		return nil, err
	}
	for _, service := range services {
		spans = append(spans, index.Of(service)...)
	}
	slices.SortFunc(spans, func(a, b event.Span) int { return cmp.Compare(a.Start, b.Start) })
	return spans, nil
}
