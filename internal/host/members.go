package host

import (
	"bytes"
	"context"
	"encoding/json"
	"time"

	"connectrpc.com/connect/v2"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// memberService serves the records of the members that the ledger has approved (R20).
type memberService struct{ *Host }

func (s memberService) Exchange(
	ctx context.Context, request *memberv1.ExchangeRequest,
) (_ *memberv1.ExchangeResponse, err error) {
	defer s.catchUnreadable(&err)
	s.awaitRecords(ctx, request.GetAfterDigest())
	if s.streams.paused.Load() {
		return nil, s.unavailable()
	}
	if err := checkCount("offers", len(request.GetOffers()), limit.RecordOffers); err != nil {
		return nil, err
	}
	if err := checkCount("held records", len(request.GetHeld()), maxReadItems); err != nil {
		return nil, err
	}
	response := &memberv1.ExchangeResponse{Ledger: s.config.Ledger}
	if request.GetClock() {
		response.ClockUnixMs = time.Now().UnixMilli()
	}
	for _, raw := range request.GetOffers() {
		if len(raw) == 0 || raw[0] != member.Tag {
			return nil, connect.NewError(connect.CodeInvalidArgument, "Exchange takes only members' records")
		}
		if refusal := s.admitRecord(raw); refusal != "" {
			response.Refusal = refusal
		}
	}
	return read(service(s), func(r reading) (*memberv1.ExchangeResponse, error) {
		current := r.roles.registry
		r.roles.describeMembers(request, response)
		if request.GetRoots() {
			nameTheGone(r.View, request, response)
			response.Archive = s.archiveFor(ctx)
			s.describeRoots(r, request, response)
		}
		if attestation := request.GetAttestation(); len(attestation) > 0 {
			response.Block = s.acknowledge(ctx, r, attestation, request.GetSigners())
		}
		if name := request.GetRetiring(); name != "" {
			caller, _ := rpcserver.Caller(ctx)
			_, _, isPeer := r.Receiver(name)
			record := current.Member(name)
			response.Drained = (!isPeer || record != nil && record.Key == caller) && r.Drained(name)
		}
		return response, nil
	})
}

// describeMembers adds the records that a caller lacks, and the terms of the sender that it names.
func (r *roles) describeMembers(request *memberv1.ExchangeRequest, response *memberv1.ExchangeResponse) {
	response.Digest = r.records.digest[:]
	if !request.GetDigestOnly() {
		response.Records = r.records.beyond(request.GetHeld())
	}
	if sender := r.registry.Peer(request.GetSender()); sender != nil {
		encoded, _ := json.Marshal(sender.Accept) // a struct of numbers
		_ = json.Unmarshal(encoded, &response.Accepts)
	}
}

// nameTheGone adds the peers that no newcomer is to wait for. Their own records cannot say so.
func nameTheGone(view *broker.View, request *memberv1.ExchangeRequest, response *memberv1.ExchangeResponse) {
	if request.GetDigestOnly() {
		return
	}
	for _, peer := range view.Registry().Peers {
		if view.Gone(peer.Name) {
			response.Gone = append(response.Gone, peer.Name)
		}
	}
}

// keyLister is the store of one of Ferry's own engines. No other ever ran rules version 1.
type keyLister interface {
	Keys(prefix []byte) ([][]byte, error)
}

func (s memberService) OpenPairs(
	ctx context.Context, request *memberv1.OpenPairsRequest,
) (*memberv1.OpenPairsResponse, error) {
	if err := s.Authorize(ctx, Member|Reader); err != nil {
		return nil, err
	}
	return read(service(s), func(r reading) (*memberv1.OpenPairsResponse, error) {
		pairs, next := r.OpenPairs(request.GetPeer(), request.GetAfter())
		if own, isOwn := s.config.Blocks.(keyLister); isOwn && request.GetAfter() == 0 {
			unnumbered, err := r.OpenUnnumberedPairs(request.GetPeer(), own.Keys)
			if err != nil {
				return nil, err
			}
			pairs = append(pairs, unnumbered...)
		}
		return &memberv1.OpenPairsResponse{Pairs: pairs, Next: next}, nil
	})
}

func (s memberService) Validators(
	ctx context.Context, _ *memberv1.ValidatorsRequest,
) (*memberv1.ValidatorsResponse, error) {
	if err := s.Authorize(ctx, Member|Reader); err != nil {
		return nil, err
	}
	if s.config.Validators == nil {
		return nil, connect.Errorf(connect.CodeUnimplemented, "the one node of ledger %s holds all its validator keys",
			s.config.Ledger)
	}
	return s.config.Validators()
}

// awaitRecords returns once the members' records no longer have a digest, or the node does not serve. A stranger may
// not wait.
func (h *Host) awaitRecords(ctx context.Context, digest []byte) {
	caller, _ := rpcserver.Caller(ctx)
	own := h.config.Sightings.Key
	isNode := own != nil && caller == identity.Public(own) ||
		h.isSibling(caller)
	for ctx.Err() == nil && !h.streams.paused.Load() {
		latest := h.chain.latest.Load()
		if latest == nil || !bytes.Equal(latest.roles.records.digest[:], digest) ||
			!isNode && latest.roles.byKey[registry.Key(caller)] == 0 {
			return
		}
		select {
		case <-latest.superseded:
		case <-time.After(wake.NextBeat()):
		case <-ctx.Done():
		}
	}
}
