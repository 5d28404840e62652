package sighting

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/wire/route"
)

// An assurance is a node's signed word that its ledger has not settled with a peer. Relays carry them, since a route
// needs no other path between its ledgers.

func assurance(source, peer string, timeMs int64) []byte {
	return fmt.Appendf(nil, "ferry/assurance/v1 %q %q %d", source, peer, timeMs)
}

func (s service) Assure(ctx context.Context, request *sightingv1.AssureRequest) (*sightingv1.AssureResponse, error) {
	peer, nowMs := request.GetPeer(), time.Now().UnixMilli()
	if !route.ValidName(peer) {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "peer %.80q: a name is %s", peer, route.NameRule)
	}
	if s.routeFrom(peer, s.isWitness(ctx, true)).GetUnsure() {
		return nil, connect.NewError(connect.CodeFailedPrecondition, ErrUnsure.Error())
	}
	signature := ed25519.Sign(s.config.Key, assurance(s.config.Ledger, peer, nowMs))
	return &sightingv1.AssureResponse{TimeUnixMs: nowMs, Signature: signature}, nil
}

func (s service) Bring(_ context.Context, request *sightingv1.BringRequest) (*sightingv1.BringResponse, error) {
	if s.config.NodesOf == nil {
		return &sightingv1.BringResponse{}, nil
	}
	peer := request.GetSource()
	nodes, quorum := s.config.NodesOf(peer, s.rootOf(peer))
	var ages []time.Duration
	now := time.Now()
	for _, node := range nodes {
		word := request.GetAssurances()[node.Name]
		if ed25519.Verify(node.Key[:], assurance(peer, s.config.Ledger, word.GetTimeUnixMs()), word.GetSignature()) {
			ages = append(ages, now.Sub(time.UnixMilli(word.GetTimeUnixMs())).Abs())
		}
	}
	if len(ages) < quorum {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "this takes %d nodes of %.64q", quorum, peer)
	}
	slices.Sort(ages)
	s.assure(peer, now.Add(-ages[quorum-1]))
	return &sightingv1.BringResponse{}, nil
}
