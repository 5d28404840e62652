package proof

import (
	"context"
	"errors"
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/codec"
	"tidewater.example/ferry/internal/event"
	"tidewater.example/ferry/internal/merkle"
	"tidewater.example/ferry/internal/registry"
	"tidewater.example/ferry/internal/route"
)

// Why there is nothing to prove.
var (
	ErrNoCall     = errors.New("no call is saved under the key")
	ErrNotSettled = errors.New("the call has no outcome yet")
)

// Ledger is the part of a ledger.Client that Export uses.
type Ledger interface {
	Name() string
	Lookup(context.Context, *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error)
	Registry(context.Context, *ledgerv1.RegistryRequest) (*ledgerv1.RegistryResponse, error)
	Follow(context.Context, *ledgerv1.FollowRequest, func(*ledgerv1.FollowResponse) error) error
}

// Export proves the outcome of the call that a service of the ledger sent under a key.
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
	block, outcomes, err := proveClaim(ctx, source, call.GetSettledHeight(), onOutcomes, ledgerv1.Section_SECTION_OUTCOMES)
	if err != nil {
		return nil, err
	}
	var records [][]byte
	for r := codec.NewReader(block.GetOutcomes()); r.Len() > 0; {
		records = append(records, r.Bytes())
	}
	position := slices.IndexFunc(records, func(record []byte) bool {
		r := codec.NewReader(record)
		outcome := event.ReadOutcome(&r)
		return outcome.Key == key && outcome.Pair.From == service
	})
	if position < 0 {
		return nil, fmt.Errorf("block %d of %s lacks the outcome that it is said to have", block.GetHeight(), source.Name())
	}
	proof.Outcomes, proof.Record = outcomes, records[position]
	if len(block.GetSeed()) == 0 {
		proof.Format = unsaltedFormat
	} else {
		var seed route.Seed
		copy(seed[:], block.GetSeed())
		proof.Salt = seed.AppendOutcomeSalt(nil, uint64(position))
		for i, record := range records {
			records[i] = append(seed.AppendOutcomeSalt(nil, uint64(i)), record...)
		}
	}
	proof.Path = merkle.NewTree(records).Path(position).Append(nil)
	return proof, nil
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
func proveClaim(ctx context.Context, source Ledger, height uint64, wanted func(statement []byte) bool, sections ...ledgerv1.Section) (*ledgerv1.Block, []byte, error) {
	var block *ledgerv1.Block
	request := &ledgerv1.FollowRequest{From: height, To: height, Sections: append(sections, ledgerv1.Section_SECTION_PROOF)}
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
