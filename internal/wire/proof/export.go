package proof

import (
	"context"
	"errors"
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// Why there is nothing to prove.
var (
	ErrNoCall     = errors.New("no call is saved under the key")
	ErrNotSettled = errors.New("the call has no outcome yet")
	ErrForgotten  = errors.New("no call has settled under the key, which is too old to tell whether one was saved")
)

// Ledger is the part of a ledger.Client that Export uses.
type Ledger interface {
	Name() string
	Lookup(context.Context, *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error)
	Registry(context.Context, *ledgerv1.RegistryRequest) (*ledgerv1.RegistryResponse, error)
	Follow(context.Context, *ledgerv1.FollowRequest, func(*ledgerv1.FollowResponse) error) error
}

// Export proves the outcome of the call that a service of the ledger sent under a key.
// The proof discloses the call's parent, if it has one, until its Parent is cleared.
func Export(ctx context.Context, source Ledger, service, key string) (*Proof, error) {
	found, err := source.Lookup(ctx, &ledgerv1.LookupRequest{Calls: []*ledgerv1.CallRef{{Service: service, Key: key}}})
	if err != nil {
		return nil, err
	}
	call := found.GetCalls()[0]
	switch call.GetStage() {
	case ferryv1.Stage_STAGE_SETTLED:
	case ferryv1.Stage_STAGE_SAVED, ferryv1.Stage_STAGE_DECIDED:
		return nil, ErrNotSettled
	case ferryv1.Stage_STAGE_FORGOTTEN:
		return nil, ErrForgotten
	default:
		return nil, ErrNoCall
	}
	proof := &Proof{Format: Format, Ledger: source.Name()}
	if proof.Rotations, err = proveRotations(ctx, source, call.GetSettledHeight()); err != nil {
		return nil, err
	}
	onOutcomes := func(statement []byte) bool {
		return route.OutcomesTopic.Matches(statement) || route.UnsaltedOutcomesTopic.Matches(statement)
	}
	block, outcomes, err := proveClaim(ctx, source, call.GetSettledHeight(), onOutcomes,
		ledgerv1.Section_SECTION_OUTCOMES)
	if err != nil {
		return nil, err
	}
	position := 0
	for outcome, err := range event.Outcomes(block.GetOutcomes()) {
		if err != nil {
			return nil, err
		}
		if outcome.Key != key || outcome.Pair.From != service {
			position++
			continue
		}
		seed := seedOf(block)
		leaves, err := event.ConcealParents(block.GetOutcomes(), seed, 0)
		if outcome.Parent != nil {
			proof.Parent = seed.SaltParent(outcome.Parent, uint64(position))
		}
		salt := seed.AppendOutcomeSalt
		if len(block.GetSeed()) == 0 {
			proof.Format, salt = unsaltedFormat, func(out []byte, _ uint64) []byte { return out }
		}
		proof.Outcomes = outcomes
		proof.setRecord(leaves, position, salt)
		return proof, err
	}
	return nil, fmt.Errorf("block %d of %s lacks the outcome that it is said to have", block.GetHeight(), source.Name())
}

func seedOf(block *ledgerv1.Block) *route.Seed {
	var seed route.Seed
	copy(seed[:], block.GetSeed())
	return &seed
}

// setRecord takes a section's record at a position, with its salt and path.
func (p *Proof) setRecord(section []byte, position int, salt merkle.Salt) {
	var leaves [][]byte
	for r := codec.NewReader(section); r.Len() > 0; {
		salted, record := salt(nil, uint64(len(leaves))), r.Bytes()
		if len(leaves) == position {
			p.Salt, p.Record = salted, slices.Clone(record) // The proof must not keep the block.
		}
		leaves = append(leaves, slices.Concat(salted, record))
	}
	p.Path = merkle.NewTree(leaves).Path(position).Append(nil)
}

// proveRotations proves each of the ledger's rotations before a block, oldest first.
func proveRotations(ctx context.Context, source Ledger, before uint64) ([][]byte, error) {
	registered, err := source.Registry(ctx, &ledgerv1.RegistryRequest{})
	if err != nil {
		return nil, err
	}
	settings, err := registry.Decode(registered.GetRegistry())
	if err != nil {
		return nil, err
	}
	rotations := [][]byte{}
	for _, height := range settings.Rotations {
		if height >= before {
			break
		}
		_, rotation, err := proveClaim(ctx, source, height, route.RotationTopic.Matches)
		if err != nil {
			return nil, err
		}
		rotations = append(rotations, rotation)
	}
	return rotations, nil
}

var errNoStatement = errors.New("lacks the statement to prove")

// proveClaim reads one block, and proves the first of its statements that is wanted.
func proveClaim(
	ctx context.Context, source Ledger, height uint64, wanted func(statement []byte) bool, sections ...ledgerv1.Section,
) (*ledgerv1.Block, []byte, error) {
	var block *ledgerv1.Block
	request := &ledgerv1.FollowRequest{
		From: height, To: height, Sections: append(sections, ledgerv1.Section_SECTION_PROOF),
	}
	if err := source.Follow(ctx, request, func(response *ledgerv1.FollowResponse) error {
		block = response.GetBlock()
		return nil
	}); err != nil {
		return nil, nil, err
	}
	position := slices.IndexFunc(block.GetStatements(), wanted)
	if position < 0 {
		return nil, nil, fmt.Errorf("block %d of %s %w", height, source.Name(), errNoStatement)
	}
	return block, route.Commit(block.GetStatements()).Prove(position, block.GetAttestation()).Append(nil), nil
}
