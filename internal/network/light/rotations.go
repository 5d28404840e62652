package light

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	lightv1 "tidewater.example/ferry/api/ferry/light/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// pageBytes is where an answer stops taking more rotations.
const pageBytes = 64 << 10

// ErrForked means that a quorum of some set's keys has signed two successions.
var ErrForked = errors.New("the nodes prove two different successions of validators")

// A Prover answers for one node. It reads each rotation's block once, since anyone may ask. The zero value is ready.
type Prover struct{ proofs sync.Map }

// Answer is given the registry after the node's last block. It passes over a rotation whose block it cannot read,
// which a caller that knows a later set does not need.
func (p *Prover) Answer(request *lightv1.OfficeRequest, height uint64, settings *registry.Registry,
	block func(height uint64) (*ledgerv1.Block, error),
) *lightv1.OfficeResponse {
	answer := &lightv1.OfficeResponse{Height: height, Root: settings.Root.Encode(), Rules: settings.InForce().Rules}
	size := 0
	for _, at := range settings.Rotations {
		if at <= request.GetAfter() || size >= pageBytes || bytes.Equal(answer.Root, request.GetRoot()) {
			continue
		}
		kept, _ := p.proofs.Load(at)
		proof, _ := kept.([]byte)
		if proof == nil {
			record, _ := block(at)
			if proof = ProveRotation(record); proof == nil {
				continue
			}
			p.proofs.Store(at, proof)
		}
		answer.Rotations, size = append(answer.Rotations, proof), size+len(proof)
	}
	return answer
}

// ProveRotation returns nil unless the block has a rotation and an attestation.
func ProveRotation(block *ledgerv1.Block) []byte {
	at := slices.IndexFunc(block.GetStatements(), route.RotationTopic.Matches)
	if at < 0 || len(block.GetAttestation()) == 0 {
		return nil
	}
	return route.Commit(block.Statements).Prove(at, block.Attestation).Append(nil)
}

// A handover is a rotation as a node tells of it. from is set once that root has been found to attest it.
type handover struct {
	route.Claim
	proof    route.Proof
	from, to route.TrustRoot
}

func readHandover(untrusted []byte) (h handover, err error) {
	r := codec.NewReader(untrusted)
	h.proof = route.ReadProof(&r)
	if h.Claim, err = route.DecodeClaim(route.RotationTopic, h.proof.Statement); err == nil {
		h.to, err = route.DecodeTrustRoot(h.Value)
	}
	return h, cmp.Or(r.Done(), err)
}

// attested returns those of one node's handovers that lead on from an anchor.
func (c *Client) attested(anchor Anchor, untrusted []handover) (path []handover) {
	origin, verifiers := c.config.Origin, c.config.Verifiers
	for _, h := range untrusted {
		if h.Height <= anchor.Since || h.Ledger != origin.Ledger || h.Network != cmp.Or(origin.Network, h.Network) {
			continue
		}
		_, err := verifiers.Check(anchor.Root, h.proof)
		if err == nil && h.to.Kind == anchor.Root.Kind && verifiers.CheckRoot(h.to) == nil {
			h.from, anchor.Root, anchor.Since = anchor.Root, h.to, h.Height
			path = append(path, h)
		}
	}
	return path
}

// advance follows every node's handovers. They must be parts of one succession, so retired keys cannot lead a reader
// away while it hears one sound node that knows better.
func (c *Client) advance(anchor Anchor, words []*Word) (Anchor, error) {
	var all []handover
	for _, word := range words {
		all = append(all, word.path...)
	}
	slices.SortFunc(all, func(a, b handover) int { return cmp.Compare(a.Height, b.Height) })
	all = slices.CompactFunc(all, func(a, b handover) bool {
		return a.Height == b.Height && a.from.Equal(b.from) && a.to.Equal(b.to)
	})
	for _, h := range all {
		if !h.from.Equal(anchor.Root) || h.Height <= anchor.Since {
			return anchor, fmt.Errorf("%w, at block %d; stop the nodes that have the false one, and %s", ErrForked,
				h.Height, c.config.Origin.advice())
		}
		anchor.Root, anchor.Since = h.to, h.Height
	}
	return anchor, nil
}
