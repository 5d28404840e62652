// Package route is the format of what one ledger sends to another, and the rule for accepting it.
//
// A route is a hash chain of segments. A block commits to a seal for each segment that it cuts, and
// one attested seal proves every segment up to it (R10). A Receiver takes a delivery only if it
// extends its cursor, so anyone may deliver anything at any time (R12).
//
// Nothing here has a clock or does I/O. See journal/route-proofs.md.
package route

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/merkle"
)

// Hash is a SHA-256 digest.
type Hash = merkle.Hash

const (
	linkDomain   = "ferry/link/v1"
	sealDomain   = "ferry/seal/v1"
	resealDomain = "ferry/reseal/v1"
)

// Cursor is a place on a route: a segment's number and link. The zero Cursor is before segment 1.
type Cursor struct {
	Segment uint64
	Link    Hash
}

// Next is the place after the segment whose messages have this Merkle root.
func (c Cursor) Next(messages Hash) Cursor {
	input := make([]byte, 0, len(linkDomain)+8+2*len(messages))
	input = append(append(input, linkDomain...), c.Link[:]...)
	input = append(binary.BigEndian.AppendUint64(input, c.Segment+1), messages[:]...)
	return Cursor{c.Segment + 1, sha256.Sum256(input)}
}

// Append encodes the cursor.
func (c Cursor) Append(out []byte) []byte {
	return append(codec.AppendUints(out, c.Segment), c.Link[:]...)
}

// ReadCursor decodes what Append wrote.
func ReadCursor(r *codec.Reader) Cursor { return Cursor{Segment: r.Uint(), Link: r.Hash()} }

// Seal is what a block commits to for one segment.
type Seal struct {
	Network, Source, Destination string
	// Head is the segment.
	Head Cursor
	// Ack is the last segment received from Destination.
	Ack Cursor
	// Resealed means that an earlier block cut the segment, under validators who have left since (R14).
	Resealed bool
}

func (s Seal) domain() string {
	if s.Resealed {
		return resealDomain
	}
	return sealDomain
}

// Statement encodes the seal as a leaf of its block's commitment.
func (s Seal) Statement() []byte {
	out := append(make([]byte, 0, 128), s.domain()...)
	out = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(out, s.Network), s.Source), s.Destination)
	return s.Ack.Append(s.Head.Append(out))
}

// DecodeSeal decodes a statement that is a seal.
func DecodeSeal(statement []byte) (Seal, error) {
	r := codec.NewReader(statement)
	seal := Seal{Resealed: bytes.HasPrefix(statement, []byte(resealDomain))}
	r.Expect(seal.domain())
	seal.Network, seal.Source, seal.Destination = r.Text(), r.Text(), r.Text()
	seal.Head, seal.Ack = ReadCursor(&r), ReadCursor(&r)
	return seal, r.Done()
}
