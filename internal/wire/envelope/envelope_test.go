package envelope_test

import (
	"bytes"
	"errors"
	"testing"

	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/route"
)

var proof = route.Proof{
	Statement: route.Seal{
		Network: "net", Source: "bank", Destination: "port", Head: route.Cursor{Segment: 9},
	}.Statement(),
	Attestation: []byte("signed"),
}

func encrypt(t testing.TB, sender *envelope.Sender, bodies ...[]byte) []byte {
	t.Helper()
	encoded, err := sender.Encrypt(route.Hash{1}, bodies, proof)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func open(encoded []byte, keys ...*envelope.Key) ([]byte, error) {
	sealed, err := envelope.Decode(encoded)
	if err != nil {
		return nil, err
	}
	return sealed.Open(keys...)
}

func TestR18AnEnvelopeOpensToItsDeliveryUnderItsKeyAlone(t *testing.T) {
	key, other := envelope.NewKey(envelope.NewSecret()), envelope.NewKey(envelope.NewSecret())
	sender := envelope.NewSender(key.Public)
	for size := range 300 {
		bodies := [][]byte{bytes.Repeat([]byte{'x'}, size), nil}
		encoded, want := encrypt(t, sender, bodies...), route.EncodeDelivery(route.Hash{1}, bodies, proof)
		if got, err := open(encoded, other, key); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%d bytes open to %x, %v", size, got, err)
		}
		if added := route.SaltMessageBytes + len(encoded) - len(want); added > 100 {
			t.Fatalf("the salt and the envelope add %d bytes to %d", added, size)
		}
		if _, err := open(encoded, other); err == nil || bytes.Contains(encoded, []byte("xxxxxxxx")) {
			t.Fatalf("%d bytes can be read without the key", size)
		}
	}
	if _, err := open(encrypt(t, sender, nil)); !errors.Is(err, envelope.ErrOtherKey) {
		t.Errorf("with no key: %v", err)
	}
}

func TestR18AnAlteredEnvelopeNeverOpensToTheSameDelivery(t *testing.T) {
	key := envelope.NewKey(envelope.NewSecret())
	encoded := encrypt(t, envelope.NewSender(key.Public), []byte("tea"))
	want, _ := open(encoded, key)
	heading := len(route.AppendHeading([]byte{envelope.Tag}, route.Hash{}, proof, 1))
	for bit := range 8 * len(encoded) {
		encoded[bit/8] ^= 1 << (bit % 8)
		// A change to the heading may pass, to be found by the check of the proof.
		if got, err := open(encoded, key); err == nil && (bit/8 >= heading || bytes.Equal(got, want)) {
			t.Fatalf("it opens with bit %d changed", bit)
		}
		encoded[bit/8] ^= 1 << (bit % 8)
		if _, err := open(encoded[:bit/8], key); err == nil {
			t.Fatalf("its first %d bytes open", bit/8)
		}
	}
	if got, err := open(encoded, key); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the sound copy then opens to %x, %v", got, err)
	}
}

// Equal plaintexts would give equal envelopes if a counter came round again in one context.
func TestR18NoCounterIsUsedTwice(t *testing.T) {
	key := envelope.NewKey(envelope.NewSecret())
	sender, seen := envelope.NewSender(key.Public), map[string]bool{}
	for i := range 1<<16 + 2 {
		encoded := encrypt(t, sender, nil)
		if _, err := open(encoded, key); err != nil || seen[string(encoded)] {
			t.Fatalf("envelope %d repeats an earlier one, or does not open: %v", i, err)
		}
		seen[string(encoded)] = true
	}
}

func TestR19NothingIsEncryptedToAKeyOfSmallOrder(t *testing.T) {
	if _, err := envelope.NewSender(route.PublicKey{1}).Encrypt(route.Hash{}, [][]byte{nil}, proof); err == nil {
		t.Error("it made an envelope that anyone could open")
	}
}

func FuzzOpen(f *testing.F) {
	key := envelope.NewKey(envelope.Secret{1})
	f.Add(encrypt(f, envelope.NewSender(key.Public), []byte("tea"), nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if delivery, err := open(encoded, key); err == nil {
			if _, err := route.DecodeDelivery(delivery); err != nil {
				t.Fatal("an envelope opened to something that is no delivery")
			}
		}
	})
}

// BenchmarkEnvelope encrypts and opens a segment of five calls.
func BenchmarkEnvelope(b *testing.B) {
	key, body := envelope.NewKey(envelope.NewSecret()), make([]byte, 1500)
	kept := envelope.NewSender(key.Public)
	for name, sender := range map[string]func() *envelope.Sender{
		"one context":    func() *envelope.Sender { return kept },
		"a context each": func() *envelope.Sender { return envelope.NewSender(key.Public) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := open(encrypt(b, sender(), body), key); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
