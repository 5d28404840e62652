package host_test

import (
	"bytes"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/envelope"
)

// attestationIn returns the part of a delivery that is its attestation, not a copy.
func (f *fixture) attestationIn(delivery []byte) []byte {
	f.t.Helper()
	decoded, err := envelope.Decode(delivery)
	f.must(err)
	return decoded.Proof.Attestation
}

func (f *fixture) watchPreviews(stream *ledger.Carry, interest ledgerv1.Interest) []*ledgerv1.Head {
	heads, _ := f.exchange(stream,
		&ledgerv1.CarryRequest{Outgoing: []*ledgerv1.Watch{{Peer: peerName, Interest: interest, Previews: true}}})
	return heads[1:]
}

// R11: a large segment goes ahead of finality, but its attestation does not.
func TestAPreviewAndItsAttestationMakeTheDelivery(t *testing.T) {
	f := newFixture(t)
	f.Step() // An attested block shows how much room an attestation needs.
	plain, standby := f.watch(f.relay), f.watch(f.relay)
	f.watchPreviews(standby, ledgerv1.Interest_INTEREST_PROGRESS)
	f.submit(50, 1<<10)
	f.Execute()
	publication, err := f.Prepare()
	f.must(err)

	if heads, _ := f.news(plain); len(heads) != 0 {
		t.Errorf("a stream that did not ask for previews got %d", len(heads))
	}
	if heads, _ := f.news(standby); len(heads) != 1 || heads[0].GetUpcoming() != 1 || heads[0].GetSegment() != 0 ||
		heads[0].GetDelivery() != nil {
		t.Fatalf("the standby heard %v", heads)
	}
	previews := f.watchPreviews(standby, ledgerv1.Interest_INTEREST_DELIVERIES)
	if len(previews) != 1 {
		t.Fatalf("on stepping in, the standby got %d previews", len(previews))
	}
	preview := previews[0].GetDelivery()
	if len(bytes.Trim(f.attestationIn(preview), "\x00")) != 0 {
		t.Fatal("the preview is attested")
	}

	f.Host.Publish(publication)
	whole, _ := f.news(plain)
	short, _ := f.news(standby)
	copy(f.attestationIn(preview), short[0].GetAttestation())
	if short[0].GetDelivery() != nil || !bytes.Equal(preview, whole[0].GetDelivery()) {
		t.Error("the preview and the attestation are not the delivery")
	}
}

// R12: a preview changes nothing until its own stream brings an attestation that holds.
func TestOnlyAnAttestedPreviewIsAdmitted(t *testing.T) {
	f := newFixture(t)
	carrier, other := f.watch(f.relay), f.watch(f.relay)
	preview := f.call("echo", "key")
	attestation := bytes.Clone(f.attestationIn(preview))
	clear(f.attestationIn(preview))
	altered, forged := bytes.Clone(preview), bytes.Clone(attestation)
	altered[len(altered)-1]++
	forged[len(forged)-1]++

	f.exchange(carrier, &ledgerv1.CarryRequest{Previews: [][]byte{preview}})
	if _, cursors := f.news(other); len(cursors) != 1 || cursors[0].GetPreviewed() != 1 ||
		cursors[0].GetPending() != 0 {
		t.Fatalf("a watcher heard %v", cursors)
	}
	for _, c := range []struct {
		name                 string
		stream               *ledger.Carry
		preview, attestation []byte
		want                 ledgerv1.Admission
	}{
		{"another stream's preview", other, nil, attestation, ledgerv1.Admission_ADMISSION_GAP},
		{"an altered preview", other, altered, attestation, ledgerv1.Admission_ADMISSION_GAP},
		{"a forged attestation", carrier, nil, forged, ledgerv1.Admission_ADMISSION_INVALID},
		{"a short attestation", carrier, preview, attestation[1:], ledgerv1.Admission_ADMISSION_GAP},
		{"the right one", carrier, preview, attestation, ledgerv1.Admission_ADMISSION_ACCEPTED},
		{"the same again", carrier, preview, attestation, ledgerv1.Admission_ADMISSION_DUPLICATE},
	} {
		_, cursors := f.exchange(c.stream, &ledgerv1.CarryRequest{
			Previews:     [][]byte{c.preview},
			Attestations: []*ledgerv1.Attestation{{Peer: peerName, Segment: 1, Attestation: c.attestation}},
		})
		if got := cursors[len(cursors)-1].GetAdmission(); got != c.want {
			t.Errorf("%s: %v, want %v", c.name, got, c.want)
		}
	}
	f.Step()
	routes, err := f.gateway.Routes(f.ctx, &ledgerv1.RoutesRequest{})
	if f.must(err); routes.GetRoutes()[0].GetDecided() != 1 {
		t.Errorf("after a block: %v", routes.GetRoutes()[0])
	}
}

// R11: a preview goes out as soon as its block has run. If that block is lost, nothing completes it.
func TestThePreviewOfALostBlockIsReplaced(t *testing.T) {
	f := newFixture(t)
	f.Step()
	carrier := f.watch(f.relay)
	f.watchPreviews(carrier, ledgerv1.Interest_INTEREST_DELIVERIES)
	f.submit(50, 1<<10)
	f.Execute()
	lost, _ := f.news(carrier)
	f.Undo(true)
	f.submit(1, 10)
	f.Step()
	heads, _ := f.news(carrier)
	if len(lost) != 1 || len(heads) != 2 || lost[0].GetUpcoming() != 1 || heads[0].GetUpcoming() != 1 ||
		heads[1].GetSegment() != 1 {
		t.Fatalf("the carrier heard %d notices before the reorg and %d after it", len(lost), len(heads))
	}
	for i, preview := range [][]byte{lost[0].GetDelivery(), heads[0].GetDelivery()} {
		decoded, err := envelope.Decode(preview)
		f.must(err)
		decoded.Proof.Attestation = heads[1].GetAttestation()
		if _, err := attest.NewVerifiers().Check(f.Root(), decoded.Proof); (err == nil) != (i == 1) {
			t.Errorf("preview %d with the attestation: %v", i, err)
		}
	}
}
