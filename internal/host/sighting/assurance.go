package sighting

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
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

// An answer is an assurance that signs a challenge. It is later than that, whatever any clock says.
func answer(source, peer string, challenge []byte) []byte {
	return fmt.Appendf(nil, "ferry/assurance-answer/v1 %q %q %x", source, peer, challenge)
}

// A challenge is a random number that a node drew at some time.
type challenge struct {
	number [16]byte
	at     time.Time
}

// challengeTo draws another once the last would leave its answers little time. The clock only ends their use.
func (v *vigil) challengeTo(peer string) []byte {
	v.lock()
	defer v.mu.Unlock()
	c := &v.sourceOf(peer).challenge
	if !v.isWithin(c.at, assuredFor/2) {
		_, _ = rand.Read(c.number[:]) // documented never to fail
		c.at = time.Now()
	}
	return bytes.Clone(c.number[:])
}

// lastChallengeTo is zero if there has been none.
func (v *vigil) lastChallengeTo(peer string) challenge {
	v.mu.Lock()
	defer v.mu.Unlock()
	if s := v.sources[peer]; s != nil {
		return s.challenge
	}
	return challenge{}
}

func (s service) Assure(ctx context.Context, request *sightingv1.AssureRequest) (*sightingv1.AssureResponse, error) {
	peer, nowMs := request.GetPeer(), time.Now().UnixMilli()
	if !route.ValidName(peer) {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "peer %.80q: a name is %s", peer, route.NameRule)
	}
	if s.routeFrom(peer, s.isWitness(ctx, true)).GetUnsure() {
		return nil, connect.NewError(connect.CodeFailedPrecondition, ErrUnsure.Error())
	}
	word := assurance(s.config.Ledger, peer, nowMs)
	if len(request.GetChallenge()) > 0 {
		word = answer(s.config.Ledger, peer, request.GetChallenge())
	}
	return &sightingv1.AssureResponse{TimeUnixMs: nowMs, Signature: ed25519.Sign(s.config.Key, word)}, nil
}

func (s service) Bring(_ context.Context, request *sightingv1.BringRequest) (*sightingv1.BringResponse, error) {
	if s.config.NodesOf == nil {
		return &sightingv1.BringResponse{}, nil
	}
	peer := request.GetSource()
	nodes, quorum := s.config.NodesOf(peer, s.rootOf(peer))
	var dates []time.Time
	now, asked := time.Now(), s.vigil.lastChallengeTo(peer)
	for _, node := range nodes {
		word := request.GetAssurances()[node.Name]
		signs := func(text []byte) bool { return ed25519.Verify(node.Key[:], text, word.GetSignature()) }
		if signs(assurance(peer, s.config.Ledger, word.GetTimeUnixMs())) {
			dates = append(dates, now.Add(-now.Sub(time.UnixMilli(word.GetTimeUnixMs())).Abs()))
		} else if !asked.at.IsZero() && signs(answer(peer, s.config.Ledger, asked.number[:])) {
			dates = append(dates, asked.at)
		}
	}
	if len(dates) < quorum {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "this takes %d nodes of %.64q", quorum, peer)
	}
	slices.SortFunc(dates, time.Time.Compare)
	if s.assure(peer, dates[len(dates)-quorum]) {
		return &sightingv1.BringResponse{}, nil
	}
	return &sightingv1.BringResponse{Challenge: s.vigil.challengeTo(peer)}, nil
}
