package brokertest

import "tidewater.example/ferry/broker"

// Eager helpers run each Decode as soon as a block foresees it, on the block's own goroutine.
type Eager struct{}

// Willing implements broker.Helpers.
func (Eager) Willing() bool { return true }

// Help implements broker.Helpers.
func (Eager) Help(decodings *broker.Decodings) { decodings.Run(0) }
