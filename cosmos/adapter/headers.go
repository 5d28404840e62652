package adapter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/types"

	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/cosmos/x/ferry"
)

const (
	// firstProvable is the lowest height whose state the SDK proves.
	firstProvable = 2
	// A header is old after so many of the ledger's intervals, and the margin.
	staleBlocks = 10
	staleMargin = 5 * time.Second
)

// errUntrusted marks what only an operator can mend, if the node is of the right chain.
var errUntrusted = errors.New("the node's chain does not follow from the trust root")

// errLacksProven is for a node that is behind, or whose chain went back to an earlier export.
var errLacksProven = errors.New("the node's ledger lacks the last block that this machine has proven")

// A tip is a header that follows from a trust root, with what it proves of the state after the block before it.
type tip struct {
	link.Anchor
	params *modulev1.Params
	// root attests the headers after this one, and rotations are the ledger's blocks that changed its root.
	root      attestation.Root
	rotations []uint64
}

// height is that of the ledger's last block.
func (t *tip) height() uint64 { return t.Head.Blocks - 1 }

// staleAt is when a header stops showing that the node keeps up with its chain.
func (s *source) staleAt(header *types.Header) time.Time {
	return header.Time.Add(staleBlocks*s.interval + staleMargin)
}

func (s *source) checkAge(header *types.Header) error {
	if time.Now().After(s.staleAt(header)) {
		return fmt.Errorf("the node's last block, %d, is %v old", header.Height,
			time.Since(header.Time).Round(time.Second))
	}
	return nil
}

// tipAt checks a recent header of the node's. Whether the trusted root has expired is for the caller to see.
func (s *source) tipAt(ctx context.Context, trusted footing, chainHeight int64) (*tip, error) {
	if chainHeight <= firstProvable {
		return nil, errors.New("the chain has only just started")
	}
	anchor, err := s.node.Anchor(ctx, chainHeight-1)
	if err != nil {
		return nil, err
	}
	if err := s.checkAge(anchor.Header); err != nil {
		return nil, err
	}
	if err := s.checkAnchor(ctx, trusted.root, anchor); err != nil {
		return nil, err
	}
	t := &tip{Anchor: anchor}
	return t, s.read(ctx, t.Header, func(stored ferry.Stored) (err error) {
		if t.params, err = stored.Params(); err != nil {
			return err
		}
		if t.params.Network != s.network || t.params.Ledger != s.ledger {
			return fmt.Errorf("the node's chain is ledger %q of network %q", t.params.Ledger, t.params.Network)
		}
		if err := trusted.checkLog(t, stored); err != nil {
			return err
		}
		registered := s.broker.View(stored).Registry()
		t.rotations = registered.Rotations
		t.root, err = attestation.DecodeRoot(registered.Root.Data)
		return err
	})
}

func newID(t *tip, known footing) string {
	return fmt.Sprintf("the chain's ID is %.64q and not %q, as after a restart or in a rehearsal", t.Header.ChainID,
		known.root.ChainID)
}

// checkLog takes only a log that goes on from the last one proven here. A new chain ID needs such a log to go on from.
func (f footing) checkLog(t *tip, stored ferry.Stored) error {
	goesOn, err := f.leadsTo(t, stored)
	switch {
	case err != nil:
		return err
	case t.Header.ChainID != f.root.ChainID && (f.head.Blocks == 0 || !goesOn):
		return fmt.Errorf("%w: its ID is %.64q and not %q, and it does not go on from a last block that this "+
			"machine has seen", errUntrusted, t.Header.ChainID, f.root.ChainID)
	case !goesOn:
		return fmt.Errorf("%w, which is %d", errLacksProven, f.head.Blocks-1)
	}
	return nil
}

func (f footing) leadsTo(t *tip, stored ferry.Stored) (bool, error) {
	switch {
	case t.Head.Blocks <= f.head.Blocks:
		return t.Head == f.head, nil
	case f.head.Blocks == 0, f.header != nil && bytes.Equal(t.Header.LastBlockID.Hash, f.header.Hash()):
		return true, nil
	}
	tree, err := stored.Tree(f.head.Blocks)
	return tree == f.head.Tree, err
}

// checkAnchor follows the ledger's rotations from a root, until it has one that attests the anchor. No stake is lost by
// signing under another chain ID, so that takes a quorum of the root.
func (s *source) checkAnchor(ctx context.Context, root attestation.Root, untrusted link.Anchor) error {
	if untrusted.Head.Blocks <= root.After {
		return fmt.Errorf("%w: it lacks block %d, which made that root", errUntrusted, root.After)
	}
	for {
		_, refused := root.CheckAcrossRestarts(untrusted.Encoded)
		if refused == nil && untrusted.Header.ChainID != root.ChainID {
			refused = root.CheckQuorum(types.SignedHeader{Header: untrusted.Header, Commit: untrusted.Commit})
		}
		if refused == nil {
			return nil
		}
		next, err := s.rootAfter(ctx, root)
		if err != nil {
			return fmt.Errorf("%w: chain %.64q, %w; and no rotation leads on from it: %w", errUntrusted,
				untrusted.Header.ChainID, refused, err)
		}
		root = next
	}
}

// rootAfter returns the root that a trusted one handed over to.
func (s *source) rootAfter(ctx context.Context, trusted attestation.Root) (next attestation.Root, err error) {
	first, err := s.node.Module.Record(ctx, &modulev1.RecordRequest{Height: trusted.After + 1, AttestedOnly: true})
	if err != nil {
		return next, err
	}
	handover := first.Handover
	if handover == nil || handover.Height <= trusted.After {
		return next, errors.New("the node knows of none")
	}
	anchor, err := s.anchorOf(ctx, handover, trusted)
	if err != nil {
		return next, err
	}
	last, err := s.node.Module.Record(ctx, &modulev1.RecordRequest{Height: handover.Height, AttestedOnly: true})
	if err != nil {
		return next, err
	}
	block, err := s.attest(ctx, last.Block, anchor)
	if err != nil {
		return next, err
	}
	return trusted.Next(block.GetStatements(), block.GetAttestation())
}

// ancestor returns an earlier header, by the hash that each has of the one before it.
func (s *source) ancestor(ctx context.Context, trusted *types.Header, chainHeight int64) (*types.Header, error) {
	if behind := trusted.Height - chainHeight; behind < 0 || behind > recentHeaders {
		return nil, fmt.Errorf("header %d is not among the last before header %d", chainHeight, trusted.Height)
	}
	for trusted.Height > chainHeight {
		hash := trusted.LastBlockID.Hash
		if len(hash) == 0 {
			return nil, fmt.Errorf("header %d is the chain's first, so it proves no earlier one", trusted.Height)
		}
		parent, known := s.headers.Get(string(hash))
		if !known {
			signed, err := s.node.SignedHeader(ctx, trusted.Height-1)
			if err != nil {
				return nil, err
			}
			if parent = signed.Header; !bytes.Equal(parent.Hash(), hash) {
				return nil, fmt.Errorf("the node's header %d is not the one that the next names", parent.Height)
			}
			s.headers.Add(string(hash), parent)
		}
		trusted = parent
	}
	return trusted, nil
}
