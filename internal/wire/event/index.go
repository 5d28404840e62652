package event

import (
	"strings"

	"tidewater.example/ferry/internal/wire/codec"
)

// A Span is consecutive events of a section. Its bytes decode as a section of their own.
type Span struct {
	// Position counts the events before it.
	Position   uint32
	Start, End int
}

// An Index says where each service's events are in a section of outcomes, verdicts or offers. It keeps nothing of the
// section.
type Index struct {
	spans map[string]*[]Span
	// Events counts those of all services.
	Events uint32
}

// NewIndex goes by each pair's callee if the section is about incoming calls, and else by its caller.
func NewIndex(section []byte, incoming bool) (*Index, error) {
	index := &Index{spans: map[string]*[]Span{}}
	for outer := codec.NewReader(section); outer.Len() > 0; index.Events++ {
		start := len(section) - outer.Len()
		inner := codec.NewReader(outer.Bytes())
		pair := ReadPlace(&inner).Pair
		if err := inner.Err(); err != nil {
			return nil, err
		}
		service := pair.From
		if incoming {
			service = pair.To
		}
		index.add(service, Span{index.Events, start, len(section) - outer.Len()})
	}
	return index, nil
}

func (x *Index) add(service string, span Span) {
	switch spans := x.spans[service]; {
	case spans == nil:
		x.spans[strings.Clone(service)] = &[]Span{span}
	case (*spans)[len(*spans)-1].End == span.Start:
		(*spans)[len(*spans)-1].End = span.End
	default:
		*spans = append(*spans, span)
	}
}

// Of returns a service's spans, in order. They must not be changed.
func (x *Index) Of(service string) []Span {
	if spans := x.spans[service]; spans != nil {
		return *spans
	}
	return nil
}
