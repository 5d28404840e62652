package host_test

import (
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestR19ANodeEncryptsOnlyToAKeyThatRotationsLeadTo(t *testing.T) {
	f := newFixture(t)
	f.submit(1, 10)
	f.Step()
	thief := f.peer.Fork()
	for range 4 {
		f.peer.Rotate()
		thief.Rotate()
	}
	f.peer.ReplaceKey()
	earlier := f.peer.Announcement
	f.peer.ReplaceKey()
	thief.ReplaceKey()
	read := func(announcement []byte, rotations [][]byte) *ledgerv1.ReadRouteResponse {
		response, err := f.relay.ReadRoute(f.ctx,
			&ledgerv1.ReadRouteRequest{Peer: peerName, Announcement: announcement, Rotations: rotations})
		f.must(err)
		return response
	}
	isProved := func(announcement []byte, rotations [][]byte) bool {
		return len(read(announcement, rotations).GetUnprovedSince()) == 0
	}
	switch {
	case isProved(f.peer.Announcement, f.peer.Rotations[1:]):
		t.Error("the first rotation was not needed")
	case isProved(f.peer.Announcement, f.peer.Rotations[:2]):
		t.Error("the last rotations were not needed")
	case isProved(thief.Announcement, thief.Rotations):
		t.Error("validators that had left led to a key")
	case !isProved(f.peer.Announcement, f.peer.Rotations[2:]):
		t.Error("the second page did not go on from the first")
	}
	// A replay brings no earlier key back.
	f.peer.Open(read(earlier, nil).GetDeliveries()[0])
}
