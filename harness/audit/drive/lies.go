package drive

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
	"tidewater.example/ferry/harness/audit/wire"
)

// lie is a request with one delivery that its destination must turn down.
type lie struct {
	kind    string
	request *ledgerv1.CarryRequest
}

func raw(kind string, data []byte) lie {
	return lie{kind, &ledgerv1.CarryRequest{Deliveries: [][]byte{data}}}
}

func whole(kind string, d wire.Delivery) lie { return raw(kind, d.Encode()) }

// liesAbout takes a route's true deliveries, oldest first, and its final and pending cursors.
//
// Honest relays are quicker, so an altered delivery is mostly turned down as a duplicate, unread.
// Those that are sealed anew do extend the cursor, and nothing but their proof is wrong.
// The rogue cannot read the true segments, so it moves and cuts their ciphertext, and encrypts calls of its own.
func liesAbout(key wire.Key, genuine []wire.Delivery, final uint64, pending wire.Cursor) (lies []lie) {
	last := genuine[len(genuine)-1]
	renumber := func(after wire.Cursor, count uint64) wire.Delivery {
		d := last
		d.Start, d.Count, d.Head.Number = after.Link, count, after.Number+count
		return d
	}
	reseal := func(after wire.Cursor, segment wire.Segment) wire.Delivery {
		d := renumber(after, 1)
		d.Head.Link = d.Link(segment)
		return d.Holding(key, segment)
	}
	// No honest call is on this pair, so its first index is always the next.
	order := escrow.Order{Act: escrow.Plain, ID: "invented", Amount: 1}
	call := wire.Segment{wire.Call(history.Vault, history.Till, 1, 1<<50, order.Payload(0))}
	invented := reseal(pending, call)
	flipped := last.Encode()
	flipped[rand.IntN(len(flipped))] ^= 1 << rand.IntN(8)
	replaced := last.Holding(key, slices.Repeat([]wire.Segment{call}, int(last.Count))...)
	lies = append(lies, whole("invented", invented), whole("signed by the rogue", selfSigned(invented)),
		raw("with a bit changed", flipped), whole("with other calls", replaced),
		whole("forked", reseal(wire.Cursor{Number: last.After(), Link: last.Start}, call)))

	if last.After() != pending.Number {
		lies = append(lies, whole("renumbered", renumber(pending, last.Count)))
	}
	// The encrypted part ends with two cipher blocks of segments, at least, and one of tag.
	reordered, shortened, end := last, last, len(last.Encrypted)
	front, first, second, tag := last.Encrypted[:end-48], last.Encrypted[end-48:end-32], last.Encrypted[end-32:end-16],
		last.Encrypted[end-16:]
	reordered.Encrypted, shortened.Encrypted = slices.Concat(front, second, first, tag), slices.Concat(front, tag)
	lies = append(lies, whole("reordered", reordered), whole("with its end left out", shortened))
	for _, d := range genuine {
		if d.Head.Number <= final {
			lies = append(lies, whole("replayed", d))
		} else if d.After() > pending.Number {
			lies = append(lies, whole(history.Early, d))
		}
	}
	return lies
}

// selfSigned attests a delivery as a quorum would, with a key that no ledger trusts.
func selfSigned(d wire.Delivery) wire.Delivery {
	public, key, _ := ed25519.GenerateKey(nil)
	commitment, root := d.Commitment(), sha256.Sum256(public)
	header := append(binary.AppendUvarint(binary.AppendUvarint(nil, 1<<30), 1<<41), commitment[:]...)
	signature := ed25519.Sign(key, slices.Concat([]byte("ferry/header/v1"), root[:], header))
	d.Attestation = slices.Concat(header, []byte{0}, signature, []byte{1}, signature, []byte{2}, signature)
	return d
}
