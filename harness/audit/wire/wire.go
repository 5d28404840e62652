// Package wire reads and writes deliveries in their envelopes, and reads outcomes, as the protocol's page lays them
// out.
package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
)

const sealTopic = "ferry/seal/v1"

// Hash is a link or a node of a tree.
type Hash = [sha256.Size]byte

// Cursor is a segment's number and link.
type Cursor struct {
	Number uint64
	Link   Hash
}

// Segment is a list of encoded messages.
type Segment [][]byte

// Seal is a block's statement about a segment.
type Seal struct {
	Network, Source, Destination string
	Head, Ack                    Cursor
}

// Delivery is an envelope: consecutive segments, encrypted, with the seal of the last and that seal's proof.
type Delivery struct {
	Seal
	Start       Hash
	Sides       uint64
	Siblings    []Hash
	Attestation []byte
	Count       uint64
	// Encrypted is all that follows the count.
	Encrypted []byte
}

// Decode accepts only bytes that Encode gives back.
func Decode(data []byte) (Delivery, error) {
	d := readHeading(data)
	if d.Count == 0 || !bytes.Equal(d.Encode(), data) {
		return d, errors.New("it is not an envelope in its one encoding")
	}
	return d, nil
}

// readHeading takes an envelope or a delivery in the clear, which differ only in their first byte and their end.
func readHeading(data []byte) (d Delivery) {
	r := reader{bytes.NewBuffer(data)}
	r.Next(1)
	d.Start = r.hash()
	d.Seal, _ = ReadSeal(r.sized())
	depth := r.number()
	for d.Sides = r.number(); depth > 0 && r.Len() > 0; depth-- {
		d.Siblings = append(d.Siblings, r.hash())
	}
	d.Attestation = r.sized()
	d.Count = r.number()
	d.Encrypted = r.Bytes()
	return d
}

// ReadSeal reports false for a statement of another kind.
func ReadSeal(statement []byte) (s Seal, ok bool) {
	rest, ok := bytes.CutPrefix(statement, []byte(sealTopic))
	r := reader{bytes.NewBuffer(rest)}
	s.Network, s.Source, s.Destination = string(r.sized()), string(r.sized()), string(r.sized())
	s.Head, s.Ack = Cursor{r.number(), r.hash()}, Cursor{r.number(), r.hash()}
	return s, ok
}

// Encode returns the delivery as a relay carries it.
func (d Delivery) Encode() []byte {
	data := appendSized(append([]byte{4}, d.Start[:]...), d.seal())
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(len(d.Siblings))), d.Sides)
	for _, sibling := range d.Siblings {
		data = append(data, sibling[:]...)
	}
	return append(binary.AppendUvarint(appendSized(data, d.Attestation), d.Count), d.Encrypted...)
}

func (d Delivery) seal() []byte {
	seal := appendSized([]byte(sealTopic), []byte(d.Network), []byte(d.Source), []byte(d.Destination))
	for _, cursor := range []Cursor{d.Head, d.Ack} {
		seal = append(binary.AppendUvarint(seal, cursor.Number), cursor.Link[:]...)
	}
	return seal
}

// After is the number of the segment before the delivery's first.
func (d Delivery) After() uint64 { return d.Head.Number - d.Count }

// Link hashes segments from the starting link.
func (d Delivery) Link(segments ...Segment) Hash {
	link := d.Start
	for i, segment := range segments {
		root := tree(segment)
		link = sum([]byte("ferry/link/v1"), link[:], binary.BigEndian.AppendUint64(nil, d.After()+1+uint64(i)), root[:])
	}
	return link
}

// Commitment follows the seal's path to the root of its block's statements.
func (d Delivery) Commitment() Hash {
	node := tree([][]byte{d.seal()})
	for i, sibling := range d.Siblings {
		if d.Sides>>i&1 == 1 {
			node = join(sibling, node)
		} else {
			node = join(node, sibling)
		}
	}
	return node
}

// Call encodes a call on lane 0.
func Call(caller, callee string, index, deadlineMs uint64, payload []byte) []byte {
	message := append(appendSized([]byte{1}, []byte(caller), []byte(callee)), 0)
	return append(binary.AppendUvarint(binary.AppendUvarint(message, index), deadlineMs), payload...)
}

// tree is the root of RFC 6962.
func tree(leaves [][]byte) Hash {
	switch len(leaves) {
	case 0:
		return sum()
	case 1:
		return sum([]byte{0}, leaves[0])
	}
	half := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return join(tree(leaves[:half]), tree(leaves[half:]))
}

func join(left, right Hash) Hash { return sum([]byte{1}, left[:], right[:]) }

func sum(parts ...[]byte) Hash { return sha256.Sum256(slices.Concat(parts...)) }

func appendSized(data []byte, fields ...[]byte) []byte {
	for _, field := range fields {
		data = append(binary.AppendUvarint(data, uint64(len(field))), field...)
	}
	return data
}

// reader gives zeros past the end, which then do not encode to what was read.
type reader struct{ *bytes.Buffer }

func (r reader) number() uint64 { n, _ := binary.ReadUvarint(r); return n }

func (r reader) sized() []byte { return r.Next(int(min(r.number(), uint64(r.Len())))) }

func (r reader) hash() (h Hash) { copy(h[:], r.Next(len(h))); return h }
