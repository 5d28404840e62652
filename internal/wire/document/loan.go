package document

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"tidewater.example/ferry/internal/wire/codec"
)

const (
	ticketDomain = "ferry/document-ticket/v1"
	keyDomain    = "ferry/document-key/v1"
)

// Secret lets one message's receiver fetch its documents. Only the two ledgers know it, and no event or proof has it.
type Secret [16]byte

// Parcel is what a message says of its documents.
type Parcel struct {
	Secret Secret
	Refs   Refs
}

// Encode gives nil for a parcel with no document.
func (p *Parcel) Encode() []byte {
	if len(p.Refs) == 0 {
		return nil
	}
	return p.Refs.Append(append([]byte(nil), p.Secret[:]...))
}

// DecodeParcel decodes what Encode gave for some documents.
func DecodeParcel(encoded []byte) (p Parcel, _ error) {
	r := codec.NewReader(encoded)
	copy(p.Secret[:], r.Take(uint64(len(p.Secret))))
	if p.Refs = ReadRefs(&r); len(p.Refs) == 0 {
		r.Fail()
	}
	for _, ref := range p.Refs {
		if ref.Size == 0 {
			r.Fail()
		}
	}
	return p, r.Done()
}

// Ticket is the name under which a document is asked for. Relays see it, and learn neither the ID nor the secret.
type Ticket Hash

// Ticket is that of one of the message's documents.
func (s Secret) Ticket(id ID) Ticket { return hashOf(ticketDomain, s[:], id[:]) }

// ManifestPiece is the number of the piece that has the manifest. Part n is piece n + 1.
const ManifestPiece = 0

// SealOverhead is what Seal adds to a piece.
const SealOverhead = 16

// Cipher encrypts the pieces of one document for one message's receiver. The ID fixes each piece's bytes, so a nonce
// that is used again encrypts the same plaintext.
type Cipher struct{ aead cipher.AEAD }

// Cipher is that of one of the message's documents.
func (s Secret) Cipher(id ID) Cipher {
	key := hashOf(keyDomain, s[:], id[:])
	block, _ := aes.NewCipher(key[:]) // The key has a valid size.
	aead, _ := cipher.NewGCM(block)
	return Cipher{aead}
}

func nonceOf(piece uint32) []byte { return binary.BigEndian.AppendUint32(make([]byte, 8, 12), piece) }

// Seal encrypts a piece in place, if it has room.
func (c Cipher) Seal(piece uint32, plain []byte) []byte {
	return c.aead.Seal(plain[:0], nonceOf(piece), plain, nil)
}

// Open decrypts a piece in place.
func (c Cipher) Open(piece uint32, sealed []byte) ([]byte, error) {
	return c.aead.Open(sealed[:0], nonceOf(piece), sealed, nil)
}
