package light

import (
	"bytes"
	"context"
	"crypto"
	"errors"
	"slices"

	lightv1 "tidewater.example/ferry/api/ferry/light/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/route"
)

// mostRotationBytes bounds what one node can make a reader check. It holds 2,000 rotations of four validators.
const mostRotationBytes = 1 << 20

// An Ask is one node's Office, over a link that is pinned to its key.
type Ask func(context.Context, *lightv1.OfficeRequest) (*lightv1.OfficeResponse, error)

// A Word is what one node has said of the validators.
type Word struct {
	node   Node
	height uint64
	root   route.TrustRoot
	proofs [][]byte
	// path has its attested handovers, from the anchor that the reader had, whose root is from.
	path []handover
	from route.TrustRoot
}

// Hear asks one node, for Judge.
func (c *Client) Hear(ctx context.Context, node Node, ask Ask) (*Word, error) {
	word, anchor := &Word{node: node}, c.view.Load().anchor
	if c.isNamed() {
		return word, nil
	}
	var handovers []handover
	for size, after := 0, anchor.Since; size < mostRotationBytes; {
		answer, err := ask(ctx, &lightv1.OfficeRequest{Root: anchor.Root.Encode(), After: after})
		if err != nil {
			return nil, err
		}
		more := false
		for _, encoded := range answer.GetRotations() {
			h, err := readHandover(encoded)
			if size += len(encoded); err != nil || h.Height <= after || size > mostRotationBytes+2*pageBytes {
				return nil, errors.New("its rotations are malformed, out of order or too many")
			}
			handovers, after, more = append(handovers, h), h.Height, !bytes.Equal(h.Value, answer.GetRoot())
		}
		word.height, word.proofs = answer.GetHeight(), answer.GetProofs()
		if word.root, err = route.DecodeTrustRoot(answer.GetRoot()); err != nil {
			return nil, err
		}
		if !more {
			break
		}
	}
	word.path, word.from = c.attested(anchor, handovers), anchor.Root
	return word, nil
}

// OwnWord is that of a reader which holds validator keys itself, and knows no more than its anchor.
func (c *Client) OwnWord(ctx context.Context, keys []crypto.Signer) *Word {
	word := &Word{node: Node{Name: Self}, root: c.view.Load().anchor.Root}
	for _, key := range keys {
		if proof, err := identity.ProveWith(ctx, key, word.node.Key); err == nil { // It otherwise lacks that seat.
			word.proofs = append(word.proofs, proof)
		}
	}
	return word
}

// seat adds the holders that some words show.
func (v view) seat(words ...*Word) view {
	if !v.set.Root.Equal(v.anchor.Root) {
		v.set = SetOf(v.anchor.Root)
	}
	for _, word := range words {
		name := word.node.Name
		if key, known := v.keys[name]; known && key != word.node.Key {
			continue
		}
		if !v.set.Holds(name) {
			v.set = v.set.With(word.node, word.proofs)
		}
	}
	return v
}

func namesOf(words []*Word, says func(*Word) bool) (names []string) {
	for _, word := range words {
		if says(word) {
			names = append(names, word.node.Name)
		}
	}
	return names
}

// upholders names the nodes that know of no later set than the anchor's.
//
// A node that names another set is merely behind if a sound validator has got at least as far, and names the anchor's.
// That needs no record of the sets between, nor of the height at which the anchor's took office.
func (c *Client) upholders(v view, words []*Word) []string {
	names := func(w *Word) bool { return w.root.Equal(v.anchor.Root) }
	return namesOf(words, func(w *Word) bool {
		if names(w) || w.height < v.anchor.Since || slices.ContainsFunc(c.config.Origin.Roots, w.root.Equal) {
			return true
		}
		further := namesOf(words, func(other *Word) bool { return names(other) && other.height >= w.height })
		return v.set.Count(further...) >= v.set.Enough()
	})
}

// successor returns another root that a quorum of a set's holders name, while none names the set. No rotation leads
// there if its block is lost, or the ledger was restored to before one. Those keys could as well have attested it.
func (c *Client) successor(set Set, words []*Word) (_ route.TrustRoot, named bool) {
	naming := func(root route.TrustRoot) int {
		return set.Count(namesOf(words, func(w *Word) bool { return w.height > 0 && w.root.Equal(root) })...)
	}
	if naming(set.Root) == 0 {
		for _, word := range words {
			if root := word.root; naming(root) >= set.Quorum() {
				return root, root.Kind == set.Root.Kind && c.config.Verifiers.CheckRoot(root) == nil
			}
		}
	}
	return route.TrustRoot{}, false
}

// leadsBack reports whether a step with no attested rotation goes to a set that the network file lists earlier.
func (o Origin) leadsBack(from, to Anchor) bool {
	earlier := o.Roots[:max(slices.IndexFunc(o.Roots, from.Root.Equal), 0)]
	return to.Since == 0 && slices.ContainsFunc(earlier, to.Root.Equal)
}

// weigh returns the view to which some words lead, and how many of its seats uphold it.
func (c *Client) weigh(v view, words []*Word) (_ view, upheld int, err error) {
	// A path from an earlier anchor would pass for a second succession.
	if slices.ContainsFunc(words, func(w *Word) bool { return len(w.path) > 0 && !w.from.Equal(v.anchor.Root) }) {
		return v, 0, errors.New("its validators changed while they were being asked")
	}
	next := v
	if next.anchor, err = c.advance(v.anchor, words); err != nil {
		return v, 0, err
	}
	next = next.seat(words...)
	if root, named := c.successor(next.set, words); named {
		next.anchor.Root, next.anchor.Since = root, 0
		next = next.seat(words...)
	}
	return next, next.set.Count(c.upholders(next, words)...), nil
}
