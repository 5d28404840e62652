package ledger

import (
	"bytes"
	"context"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// attests reports whether a root's validators finalized a block of that height, whose statements have that commitment.
func (c *Client) attests(trusted route.TrustRoot, untrusted *ledgerv1.Block, commitment route.Hash) bool {
	attested, err := c.verifiers.Attested(trusted, untrusted.Attestation)
	return err == nil && attested.Height == untrusted.Height && attested.Commitment == commitment
}

// proves reports whether they also stated its time and events, as those of the block after the previous commitment.
func (c *Client) proves(trusted route.TrustRoot, previous route.Hash, untrusted committed) bool {
	report := event.Report(previous, untrusted.Block)
	return bytes.HasSuffix(stateOf(untrusted.Block), report[:]) &&
		c.attests(trusted, untrusted.Block, untrusted.commitment)
}

// committed is a node's word on a block, with the root of the statements in it.
type committed struct {
	*ledgerv1.FollowResponse
	commitment route.Hash
}

// stateOf returns the value of a block's state statement, or nil if it has none that covers its events. Blocks of
// rules version 1 state only one hash, of their writes, and attached ledgers state nothing.
func stateOf(block *ledgerv1.Block) []byte {
	if len(block.Statements) == 0 {
		return nil
	}
	claim, err := route.DecodeClaim(route.StateTopic, block.Statements[len(block.Statements)-1])
	if err != nil || len(claim.Value) <= len(route.Hash{}) {
		return nil
	}
	return claim.Value
}

// rotationIn returns the root that a believed block hands the ledger to, if it does.
func rotationIn(block *ledgerv1.Block) (root route.TrustRoot, rotates bool) {
	at := slices.IndexFunc(block.Statements, route.RotationTopic.Matches)
	if at < 0 {
		return root, false
	}
	// What does not decode gives a root that attests nothing.
	claim, _ := route.DecodeClaim(route.RotationTopic, block.Statements[at])
	root, _ = route.DecodeTrustRoot(claim.Value)
	return root, true
}

// learnRoot finds the root that attests the follower's next block, once the client has seen the block before.
func (f *follower) learnRoot(ctx context.Context) error {
	if f.root != nil {
		return nil
	}
	c := f.client
	response, err := c.Registry(ctx, &ledgerv1.RegistryRequest{})
	if err != nil {
		return err
	}
	settings, err := registry.Decode(response.Registry)
	if err != nil {
		return c.wrap(err)
	}
	var root route.TrustRoot
	switch earlier, _ := slices.BinarySearch(settings.Rotations, f.from); earlier {
	case len(settings.Rotations):
		root = settings.Root
	case 0:
		root, _ = route.DecodeTrustRoot([]byte(c.nodes[0].Genesis))
	default:
		height := settings.Rotations[earlier-1]
		rotation := c.newFollower(&ledgerv1.FollowRequest{From: height, To: height})
		defer rotation.closeTaps(0)
		answers, err := rotation.witnessed(ctx, []ledgerv1.Section{ledgerv1.Section_SECTION_PROOF})
		// The block that is wanted does not depend on whether the archive has that one.
		if err != nil && !Refusal(err) {
			return err
		}
		if err == nil {
			root, _ = rotationIn(answers[0].Block)
		}
	}
	f.root = &root
	return nil
}
