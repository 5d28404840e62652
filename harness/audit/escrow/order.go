package escrow

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
)

// Act is what an order asks the handlers to do.
type Act string

// An act that fails writes to the book first, so that a write that outlives its handler shows.
const (
	Plain    Act = "plain"
	Deny     Act = "deny"     // Send refuses.
	Refuse   Act = "refuse"   // Execute makes a call and then refuses.
	Panic    Act = "panic"    // Execute panics.
	Oversize Act = "oversize" // Execute returns one byte too many.
	Slow     Act = "slow"     // Execute is not ready for N milliseconds.
	Stuck    Act = "stuck"    // Execute is never ready.
	Forward  Act = "forward"  // Execute calls the caller back.
	Again    Act = "again"    // The outcome's handler makes another call on the same pair.
	Flaky    Act = "flaky"    // The outcome's handler fails until N blocks after the call was saved.
	Broken   Act = "broken"   // The outcome's handler always fails.
	Take     Act = "take"     // The shop hands out Amount, if it has that much.
	Deposit  Act = "deposit"  // The shop adds Amount to its stock.
)

// MaxPayload is the documented limit on a payload or a result.
const MaxPayload = 256 << 10

// Order is the content of a call. No two contents in one audit share an ID.
type Order struct {
	Act    Act
	ID     string
	Amount uint64
	N      uint64 `json:",omitempty"`
}

// Payload encodes the order, padded to at least size bytes.
func (o Order) Payload(size int) []byte {
	payload := fmt.Appendf(nil, "%s %s %d %d ", o.Act, o.ID, o.Amount, o.N)
	return append(payload, bytes.Repeat([]byte{'.'}, max(0, size-len(payload)))...)
}

// Child is the order of the call that a handler of o makes.
func (o Order) Child() Order { return Order{Act: Plain, ID: o.ID + "+", Amount: 1} }

// Parse decodes a payload. A damaged one gives an order that nobody sent, which the judge reports.
func Parse(payload []byte) Order {
	fields := bytes.SplitN(payload, []byte{' '}, 5)
	if len(fields) < 5 {
		return Order{}
	}
	amount, _ := strconv.ParseUint(string(fields[2]), 10, 64)
	n, _ := strconv.ParseUint(string(fields[3]), 10, 64)
	return Order{Act: Act(fields[0]), ID: string(fields[1]), Amount: amount, N: n}
}

// Sum stands for a payload in the history, and is the result of executing it.
func Sum(payload []byte) string {
	sum := sha256.Sum256(payload)
	return hex.EncodeToString(sum[:8])
}

// Change is what the order does to a shop's stock if it runs.
func (o Order) Change() int64 {
	if o.Act == Take {
		return -int64(o.Amount)
	}
	return int64(o.Amount)
}
