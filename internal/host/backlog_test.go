package host_test

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/ledger"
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

func TestAReadBringsWhatItsRelayHasRoomForAndASegmentAtLeast_R13(t *testing.T) {
	f := newFixture(t)
	const callBytes = 20 << 10
	for range 3 {
		f.submit(1, callBytes)
		f.Step()
	}
	for room, calls := range map[uint64]int{1: 1, 2*callBytes + callBytes/2: 2} {
		response, err := f.relay.ReadRoute(f.ctx, &ledgerv1.ReadRouteRequest{Peer: peerName, RoomBytes: room})
		f.must(err)
		if size := len(bytes.Join(response.GetDeliveries(), nil)); size/callBytes != calls {
			t.Errorf("with room for %d bytes it brought %d", room, size)
		}
	}
}

func (f *fixture) readTails(relay *ledger.Client, routes ...*ledgerv1.ReadRouteRequest) (counts []int) {
	f.must(relay.ReadTails(f.ctx, routes, func(_ int, tail [][]byte) { counts = append(counts, len(tail)) }))
	return counts
}

// Read one by one, they would overdraw the relay's account many times.
func TestAThousandTailsAreOneRequest_R13(t *testing.T) {
	f := newFixture(t)
	f.submit(1, 100)
	f.Step()
	routes := []*ledgerv1.ReadRouteRequest{
		{Peer: peerName}, {Peer: strings.Repeat("n", 64), After: math.MaxUint64}, {Peer: peerName, After: 9},
		{Peer: peerName, After: 1},
	}
	got := f.readTails(f.relay, slices.Repeat(routes, 256)...)
	if !slices.Equal(got, slices.Repeat([]int{1, 0, 0, 1}, 256)) {
		t.Errorf("the answers have %v deliveries", got)
	}
}
