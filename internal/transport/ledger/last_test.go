package ledger_test

import (
	"context"
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/registry"
)

// A seatedNode proves the key that it holds, if it has one.
type seatedNode struct {
	*witness
	memberv1connect.UnimplementedMemberServiceHandler
	pending bool
	key     ed25519.PrivateKey
	holder  atomic.Pointer[identity.PublicKey]
}

func (n *seatedNode) Info(ctx context.Context, request *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	info, err := n.witness.Info(ctx, request)
	info.Pending = n.pending
	return info, err
}

func (n *seatedNode) Validators(context.Context, *memberv1.ValidatorsRequest) (*memberv1.ValidatorsResponse, error) {
	if n.key == nil {
		return nil, connect.NewError(connect.CodePermissionDenied, "for the admin")
	}
	return &memberv1.ValidatorsResponse{Proofs: [][]byte{identity.ProvePossession(n.key, *n.holder.Load())}}, nil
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
	keys := make([]ed25519.PrivateKey, oldProgram+1)
	var validators []ed25519.PublicKey
	for seat := range oldProgram {
		keys[seat] = identity.NewKey()
		validators = append(validators, keys[seat].Public().(ed25519.PublicKey))
	}
	at := func(seat int, height uint64) claim { return claim{seat: seat, height: height} }
	var down claim
	var cases sync.WaitGroup
	defer cases.Wait()
	for name, c := range map[string]struct {
		rules  uint32
		claims []claim
		want   uint64
	}{
		"one is down":              {4, []claim{at(0, 6), at(1, 6), at(2, 5), down}, 6},
		"one claims a huge height": {4, []claim{at(0, 6), at(1, 6), at(2, 6), at(3, 1<<63)}, 6},
		"one claims a signature":   {4, []claim{at(0, 6), at(1, 6), at(2, 6), {3, 6, true}}, 6},
		"spares never begun":       {4, []claim{at(0, 6), at(1, 6), at(2, 6), down, down, down, down}, 6},
		"old programs":             {3, []claim{at(0, 6), at(oldProgram, 6), at(oldProgram, 6), down}, 6},

		"a liar sides with one that is behind": {4, []claim{at(0, 6), at(1, 6), at(2, 7), down}, none},
		"a signer has yet to publish":          {4, []claim{at(0, 6), at(1, 6), {2, 6, true}, down}, none},
		"a spare is behind too":                {3, []claim{at(0, 6), at(1, 6), down, down, at(spare, 6)}, none},
		"a spare shows a liar's key":           {4, []claim{at(0, 6), at(1, 6), down, down, at(0, 6)}, none},
		"a spare poses as an old program":      {4, []claim{at(0, 6), at(1, 6), down, down, at(oldProgram, 6)}, none},
	} {
		settings := registry.Registry{Root: comet.Root(validators[:spare]), Versions: registry.Versions{Rules: c.rules}}
		var handlers []*seatedNode
		for _, claim := range c.claims {
			node := &seatedNode{witness: refuses(connect.CodeUnavailable), key: keys[claim.seat]}
			if claim != down {
				node.witness, node.pending = says(claim.height, string(settings.Encode())), claim.pending
			}
			handlers = append(handlers, node)
		}
		nodes := serve(t, 4, handlers...)
		for i, node := range nodes {
			handlers[i].holder.Store(&node.Key)
		}
		client := clientOf(t, nodes)
		cases.Go(func() {
			last, err := client.Last(t.Context())
			if last != c.want || c.want == none && connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("%s: got block %d, %v; want %d", name, last, err, c.want)
			}
		})
	}
}
