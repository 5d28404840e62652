package catchup

import (
	"bytes"
	"context"
	"errors"
	"sort"

	"connectrpc.com/connect/v2"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	lightv1 "tidewater.example/ferry/api/ferry/light/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/wire/route"
)

// A program whose last rules are version 4 has no LightService. This file goes with those rules.

// askOffice puts such a peer's answer together from its blocks, and from the proofs that it gave in consensus.
func (s *session) askOffice(peer *link) light.Ask {
	return func(ctx context.Context, request *lightv1.OfficeRequest) (*lightv1.OfficeResponse, error) {
		return ask(ctx, peer, func(ctx context.Context, peer *link) (*lightv1.OfficeResponse, error) {
			answer, err := peer.office.Office(ctx, request)
			if connect.CodeOf(err) != connect.CodeUnimplemented {
				return answer, err
			}
			tip, err := askTip(ctx, peer)
			if err != nil {
				return nil, errors.New(err.Error()) // It must not pass for a node that can prove nothing.
			}
			answer = &lightv1.OfficeResponse{Height: tip.Attested, Root: tip.Root, Proofs: s.config.Proofs(peer.key)}
			if !bytes.Equal(tip.Root, request.Root) && tip.Attested > 0 {
				findRotations(ctx, peer, request, answer)
			}
			return answer, nil
		})
	}
}

// findRotations searches a peer's blocks backwards, until it meets the root that was asked about or a block that the
// peer lacks. Each block comes with the root that attests it, so a rotation is found by bisection.
func findRotations(ctx context.Context, peer *link, request *lightv1.OfficeRequest, answer *lightv1.OfficeResponse) {
	read := func(height uint64) (block *ledgerv1.Block, before, after []byte) {
		response, _ := peer.ReadHistory(ctx, &catchupv1.ReadHistoryRequest{First: height, Last: height})
		if len(response.GetRecords()) == 0 {
			return nil, nil, nil
		}
		root, _ := route.DecodeTrustRoot(response.Root)
		root, _ = RootAfter(response.Records[0], root)
		return response.Records[0], response.Root, root.Encode()
	}
	last := min(answer.Height, 1<<62)
	if _, _, root := read(last); root != nil {
		answer.Root = root // The tip's may be that of a rotation which is not yet attested.
	}
	for root := answer.Root; last > request.After && !bytes.Equal(root, request.Root); {
		last = request.After + uint64(sort.Search(int(last-request.After), func(i int) bool {
			_, _, after := read(request.After + 1 + uint64(i))
			return bytes.Equal(after, root)
		}))
		var block *ledgerv1.Block
		block, root, _ = read(last + 1)
		proof := light.ProveRotation(block)
		if proof == nil || len(answer.Rotations) == batchBlocks {
			return
		}
		answer.Rotations = append([][]byte{proof}, answer.Rotations...)
	}
}
