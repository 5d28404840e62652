// Package percallproofs measures the design that route seals replaced: every message is a statement
// of its block, and travels with a proof of its own.
package percallproofs

import (
	"crypto/rand"
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/route"
)

// A design turns one block's messages, by route, into what is sent, and checks what one route receives.
type design struct {
	name  string
	prove func(routes [][]route.Message, attest func(route.Commitment) []byte) [][]byte
	check func(verifiers *route.Verifiers, root route.TrustRoot, peer int, sent []byte) error
}

func name(peer int) string { return fmt.Sprint("port-", peer) }

var seals = design{
	name: "seal",
	prove: func(routes [][]route.Message, attest func(route.Commitment) []byte) (sent [][]byte) {
		var bodies, statements [][]byte
		var builder merkle.Builder
		for peer, messages := range routes {
			body := make([]byte, 0, len(messages)*(len(messages[0].Body)+32))
			for i := range messages {
				body = messages[i].AppendTo(body)
			}
			hash, _, _ := builder.HashRecords(body)
			seal := route.Seal{
				Network: "tidewater", Source: "bank", Destination: name(peer), Head: route.Cursor{}.Next(hash),
			}
			bodies, statements = append(bodies, body), append(statements, seal.Statement())
		}
		commitment := route.Commit(statements)
		attestation := attest(commitment)
		for peer := range routes {
			sent = append(sent,
				route.EncodeDelivery(route.Hash{}, bodies[peer:peer+1], commitment.Prove(peer, attestation)))
		}
		return sent
	},
	check: func(verifiers *route.Verifiers, root route.TrustRoot, peer int, sent []byte) error {
		delivery, err := route.DecodeDelivery(sent)
		if err == nil {
			_, err = route.Receiver{
				Network: "tidewater", Source: "bank", Destination: name(peer), Root: root,
			}.Check(verifiers, delivery)
		}
		return err
	},
}

// paths is the rival at its best: a route's messages share one attestation, checked once.
var paths = design{
	name: "path-per-call",
	prove: func(routes [][]route.Message, attest func(route.Commitment) []byte) (sent [][]byte) {
		var statements [][]byte
		for peer, messages := range routes {
			address := route.Claim{
				Topic: "ferry/message/v1", Network: "tidewater", Ledger: "bank", Value: []byte(name(peer)),
			}.Statement()
			for i := range messages {
				statements = append(statements,
					messages[i].AppendTo(append(make([]byte, 0, len(address)+len(messages[i].Body)+32), address...)))
			}
		}
		commitment, position := route.Commit(statements), 0
		attestation := attest(commitment)
		for _, messages := range routes {
			out := codec.AppendBytes(make([]byte, 0, len(messages)*1024), attestation)
			for range messages {
				out = commitment.Prove(position, nil).Append(out)
				position++
			}
			sent = append(sent, out)
		}
		return sent
	},
	check: func(verifiers *route.Verifiers, root route.TrustRoot, _ int, sent []byte) error {
		r := codec.NewReader(sent)
		attestation := r.Bytes()
		first := route.ReadProof(&r)
		first.Attestation = attestation
		attested, err := verifiers.Check(root, first)
		for err == nil && r.Len() > 0 {
			if proof := route.ReadProof(&r); proof.Path.Root(proof.Statement) != attested.Commitment {
				err = route.ErrProof
			}
		}
		return err
	},
}

// BenchmarkMessage is one 300-byte message: proven by its source, then checked by a relay and by its
// destination, each of which sees the block's header for the first time.
func BenchmarkMessage(b *testing.B) {
	const payloadBytes = 300
	keys, root := brokertest.Validators("bank")
	attest := func(commitment route.Commitment) []byte {
		attestation, _ := quorum.Attest(root, keys, quorum.Header{Height: 1, Commitment: commitment.Root()})
		return attestation
	}
	for _, shape := range []struct{ routes, messages int }{{59, 28}, {59, 280}, {1, 1500}} {
		routes := make([][]route.Message, shape.routes)
		for peer := range routes {
			for index := range uint64(shape.messages) {
				payload := make([]byte, payloadBytes)
				_, _ = rand.Read(payload)
				routes[peer] = append(routes[peer], route.Message{
					Kind: route.Call, Pair: route.Pair{From: "pay", To: "gate"}, Index: index + 1, Body: payload,
				})
			}
		}
		for _, d := range []design{seals, paths} {
			b.Run(fmt.Sprintf("%dx%d/%s", shape.routes, shape.messages, d.name), func(b *testing.B) {
				size := 0
				for b.Loop() {
					for peer, sent := range d.prove(routes, attest) {
						size += len(sent)
						for range 2 {
							if err := d.check(brokertest.Verifiers(), root, peer, sent); err != nil {
								b.Fatal(err)
							}
						}
					}
				}
				messages := float64(b.N * shape.routes * shape.messages)
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/messages, "ns/op")
				b.ReportMetric(float64(size)/messages-payloadBytes, "extra-bytes/op")
			})
		}
	}
}
