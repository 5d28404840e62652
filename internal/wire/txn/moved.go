package txn

import "tidewater.example/ferry/internal/wire/limit"

// These are package limit's, under their former names.
const (
	MaxKeyBytes     = limit.KeyBytes
	MaxPayloadBytes = limit.PayloadBytes
	MaxTimeout      = limit.Timeout
	MaxBatchOps     = limit.BatchOps
	MaxKeyLead      = limit.KeyLead
	MaxKeyLag       = limit.KeyLag
)
