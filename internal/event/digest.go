package event

import (
	"crypto/sha256"

	"tidewater.example/ferry/internal/codec"
	"tidewater.example/ferry/internal/route"
)

const digestDomain = "ferry/events/v1"

// Digest hashes the sections, so that a ledger's validators can agree on what a block reports.
func (b Block) Digest() route.Hash {
	hash := sha256.New()
	hash.Write([]byte(digestDomain))
	var length []byte
	for _, section := range [...][]byte{b.Results, b.Outcomes, b.Verdicts, b.Offers, b.Logs, b.Notices, b.Seed} {
		length = codec.AppendUints(length[:0], uint64(len(section)))
		hash.Write(length)
		hash.Write(section)
	}
	return route.Hash(hash.Sum(nil))
}
