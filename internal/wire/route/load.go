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
	// Grant is zero if the sender states none.
	Grant Grant
}

// A Grant is the calls, and the bytes of their payloads, that a ledger can decide for a peer in a second (R30).
type Grant struct{ Calls, Bytes uint64 }

// mostGranted keeps a body within its bound.
const mostGranted = 1 << 48

// Append encodes the grant.
func (g Grant) Append(out []byte) []byte {
	return codec.AppendUints(out, min(g.Calls, mostGranted), min(g.Bytes, mostGranted))
}

// ReadGrant decodes what Append wrote.
func ReadGrant(r *codec.Reader) Grant { return Grant{r.Uint(), r.Uint()} }

const maxBusyBytes = 32

// Encode gives the message's body.
func (b Busy) Encode() []byte {
	body := codec.AppendUints(nil, b.Fill, b.Room)
	if b.Grant == (Grant{}) {
		return body
	}
	return b.Grant.Append(body)
}

// DecodeBusy passes over whatever follows the fields that it knows, so that later rules can add more.
func DecodeBusy(body []byte) (Busy, error) {
	r := codec.NewReader(body)
	busy := Busy{Fill: r.UpTo(FullBlock), Room: r.Uint()}
	if len(body) > maxBusyBytes {
		r.Fail()
	}
	// Earlier rules take any bytes here, so those that are no grant are no error.
	rest := r
	if grant := ReadGrant(&rest); rest.Err() == nil {
		busy.Grant = grant
	}
	return busy, r.Err()
}
