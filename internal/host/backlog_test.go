package host_test

import (
	"bytes"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/limit"
)

// Nothing is known of the link yet, and a cursor rests for as long as a read takes.
func TestTheFirstReadOfABacklogIsShort_R13(t *testing.T) {
	f := newFixture(t)
	for range 4 {
		f.submit(25, 60<<10)
		f.Step()
	}
	response, err := f.relay.ReadRoute(f.ctx, &ledgerv1.ReadRouteRequest{Peer: peerName})
	f.must(err)
	if size := len(bytes.Join(response.GetDeliveries(), nil)); size == 0 || size > limit.SegmentBytes+limit.ProofBytes {
		t.Errorf("it brought %d bytes", size)
	}
}
