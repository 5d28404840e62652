package ledger_test

import (
	"context"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/registry"
)

// A seatedNode may have signed a block that it does not show.
type seatedNode struct {
	*witness
	pending bool
}

func (n *seatedNode) Info(ctx context.Context, request *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	info, err := n.witness.Info(ctx, request)
	info.Pending = n.pending
	return info, err
}

func TestTheLastBlockIsOneThatEnoughValidatorsHaveNotPassed(t *testing.T) {
	t.Parallel()
	// A node is down if it has no height. Seats 0 to 3 are the validators'.
	type claim struct {
		seat    int
		height  uint64
		pending bool
	}
	const spare, oldProgram, none = 4, 5, 0
	known := append(newSeats(spare, oldProgram), seat{})
	at := func(seat int, height uint64) claim { return claim{seat: seat, height: height} }
	var down claim
	var cases sync.WaitGroup
	defer cases.Wait()
	for name, c := range map[string]struct {
		claims []claim
		want   uint64
	}{
		"one is down":              {[]claim{at(0, 6), at(1, 6), at(2, 5), down}, 6},
		"one claims a huge height": {[]claim{at(0, 6), at(1, 6), at(2, 6), at(3, 1<<63)}, 6},
		"one claims a signature":   {[]claim{at(0, 6), at(1, 6), at(2, 6), {3, 6, true}}, 6},
		"spares never begun":       {[]claim{at(0, 6), at(1, 6), at(2, 6), down, down, down, down}, 6},

		"a liar sides with one that is behind": {[]claim{at(0, 6), at(1, 6), at(2, 7), down}, none},
		"a signer has yet to publish":          {[]claim{at(0, 6), at(1, 6), {2, 6, true}, down}, none},
		"a spare is behind too":                {[]claim{at(0, 6), at(1, 6), down, down, at(spare, 6)}, none},
		"a spare shows a liar's key":           {[]claim{at(0, 6), at(1, 6), down, down, at(0, 6)}, none},
		"a spare poses as an old program":      {[]claim{at(0, 6), at(1, 6), down, down, at(oldProgram, 6)}, none},
	} {
		settings := registry.Registry{Root: known[0].root}
		var seats []seat
		var handlers []*seatedNode
		for _, claim := range c.claims {
			node := &seatedNode{witness: refuses(connect.CodeUnavailable)}
			seats = append(seats, known[claim.seat])
			if claim != down {
				node.witness, node.pending = says(claim.height, string(settings.Encode())), claim.pending
			}
			handlers = append(handlers, node)
		}
		client := clientOf(t, serveSeated(t, settings.Root, seats, handlers...))
		cases.Go(func() {
			last, err := client.Last(t.Context())
			if last != c.want || c.want == none && connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("%s: got block %d, %v; want %d", name, last, err, c.want)
			}
		})
	}
}
