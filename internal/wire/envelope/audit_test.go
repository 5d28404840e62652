package envelope_test

import (
	"bytes"
	"testing"

	"tidewater.example/ferry/harness/audit/wire"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/route"
)

// The audit encrypts by the protocol page alone. Its lies would test nothing past the cipher if they did not open.
func TestR18ASecondImplementationsEnvelopesOpen(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	secret := envelope.NewKey(envelope.NewSecret())
	claim := route.Claim{Topic: route.KeyTopic, Value: route.Key{Number: 1, Public: secret.Public}.Append(nil)}
	key, err := wire.AnnouncedKey(route.EncodeAnnouncement([][]byte{{1}},
		route.Proof{Statement: claim.Statement()}.Append(nil)))
	must(err)
	open := func(d wire.Delivery) []byte {
		sealed, err := envelope.Decode(d.Encode())
		must(err)
		opened, err := sealed.Open(secret)
		must(err)
		return opened
	}

	segment := wire.Segment{wire.Call("pay", "gate", 1, 2, []byte("tea"))}
	seal := wire.Seal{Network: "net", Source: "bank", Destination: "port", Head: wire.Cursor{Number: 1}}
	lie := wire.Delivery{Seal: seal, Count: 1}
	lie.Head.Link = lie.Link(segment)
	opened := open(lie.Holding(key, segment))
	delivery, err := route.DecodeDelivery(opened)
	must(err)
	must(delivery.CheckChain())
	if !bytes.Equal(open(wire.Envelope(key, opened)), opened) {
		t.Error("a delivery changed in its envelope")
	}
}
