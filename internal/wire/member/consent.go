package member

import (
	"crypto"
	"crypto/ed25519"
	"encoding/base64"
	"errors"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater.example/ferry/internal/wire/codec"
)

// Consent is one approver's signature of a statement, which peers can check without the member's ledger.
type Consent struct {
	Key       [32]byte
	Signature [ed25519.SignatureSize]byte
}

// ConsentTo signs a statement, which begins with its domain.
func ConsentTo(statement []byte, key crypto.Signer) (*Consent, error) {
	c := &Consent{Key: [32]byte(key.Public().(ed25519.PublicKey))}
	signed, err := key.Sign(nil, statement, crypto.Hash(0))
	copy(c.Signature[:], signed)
	return c, err
}

// Covers reports whether the consent is to a statement. A nil one covers nothing.
func (c *Consent) Covers(statement []byte) bool {
	return c != nil && voi.Verify(c.Key[:], statement, c.Signature[:])
}

// Encode gives the consent's one encoding.
func (c *Consent) Encode() []byte { return append(c.Key[:len(c.Key):len(c.Key)], c.Signature[:]...) }

// DecodeConsent decodes what Encode gave.
func DecodeConsent(raw []byte) (Consent, error) {
	in := codec.NewReader(raw)
	c := readConsent(&in)
	return c, in.Done()
}

// MarshalText implements encoding.TextMarshaler.
func (c *Consent) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, c.Encode()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Consent) UnmarshalText(text []byte) error {
	raw, errText := base64.StdEncoding.AppendDecode(nil, text)
	decoded, err := DecodeConsent(raw)
	*c = decoded
	return errors.Join(errText, err)
}

func readConsent(in *codec.Reader) Consent {
	c := Consent{Key: in.Hash()}
	copy(c.Signature[:], in.Take(ed25519.SignatureSize))
	return c
}

func appendConsents(out []byte, consents []Consent) []byte {
	out = codec.AppendUints(out, uint64(len(consents)))
	for i := range consents {
		out = append(out, consents[i].Encode()...)
	}
	return out
}

func readConsents(in *codec.Reader) (consents []Consent) {
	for range in.UpTo(MostApprovers) {
		consents = append(consents, readConsent(in))
	}
	return consents
}
