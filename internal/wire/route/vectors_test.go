package route_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/route"
)

func TestR10EncodingsMatchTheVectors(t *testing.T) {
	var vectors map[string]string
	file, err := os.ReadFile("testdata/vectors.json")
	if err != nil || json.Unmarshal(file, &vectors) != nil {
		t.Fatal("the vectors are unreadable", err)
	}
	pair := route.Pair{From: "pay", To: "gate", Lane: 7}
	var body []byte
	for _, message := range []route.Message{
		{Kind: route.Call, Pair: pair, Index: 1, DeadlineMs: 1893456000000, Body: []byte("tea")},
		{Kind: route.Receipt, Pair: pair, Index: 300, Reason: contract.Expired},
		{Kind: route.Cancel, Pair: pair, Index: 1},
	} {
		body = message.AppendTo(body)
	}
	hash, _, _ := new(merkle.Builder).HashRecords(body)
	first := route.Cursor{}.Next(hash)
	second := first.Next(new(merkle.Builder).Finish())
	ack, outcomes := route.Cursor{Segment: 5, Link: sha256.Sum256([]byte("ack"))}, sha256.Sum256([]byte("outcomes"))
	seal := route.Seal{Network: "tidewater", Source: "bank", Destination: "port", Head: second, Ack: ack}.Statement()
	claim := route.Claim{
		Topic: route.OutcomesTopic, Network: "tidewater", Ledger: "bank", Height: 9, Value: outcomes[:],
	}.Statement()

	var keys []ed25519.PrivateKey
	var validators []ed25519.PublicKey
	for n := range byte(4) {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n + 1}, ed25519.SeedSize))
		keys, validators = append(keys, key), append(validators, ed25519.PublicKey(key[ed25519.SeedSize:]))
	}
	root, commitment := quorum.Root(validators), route.Commit([][]byte{seal, claim})
	attestation, err := quorum.Attest(root, keys,
		quorum.Header{Height: 9, TimeMs: 1893455000000, Commitment: commitment.Root()})
	if err != nil {
		t.Fatal(err)
	}
	encoded := route.EncodeDelivery(route.Hash{}, [][]byte{body, nil}, commitment.Prove(0, attestation))

	seed := route.Seed(bytes.Repeat([]byte{7}, 32))
	saltedOutcomes, _, _ := new(merkle.Builder).HashSalted(body, seed.AppendOutcomeSalt)
	key := route.Key{Number: 1893455000000, Public: sha256.Sum256([]byte("key"))}
	keyClaim := route.Claim{
		Topic: route.KeyTopic, Network: "tidewater", Ledger: "bank", Height: 9, Value: key.Append(nil),
	}.Statement()
	announcement := route.EncodeAnnouncement([][]byte{[]byte("rotation")},
		route.Proof{Statement: keyClaim, Attestation: attestation}.Append(nil))

	for name, got := range map[string][]byte{
		"salted": append(seed.AppendSaltMessage(nil, 300), body...), "outcomes": saltedOutcomes[:],
		"announcement": announcement,
		"body":         body, "link1": first.Link[:], "link2": second.Link[:], "seal": seal, "claim": claim,
		"root": root.Data, "attestation": attestation, "delivery": encoded,
	} {
		if hex.EncodeToString(got) != vectors[name] {
			t.Errorf("%s is %x, want %s", name, got, vectors[name])
		}
	}

	delivery, err := route.DecodeDelivery(encoded)
	if err != nil {
		t.Fatal(err)
	}
	receiver := route.Receiver{Network: "tidewater", Source: "bank", Destination: "port", Root: root}
	intake, err := receiver.Check(route.NewVerifiers(map[string]route.Verifier{quorum.Kind: quorum.Verifier{}}),
		delivery)
	if err != nil || intake.Next.Cursor != second {
		t.Errorf("the delivery leads to %v, %v", intake.Next.Cursor, err)
	}
}
