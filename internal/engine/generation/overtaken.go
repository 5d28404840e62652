package generation

import (
	"crypto/ed25519"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// MostUnattested is how many blocks a stopped node's data may end with whose attestations it lacks: the last that it
// stored, and one that it had only decided.
const MostUnattested = 2

// A reseating may follow a rotation that nobody has attested. The validators that it seats must not attest that block,
// or whoever trusts them would follow it to the set that they have replaced. So a key that anybody can derive, and that
// no peer and no reader trusts, attests it in their place. The next block's hash is what proves it.

var nobodysKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// Nobody is the root of that key.
func Nobody() route.TrustRoot {
	return attest.Root([]ed25519.PublicKey{nobodysKey.Public().(ed25519.PublicKey)})
}

// AttestAsNobody returns the attestation of a rotation that a reseating has overtaken.
func AttestAsNobody(block *ledgerv1.Block) []byte {
	header := quorum.Header{
		Height: block.GetHeight(), TimeMs: block.GetTimeUnixMs(), Commitment: event.CommitmentOf(block),
	}
	return attest.Attest(Nobody(), header, map[int][]byte{0: header.Sign(Nobody(), nobodysKey)})
}
