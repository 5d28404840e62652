package host_test

import (
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/route"
)

// A name that is not UTF-8 cannot be encoded, so it would break every watcher's stream and every survey.
func TestAnotherNodeCannotSpoilNoticesWithACarriersName(t *testing.T) {
	f := newFixture(t)
	stream := f.watch(f.relay)
	if admission, detail := f.Host.Offer(f.peer.Call("echo", "a"),
		"\xff"); admission != ledgerv1.Admission_ADMISSION_ACCEPTED {
		t.Fatalf("the delivery is %s: %s", admission, detail)
	}
	if _, err := f.relay.Survey(f.ctx, &ledgerv1.SurveyRequest{}); err != nil {
		t.Errorf("survey: %v", err)
	}
	if _, cursors := f.news(stream); len(cursors) != 1 || cursors[0].GetPending() != 1 ||
		cursors[0].GetCarrier() != "" {
		t.Errorf("a watcher heard %v", cursors)
	}
}

// Previews are bounded by their bytes, and a one-byte segment takes ninety to hold.
func TestAPreviewOfManySegmentsIsNotKept(t *testing.T) {
	f := newFixture(t)
	sender, watcher := f.watch(f.relay), f.watch(f.relay)
	seal := route.Seal{Network: f.world.Network, Source: peerName, Destination: f.world.Ledger}
	for range route.MaxDeliverySegments {
		seal.Head = seal.Head.Next(route.Commit(nil).Root())
	}
	proof := route.Commit([][]byte{seal.Statement()}).Prove(0, make([]byte, 100))
	f.exchange(sender,
		&ledgerv1.CarryRequest{Previews: [][]byte{f.envelope(route.EncodeDelivery(route.Hash{},
			make([][]byte, route.MaxDeliverySegments), proof))}})
	if _, cursors := f.news(watcher); len(cursors) > 0 {
		t.Errorf("a watcher heard %v", cursors)
	}
}
