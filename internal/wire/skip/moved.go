package skip

import "tidewater.example/ferry/internal/wire/limit"

// These are package limit's, under their former names.
const (
	MaxOrders = limit.BlockOrders
)
