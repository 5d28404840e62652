package route

import "tidewater.example/ferry/internal/wire/codec"

// FullBlock is the Fill of a block that has no room left.
const FullBlock = 16

// Busy is the body of a message of kind Load. It goes with an ack, and lets the peer pace its calls (R27). An ack that
// has none stands for the zero value.
type Busy struct {
	// Fill is how much of the block was used, up to FullBlock.
	Fill uint64
	// Room, unless it is zero, bounds the load of the calls that the peer should have waiting for one service (R28).
	Room uint64
}

const maxBusyBytes = 32

// Encode gives the message's body.
func (b Busy) Encode() []byte { return codec.AppendUints(nil, b.Fill, b.Room) }

// DecodeBusy passes over whatever follows the fields that it knows, so that later rules can add more.
func DecodeBusy(body []byte) (Busy, error) {
	r := codec.NewReader(body)
	busy := Busy{Fill: r.UpTo(FullBlock), Room: r.Uint()}
	if len(body) > maxBusyBytes {
		r.Fail()
	}
	return busy, r.Err()
}
