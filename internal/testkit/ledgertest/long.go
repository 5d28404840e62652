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
	root, _, err := new(merkle.Builder).HashRecords(body)
	must(p.t, err)
	seal := route.Seal{Network: p.world.Network, Source: p.name, Destination: p.world.Ledger}
	seal.Head = seal.Head.Next(root)
	commitment := route.Commit([][]byte{seal.Statement()})
	attestation, err := quorum.Attest(rootOf(p.validator), []ed25519.PrivateKey{p.validator},
		quorum.Header{Height: p.height + 1, TimeMs: time.Now().UnixMilli(), Commitment: commitment.Root()})
	must(p.t, err)
	return route.EncodeDelivery(route.Hash{}, [][]byte{body}, commitment.Prove(0, attestation))
}
