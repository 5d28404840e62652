package notary

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"

	"tidewater.example/ferry/chain"
)

// Kind is the kind of a notary's trust root, whose data is its public key.
const Kind = "notary"

// An attestation is a header and its signature. A header is the height, the time and the commitment.
const (
	headerBytes = 8 + 8 + len(chain.Hash{})
	domain      = "notary/header/v1"
)

func attest(key ed25519.PrivateKey, record *chain.Block) []byte {
	commitment := chain.Commitment(record.GetStatements())
	header := binary.BigEndian.AppendUint64(nil, record.GetHeight())
	header = binary.BigEndian.AppendUint64(header, uint64(record.GetTimeUnixMs()))
	header = append(header, commitment[:]...)
	return append(header, ed25519.Sign(key, append([]byte(domain), header...))...)
}

// Verifier implements chain.Verifier.
type Verifier struct{}

// CheckRoot implements chain.Verifier.
func (Verifier) CheckRoot(root []byte) error {
	if len(root) != ed25519.PublicKeySize {
		return errors.New("a notary's trust root is one Ed25519 key")
	}
	return nil
}

// Verify implements chain.Verifier.
func (v Verifier) Verify(trustedRoot, untrusted []byte) (chain.Attested, error) {
	if v.CheckRoot(trustedRoot) != nil || len(untrusted) != headerBytes+ed25519.SignatureSize {
		return chain.Attested{}, errors.New("the root or the attestation has the wrong size")
	}
	header, signature := untrusted[:headerBytes], untrusted[headerBytes:]
	if !ed25519.Verify(trustedRoot, append([]byte(domain), header...), signature) {
		return chain.Attested{}, errors.New("the notary did not sign this header")
	}
	return chain.Attested{
		Height:     binary.BigEndian.Uint64(header),
		TimeMs:     int64(binary.BigEndian.Uint64(header[8:])),
		Commitment: chain.Hash(header[16:]),
	}, nil
}
