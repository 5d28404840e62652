package ledger

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	lightv1 "tidewater.example/ferry/api/ferry/light/v1"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/wire/registry"
)

// A program whose last rules are version 4 has no LightService. This file goes with those rules.

// officeOfEarlierProgram puts a node's answer together from what it shows its ledger's gateways and admin.
func (c *Client) officeOfEarlierProgram(
	ctx context.Context, n node, prover *light.Prover, request *lightv1.OfficeRequest,
) (*lightv1.OfficeResponse, error) {
	held, err := memberv1connect.NewMemberServiceClient(n.link.Client).Validators(ctx, &memberv1.ValidatorsRequest{})
	if err != nil {
		return nil, err
	}
	registered, err := n.service.Registry(ctx, &ledgerv1.RegistryRequest{})
	if err != nil {
		return nil, err
	}
	settings, err := registry.Decode(registered.GetRegistry())
	if err != nil {
		return nil, err
	}
	answer := prover.Answer(request, registered.GetHeight(), settings, func(height uint64) (*ledgerv1.Block, error) {
		stream, err := n.service.Follow(ctx, &ledgerv1.FollowRequest{
			From: height, To: height, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_PROOF},
		})
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		response, err := c.receiveBlock(stream, c.alone)
		return response.GetBlock(), err
	})
	answer.Proofs = held.GetProofs()
	return answer, nil
}

// denialOfEarlierPrograms returns their refusal of the client's key, if as many nodes as make a quorum gave it. They
// prove nothing to a key that is not registered, whose holder must still hear why.
func (c *Client) denialOfEarlierPrograms(err error) error {
	unconfirmed, is := errors.AsType[*light.UnconfirmedError](err)
	if !is {
		return nil
	}
	denials := slices.DeleteFunc(slices.Clone(unconfirmed.Failures), func(failure error) bool {
		return connect.CodeOf(failure) != connect.CodePermissionDenied
	})
	if len(denials) < c.working() {
		return nil
	}
	return denials[0]
}
