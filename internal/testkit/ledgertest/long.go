package ledgertest

import (
	"crypto/ed25519"
	"time"

	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/route"
)

// LongCalls returns a first segment with a long call for each payload. The peer's own rules have no such calls, so it
// keeps no record of them, and must send nothing else.
func (p *Peer) LongCalls(service string, deadline time.Time, payloads ...string) []byte {
	p.t.Helper()
	var body []byte
	call := route.Message{
		Kind: route.Call, Long: true, Pair: route.Pair{From: echoService, To: service},
		DeadlineMs: deadline.UnixMilli(),
	}
	for _, payload := range payloads {
		call.Index, call.Body = call.Index+1, []byte(payload)
		body = call.AppendTo(body)
	}
	return p.Forge(body)
}

// Forge returns the segment after those that it has forged before, and acks nothing. The peer must send no others.
func (p *Peer) Forge(body []byte) []byte {
	p.t.Helper()
	root, _, err := new(merkle.Builder).HashRecords(body)
	must(p.t, err)
	seal := route.Seal{Network: p.world.Network, Source: p.name, Destination: p.world.Ledger}
	previous := p.forged.Link
	p.forged = p.forged.Next(root)
	seal.Head = p.forged
	commitment := route.Commit([][]byte{seal.Statement()})
	attestation, err := quorum.Attest(rootOf(p.validator), []ed25519.PrivateKey{p.validator},
		quorum.Header{Height: p.height + 1, TimeMs: time.Now().UnixMilli(), Commitment: commitment.Root()})
	must(p.t, err)
	return route.EncodeDelivery(previous, [][]byte{body}, commitment.Prove(0, attestation))
}
