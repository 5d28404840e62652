// Package member is the format of the record in which a member of a network publishes its machines (R20).
//
// A record proves itself to whoever has approved its key, so anyone may carry it. Of two records under one
// key, that with the higher number stands. A ledger reads a record's relays and standing, and only stores
// its description. See journal/membership.md.
package member

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"strings"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// Tag is a record's first byte, which tells it from other transactions.
	Tag = 5

	domain = "ferry/member/v1"
)

// Why a record does not take the place of another.
var (
	ErrOld      = errors.New("the member has published this record, or a later one")
	ErrOtherKey = errors.New("the record is not under the key that was approved for its member")
)

// Standing says whether a member takes part.
type Standing uint8

// The values are part of the format.
const (
	Active Standing = iota
	// Retiring means that no new call is saved to or from the member, and that open ones go on.
	Retiring
	// Retired means that its routes have drained, and nobody need reach it.
	Retired
)

func (s Standing) String() string { return [...]string{"active", "retiring", "retired"}[s] }

// Relay is one of a member's relays.
type Relay struct {
	Name string
	Key  [32]byte
}

// Record is what a member says about itself. It is not changed once it is encoded.
type Record struct {
	Network, Name string
	// Number is zero for the record that a member's file stands for, which is not signed.
	Number   uint64
	Key      [32]byte
	Standing Standing
	Relays   []Relay
	// Description is the member's part of the network file.
	Description []byte
	Signature   [ed25519.SignatureSize]byte
}

// Owns reports whether a process's name is one that a member may publish. No two members own one name,
// since neither may own the name of the other.
func Owns(member, process string) bool {
	return len(process) > len(member) && process[len(member)] == '.' && strings.HasPrefix(process, member)
}

// Owners yields every name that Owns a process's, shortest first.
func Owners(process string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for i := range len(process) {
			if process[i] == '.' && !yield(process[:i]) {
				return
			}
		}
	}
}

func (r *Record) unsigned(out []byte) []byte {
	out = codec.AppendUints(codec.AppendBytes(codec.AppendBytes(append(out, Tag), r.Network), r.Name), r.Number)
	out = codec.AppendUints(append(out, r.Key[:]...), uint64(r.Standing), uint64(len(r.Relays)))
	for _, relay := range r.Relays {
		out = append(codec.AppendBytes(out, relay.Name), relay.Key[:]...)
	}
	return codec.AppendBytes(out, r.Description)
}

// Sign sets the record's key and signature.
func (r *Record) Sign(key ed25519.PrivateKey) { _ = r.SignWith(key) }

// SignWith is Sign with a key that may fail.
func (r *Record) SignWith(key crypto.Signer) error {
	r.Key = [32]byte(key.Public().(ed25519.PublicKey))
	signed, err := key.Sign(nil, r.unsigned([]byte(domain)), crypto.Hash(0))
	copy(r.Signature[:], signed)
	return err
}

// Encode gives the record's one encoding.
func (r *Record) Encode() []byte { return append(r.unsigned(nil), r.Signature[:]...) }

// ID tells one record from another, between processes that compare what they hold.
func (r *Record) ID() uint64 {
	digest := sha256.Sum256(r.Encode())
	return binary.BigEndian.Uint64(digest[:])
}

// Decode checks all but the signature. The record shares raw's memory.
func Decode(raw []byte) (*Record, error) {
	if len(raw) > limit.RecordBytes {
		return nil, fmt.Errorf("a member's record of %d bytes is over the limit of %d", len(raw), limit.RecordBytes)
	}
	in := codec.NewReader(raw)
	in.Expect(string(rune(Tag)))
	r := &Record{
		Network: in.Text(), Name: in.Text(), Number: in.Uint(), Key: in.Hash(),
		Standing: Standing(in.UpTo(uint64(Retired))),
	}
	for range in.UpTo(limit.MemberRelays) {
		relay := Relay{in.Text(), in.Hash()}
		if !route.ValidName(relay.Name) || !Owns(r.Name, relay.Name) || relay.Key == [32]byte{} {
			in.Fail()
		}
		r.Relays = append(r.Relays, relay)
	}
	r.Description = in.Bytes()
	copy(r.Signature[:], in.Take(ed25519.SignatureSize))
	if in.Done() != nil || !route.ValidName(r.Name) {
		return nil, fmt.Errorf("a member's record: %w", codec.ErrMalformed)
	}
	return r, nil
}

// Follows returns nil if the record would take the place of held, were its signature sound.
func (r *Record) Follows(held *Record) error {
	switch {
	case r.Network != held.Network || r.Name != held.Name || r.Key != held.Key:
		return ErrOtherKey
	case r.Number <= held.Number:
		return ErrOld
	}
	return nil
}

// Verify checks the signature against the record's own key.
func (r *Record) Verify() error {
	if !voi.Verify(r.Key[:], r.unsigned([]byte(domain)), r.Signature[:]) {
		return fmt.Errorf("the record of %s is not signed by its key", r.Name)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (r *Record) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, r.Encode()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Record) UnmarshalText(text []byte) error {
	raw, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	decoded, err := Decode(raw)
	if err == nil {
		*r = *decoded
	}
	return err
}
