package registry

import (
	"cmp"
	"fmt"
	"time"

	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

const maxWindow = 1 << 40

// mostFollowed bounds how far a peer's word alone raises a window, since a source keeps the calls that fill one.
// That is 16 times the defaults.
var mostFollowed = Terms{PairCalls: 1 << 22, PairBytes: 2 << 30, RouteCalls: 1 << 24, RouteBytes: 8 << 30}

// Terms is what one ledger accepts from another.
type Terms struct {
	// PayloadBytes bounds a payload or a result.
	PayloadBytes  uint64 `json:"payload_bytes" toml:"payload_bytes"`
	SegmentBytes  uint64 `json:"segment_bytes" toml:"segment_bytes"`
	DeliveryBytes uint64 `json:"delivery_bytes" toml:"delivery_bytes"`
	// The windows bound unsettled calls and their payloads (R8).
	PairCalls  uint64 `json:"pair_calls" toml:"pair_calls"`
	PairBytes  uint64 `json:"pair_bytes" toml:"pair_bytes"`
	RouteCalls uint64 `json:"route_calls" toml:"route_calls"`
	RouteBytes uint64 `json:"route_bytes" toml:"route_bytes"`
	// The intake rate bounds what the sender seals in a second (R9).
	IntakeMessages uint64 `json:"intake_messages" toml:"intake_messages,omitempty"`
	IntakeBytes    uint64 `json:"intake_bytes" toml:"intake_bytes,omitempty"`
}

// DefaultTerms suits a ledger that makes blocks of this capacity at this interval, and whose
// transactions may be as large as a block.
func DefaultTerms(blockSteps, blockBytes int, interval time.Duration) Terms {
	intervalMs := uint64(max(interval.Milliseconds(), 1))
	delivery := uint64(min(limit.DeliveryBytes, max(blockBytes/2, limit.LeastSegmentBytes+limit.ProofBytes)))
	segment := min(limit.SegmentBytes, delivery-limit.ProofBytes)
	return Terms{
		PayloadBytes: min(limit.PayloadBytes, segment-route.MaxMessageOverhead), SegmentBytes: segment,
		DeliveryBytes: delivery,
		PairCalls:     1 << 18, PairBytes: 128 << 20, RouteCalls: 1 << 20, RouteBytes: 512 << 20,
		IntakeMessages: max(1, uint64(blockSteps)*1000/intervalMs),
		IntakeBytes:    max(1, uint64(blockBytes)*1000/intervalMs),
	}
}

func (t *Terms) fields() [len(route.Accepted{})]*uint64 {
	return [...]*uint64{
		&t.PayloadBytes, &t.SegmentBytes, &t.DeliveryBytes, &t.PairCalls, &t.PairBytes, &t.RouteCalls, &t.RouteBytes,
		&t.IntakeMessages, &t.IntakeBytes,
	}
}

// Stated gives the terms as they travel on a route (R26).
func (t Terms) Stated() (stated route.Accepted) {
	for i, value := range t.fields() {
		stated[i] = *value
	}
	return stated
}

// Following returns the terms to send by, once the peer has stated what it accepts. None is lower than before.
func (t Terms) Following(stated route.Accepted) Terms {
	most := mostFollowed.Stated()
	for i, value := range t.fields() {
		*value = max(*value, min(stated[i], cmp.Or(most[i], stated[i])))
	}
	return t
}

type term struct {
	name               string
	value, least, most uint64
}

// AtLeast returns the higher of each term.
func (t Terms) AtLeast(other Terms) Terms {
	for i, term := range t.fields() {
		*term = max(*term, *other.fields()[i])
	}
	return t
}

func (t Terms) list() []term {
	return []term{
		{"segment_bytes", t.SegmentBytes, limit.LeastSegmentBytes, limit.SegmentBytes},
		{
			"payload_bytes", t.PayloadBytes, limit.LeastPayloadBytes,
			min(limit.PayloadBytes, t.SegmentBytes-route.MaxMessageOverhead),
		},
		{"delivery_bytes", t.DeliveryBytes, t.SegmentBytes + limit.ProofBytes, limit.DeliveryBytes},
		{"pair_calls", t.PairCalls, 1, maxWindow},
		{"pair_bytes", t.PairBytes, t.PayloadBytes, maxWindow},
		// A service may hold half a route, and that must fit a full pair.
		{"route_calls", t.RouteCalls, 2 * t.PairCalls, 2 * maxWindow},
		{"route_bytes", t.RouteBytes, 2 * t.PairBytes, 2 * maxWindow},
		{"intake_messages", t.IntakeMessages, 1, maxWindow},
		{"intake_bytes", t.IntakeBytes, 1, maxWindow},
	}
}

// Validate checks each term against the limits and the other terms.
func (t Terms) Validate() error {
	for _, term := range t.list() {
		if term.value < term.least || term.value > term.most {
			return fmt.Errorf("%s is %d, and must be between %d and %d", term.name, term.value, term.least, term.most)
		}
	}
	return nil
}

// checkRaised refuses to lower a term: messages already sealed under the old one must still fit.
func (t Terms) checkRaised(old Terms) error {
	before := old.list()
	for i, term := range t.list() {
		if term.value < before[i].value {
			return fmt.Errorf("%s cannot be lowered from %d to %d", term.name, before[i].value, term.value)
		}
	}
	return nil
}
