package ledger_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

// The reader's list has a node that was since replaced, and still has its key. It colludes with the one faulty
// validator of four.
func TestARemovedNodeBearsNoLiarOut(t *testing.T) {
	removed, faulty, outOfReach := says(7, "lie"), says(7, "lie"), refuses(connect.CodeUnavailable)
	nodes := serve(t, 4, removed, faulty, outOfReach, outOfReach)
	if response, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{}); err == nil {
		t.Errorf("the read gives %q", response.GetRegistry())
	}
}

// The spare has no LightService, and the sound validators answer all but the read.
func TestASpareThatProvesNothingBearsNoLiarOut(t *testing.T) {
	seats, sound := append(newSeats(4, 4), seat{}), refuses(connect.CodeInternal)
	nodes := serveSeated(t, seats[0].root, seats,
		says(7, "lie"), sound, sound, refuses(connect.CodeUnavailable), says(7, "lie"))
	client := clientOf(t, nodes)
	if set, err := client.Seats(t.Context(), "node4"); err != nil || set.Holds("node4") {
		t.Errorf("the spare has a seat, or there are none: %v", err)
	}
	if response, err := client.Registry(t.Context(), &ledgerv1.RegistryRequest{}); err == nil {
		t.Errorf("the read gives %q", response.GetRegistry())
	}
}

// rotated returns the first root of a ledger, and the seats of its nodes after it has rotated to a set of another size.
func rotated(t *testing.T, before, after, nodes int) (route.TrustRoot, []seat) {
	first, seats := newSeats(before, before), newSeats(after, nodes)
	var keys []ed25519.PrivateKey
	for _, s := range first {
		keys = append(keys, s.key)
	}
	block := &ledgerv1.Block{Statements: [][]byte{route.Claim{
		Topic: route.RotationTopic, Network: "net", Ledger: "port", Height: 1, Value: seats[0].root.Encode(),
	}.Statement()}}
	signed, err := quorum.Attest(first[0].root, keys,
		quorum.Header{Height: 1, Commitment: route.Commit(block.Statements).Root()})
	must(t, err)
	block.Attestation = append([]byte{0}, signed...)
	for i := range seats {
		seats[i].rotations = [][]byte{light.ProveRotation(block)}
	}
	return first[0].root, seats
}

func TestAReaderGoesByTheSizeOfThePresentSet(t *testing.T) {
	for name, c := range map[string]struct {
		before, after, lying, sound int
		want                        string
	}{
		"seven became four, of which three run":     {7, 4, 0, 3, "truth"},
		"four became seven, of which two lie":       {4, 7, 2, 3, "truth"},
		"four became seven, and only the liars run": {4, 7, 2, 0, ""},
	} {
		handlers := slices.Concat(slices.Repeat([]*witness{says(7, "lie")}, c.lying),
			slices.Repeat([]*witness{says(7, "truth")}, c.sound),
			slices.Repeat([]*witness{refuses(connect.CodeUnavailable)}, 8-c.lying-c.sound))
		genesis, seats := rotated(t, c.before, c.after, len(handlers))
		nodes := serveSeated(t, genesis, seats, handlers...)
		for range orders {
			response, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{})
			if string(response.GetRegistry()) != c.want {
				t.Fatalf("%s, and the read gives %q: %v", name, response.GetRegistry(), err)
			}
		}
	}
}
