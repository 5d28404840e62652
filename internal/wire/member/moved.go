package member

import "tidewater.example/ferry/internal/wire/limit"

// These are package limit's, under their former names.
const (
	MaxRelays = limit.MemberRelays
	MaxBytes  = limit.RecordBytes
	MaxOffers = limit.RecordOffers
)
