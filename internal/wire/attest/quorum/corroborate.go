package quorum

import (
	"crypto/ed25519"

	"tidewater.example/ferry/internal/wire/codec"
)

// Corroborate joins an attestation from the signatures that so many of these have alike, or returns nil if those are
// too few. It is for a block whose root is lost: if fewer than enough are unsound, the result is sound.
func Corroborate(untrusted [][]byte, enough int) []byte {
	// A shape is what every sound attestation of one block has alike.
	type shape struct {
		header  Header
		signers int
	}
	type vote struct {
		shape
		position  int
		signature string
	}
	holders, agreed := map[vote]int{}, map[int][]byte{}
	for _, attestation := range untrusted {
		header, signatures := split(attestation)
		for position, signature := range signatures {
			held := vote{shape{header, len(signatures)}, position, string(signature)}
			if holders[held]++; holders[held] == enough {
				agreed[position] = signature
			}
			if len(agreed) == held.signers && holders[held] >= enough {
				return header.join(agreed, held.signers)
			}
		}
	}
	return nil
}

// split returns no signatures if the attestation is malformed.
func split(untrusted []byte) (Header, map[int][]byte) {
	r := codec.NewReader(untrusted)
	header, signatures := Header{Height: r.Uint(), TimeMs: r.Int(), Commitment: r.Hash()}, map[int][]byte{}
	for r.Len() > 0 {
		signatures[int(r.Uint())] = r.Take(ed25519.SignatureSize)
	}
	if r.Err() != nil {
		return header, nil
	}
	return header, signatures
}
