// Package skip is the admin's signed order to skip one call's handler, because it hangs or ends the process (R23).
//
// An order is one of the inputs of the block that obeys it, so all nodes that run a block skip alike.
package skip

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// Reach is how many blocks from its height an order holds. A stuck block was never decided, and the one that
	// takes its place may lack the call, which a relay or gateway then brings again.
	Reach = 4096

	// Differs follows the name of a run that is to be skipped because it is not deterministic.
	Differs = ", whose result differs between validators"

	domain = "ferry/skip/v1"
)

// Call names one handler of one call.
type Call struct {
	// Handler is the name of its field in contract.Contract.
	Handler string
	// Pair has its own service at both ends for an Invoke or a Timer.
	Pair contract.Pair
	// A handler that runs for an app has its Key, because no index is fixed before its block. Others have their Index.
	// Under rules 6, one that TakesMark has its mark as its Key too.
	Index uint64
	Key   string
}

// ByKey reports whether the handler runs for an app, and is named by its Key.
func (c Call) ByKey() bool {
	return c.Handler == "Send" || c.Handler == "Propose" || c.Handler == "Invoke"
}

// TakesMark reports whether the Index was given by the handler's own ledger. The block that gave it may yet be lost,
// and the Index then goes to another call.
func (c Call) TakesMark() bool {
	return c.Handler == "Timer" || c.Handler == "Callback" || c.Handler == "Rollback"
}

// MarkBytes is the size of a mark, which a Key has in lower-case hexadecimal.
const MarkBytes = 8

// Ledger is the one on which the handler runs.
func (c Call) Ledger() string { return c.end().Ledger }

// Peer is the ledger at the pair's other end.
func (c Call) Peer() string {
	if c.end() == c.Pair.To {
		return c.Pair.From.Ledger
	}
	return c.Pair.To.Ledger
}

// Service is the one whose handler it is.
func (c Call) Service() string { return c.end().Service }

func (c Call) end() contract.Address {
	if slices.Contains([]string{"Execute", "Abandon", "Prepare", "Commit", "Abort"}, c.Handler) {
		return c.Pair.To
	}
	return c.Pair.From
}

func (c Call) String() string {
	which := fmt.Sprint("index ", c.Index)
	if c.ByKey() {
		which = "key " + c.Key
	} else if c.Key != "" {
		which += ", marked " + c.Key + ","
	}
	return fmt.Sprintf("%s for %s of %v -> %v lane %d", c.Handler, which, c.Pair.From, c.Pair.To, c.Pair.Lane)
}

// Order names a call, and the block that is stuck in it.
type Order struct {
	Height uint64
	Call
	Signature [ed25519.SignatureSize]byte
}

// Reaches reports whether the order holds in the block at a height. That may be below its own, on a simulated
// ledger whose restart has lost blocks that were not final.
func (o Order) Reaches(height uint64) bool {
	return max(height, o.Height)-min(height, o.Height) < Reach
}

// ID leaves the signature out.
func (o Order) ID() registry.OrderID {
	return registry.OrderID{Height: o.Height, Hash: sha256.Sum256(o.appendUnsigned([]byte(domain)))}
}

// VoidIn reports whether the admin has taken the order back.
func (o Order) VoidIn(r *registry.Registry) bool { return slices.Contains(r.VoidOrders, o.ID()) }

// Sign returns the order under the admin's key.
func (o Order) Sign(target txn.Target, admin ed25519.PrivateKey) Order {
	o, _ = o.SignWith(target, admin) // A key in memory cannot fail.
	return o
}

// SignWith is Sign with any key.
func (o Order) SignWith(target txn.Target, admin crypto.Signer) (Order, error) {
	signed, err := admin.Sign(nil, o.signedBytes(target), crypto.Hash(0))
	copy(o.Signature[:], signed)
	return o, err
}

// SignedBy reports whether this admin gave the order to this ledger.
func (o Order) SignedBy(target txn.Target, admin registry.Key) bool {
	return ed25519.Verify(admin[:], o.signedBytes(target), o.Signature[:])
}

func (o Order) signedBytes(target txn.Target) []byte {
	return o.appendUnsigned(codec.AppendBytes(codec.AppendBytes([]byte(domain), target.Network), target.Ledger))
}

func (o Order) appendUnsigned(out []byte) []byte {
	return AppendCall(codec.AppendUints(out, o.Height), o.Call)
}

// AppendCall encodes a call.
func AppendCall(out []byte, c Call) []byte {
	out = codec.AppendUints(out, c.Index, uint64(c.Pair.Lane))
	from, to := c.Pair.From, c.Pair.To
	for _, text := range []string{c.Handler, from.Ledger, from.Service, to.Ledger, to.Service, c.Key} {
		out = codec.AppendBytes(out, text)
	}
	return out
}

// ReadCall undoes AppendCall.
func ReadCall(r *codec.Reader) (c Call) {
	c.Index, c.Pair.Lane = r.Uint(), uint8(r.UpTo(math.MaxUint8))
	from, to := &c.Pair.From, &c.Pair.To
	for _, text := range []*string{&c.Handler, &from.Ledger, &from.Service, &to.Ledger, &to.Service, &c.Key} {
		*text = r.Text()
	}
	return c
}

// Encode puts orders end to end.
func Encode(orders ...Order) (out []byte) {
	for _, o := range orders {
		out = append(o.appendUnsigned(out), o.Signature[:]...)
	}
	return out
}

// Decode accepts any bytes, and returns the orders before the first fault, up to limit.BlockOrders.
// It checks no signature.
func Decode(encoded []byte) (orders []Order) {
	for r := codec.NewReader(encoded); r.Len() > 0 && len(orders) < limit.BlockOrders; {
		o := Order{Height: r.Uint(), Call: ReadCall(&r)}
		copy(o.Signature[:], r.Take(ed25519.SignatureSize))
		if r.Err() == nil {
			orders = append(orders, o)
		}
	}
	return orders
}
