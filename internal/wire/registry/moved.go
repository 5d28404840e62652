package registry

import "tidewater.example/ferry/internal/wire/limit"

// These are package limit's, under their former names.
const (
	MaxSegmentBytes  = limit.SegmentBytes
	MaxDeliveryBytes = limit.DeliveryBytes
	MinSegmentBytes  = limit.LeastSegmentBytes
	MinPayloadBytes  = limit.LeastPayloadBytes
	MinKeyWindowS    = limit.LeastKeyWindowS
	MaxKeyWindowS    = limit.KeyWindowS
)
