package hindsight

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// ErrRival ends a node that has gone on from old data.
var ErrRival = errors.New("its ledger has two histories")

var errUnread = errors.New("a block that a witness has shown cannot be compared with this node's")

// Chain is a running node's blocks.
type Chain struct {
	Tip
	// Began is the height at which this run began. Data from before then may be the true rival of a newer history.
	Began uint64
	Block func(ctx context.Context, height uint64) (*ledgerv1.Block, error)
	// Unattested says that the node holds no attestation of its last block.
	Unattested bool
	// Partial says that the node may have yet to copy some earlier blocks.
	Partial bool
	// TimeMs is that of the last block. Unseated, if set, lists where the history ended before each reseating.
	TimeMs   int64
	Unseated func() []Tip
	// RetiredAfter lists the sets of validators that have handed over after a block. CheckWitness needs it.
	RetiredAfter func(height uint64) ([]route.TrustRoot, error)
	// Generation is zero for a simulated ledger.
	Generation generation.Generation
}

// Compare judges attestations that a running node is shown. It returns the highest proof of a block after the tip, and
// ErrRival if the node has another block at the height of one. A block that it cannot read is passed over, or one
// damaged block or a silent archive would keep every gateway from starting, and every keeper from being told.
func (s *Search) Compare(ctx context.Context, own Chain, source string, untrusted ...[]byte) (*Proof, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	later, err := s.compare(ctx, own, source, untrusted...)
	if errors.Is(err, errUnread) {
		return later, nil
	}
	return later, err
}

func (s *Search) compare(ctx context.Context, own Chain, source string, untrusted ...[]byte) (later *Proof, _ error) {
	proofs, open := s.proofsAgainst(ctx, own, source, untrusted)
	for _, proof := range proofs {
		isUnseated := !proof.Root.Equal(own.Root)
		if proof.Height > own.Height {
			// Unseated validators may be back in office, in blocks that this node has yet to get. Those would be newer.
			if isUnseated && proof.timeMs <= own.TimeMs {
				return nil, s.rival(proof)
			} else if later == nil || proof.Height > later.Height {
				later = proof
			}
		} else if block, err := own.Block(ctx, proof.Height); err != nil {
			open = fmt.Errorf("%w: %w", errUnread, err)
		} else if proof.precedes(block) || !proof.isOf(block) && (isUnseated || proof.Height > own.Began) {
			if own.Unattested && proof.Height == own.Height && proof.timeMs == block.GetTimeUnixMs() && !isUnseated {
				return nil, errors.Join(outvotedError{proof}, s.keepRival(proof.Source, proof.Attestation))
			}
			return nil, s.rival(proof)
		}
	}
	return later, open
}

// proofsAgainst returns those, of any height, that a source is heard with.
func (s *Search) proofsAgainst(
	ctx context.Context, own Chain, source string, untrusted [][]byte,
) (proofs []*Proof, failure error) {
	tips := []Tip{{GenesisMs: own.GenesisMs, Root: own.Root}}
	// Unseated keys may be in other hands, so only the ledger's own gateways are heard with what they have signed.
	if source == sighting.Gateway && own.Unseated != nil {
		tips = append(tips, own.Unseated()...)
	}
	if began, isInDoubt := s.doubted(); isInDoubt && !began.Root.Equal(own.Root) {
		began.GenesisMs = own.GenesisMs
		tips = append(tips, began)
	}
	var firstMs int64
	if base := own.Generation.Height; source == sighting.Gateway && own.Generation.Lossy {
		if own.Height <= base {
			return nil, nil
		}
		first, err := own.Block(ctx, base+1)
		if firstMs = first.GetTimeUnixMs(); err != nil {
			firstMs, failure = own.TimeMs, fmt.Errorf("%w: %w", errUnread, err) // Later blocks still count.
		}
	}
	for _, tip := range tips {
		tip.GenesisMs = max(tip.GenesisMs, firstMs)
		more, err := s.Weigh(tip, source, untrusted)
		proofs, failure = append(proofs, more...), cmp.Or(failure, err)
	}
	return proofs, failure
}

func (s *Search) rival(proof *Proof) error {
	return errors.Join(fmt.Errorf("%w: %s holds an attestation of another block %d than this node's: put back the "+
		"data that has that block, or give up its calls with `ferry vouch`", ErrRival, proof.Source, proof.Height),
		s.keepRival(proof.Source, proof.Attestation))
}

// outvotedError is an ErrRival for the very block that a quorum has attested, which this node ran differently and has
// shown to nobody. The ledger has one history, and a vouch would give up its calls.
type outvotedError struct{ *Proof }

func (e outvotedError) Error() string {
	return fmt.Sprintf("this node executed block %d differently from the quorum that attested it, as %s shows: "+
		"give it the same program as they have, move its data aside, and start it", e.Height, e.Source)
}

func (outvotedError) Is(target error) bool { return target == ErrRival }

// CheckRival fails if an earlier run ended with ErrRival, and the node still has the same history.
func (s *Search) CheckRival(ctx context.Context, own Chain) error {
	s.mu.Lock()
	source, rival := s.memory.RivalSource, s.memory.Rival
	s.mu.Unlock()
	if rival == nil {
		return nil
	}
	own.Began = 0
	proof, err := s.compare(ctx, own, source, rival)
	if proof != nil {
		err = s.Keep(source, rival)
	}
	if err != nil {
		return err
	}
	return s.keepRival("", nil)
}

func (s *Search) keepRival(source string, attestation []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.memory.RivalSource, s.memory.Rival = source, attestation
	return s.memory.store(s.disk, s.dir)
}

// isOf goes by the time too, since all of a simulated ledger's empty blocks have one commitment.
func (p *Proof) isOf(block *ledgerv1.Block) bool {
	return event.CommitmentOf(block) == p.commitment && block.GetTimeUnixMs() == p.timeMs
}

// precedes reports whether another block had a block's height first, so that this one is of the second history. A time
// alone shows that only of a block with no statement, since 0.1.0 attested another time than its blocks'.
func (p *Proof) precedes(block *ledgerv1.Block) bool {
	isSame := event.CommitmentOf(block) == p.commitment && len(block.GetStatements()) > 0
	return !isSame && p.timeMs < block.GetTimeUnixMs()
}
