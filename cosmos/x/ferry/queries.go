package ferry

import (
	"context"
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

// queries implements modulev1.QueryServer.
type queries struct{ keeper *Keeper }

func (q queries) open(ctx context.Context) (state, *modulev1.Params, *broker.Registry, error) {
	s := q.keeper.state(sdk.UnwrapSDKContext(ctx))
	params, err := s.params()
	if err != nil {
		return s, nil, nil, err
	}
	return s, params, q.keeper.broker(params).View(brokerReader{s}).Registry(), nil
}

func (q queries) Status(ctx context.Context, _ *modulev1.StatusRequest) (*modulev1.StatusResponse, error) {
	s, params, registered, err := q.open(ctx)
	if err != nil {
		return nil, err
	}
	response := &modulev1.StatusResponse{
		Params: params, Height: s.head().Blocks - 1, ChainHeight: sdk.UnwrapSDKContext(ctx).BlockHeight(),
		Root: registered.Root.Data, Build: q.keeper.broker(params).Build().Encode(),
	}
	for _, height := range registered.Rotations[max(0, len(registered.Rotations)-RecentRotations):] {
		if handover := s.handover(height); handover.Anchor == nil {
			response.Unkept = append(response.Unkept, handover)
		}
	}
	return response, nil
}

// RecentRotations bounds the rotations for which adapters go on seeking an anchor.
const RecentRotations = 16

func (q queries) Value(ctx context.Context, request *modulev1.ValueRequest) (*modulev1.ValueResponse, error) {
	sdkCtx := sdk.UnwrapSDKContext(ctx)
	s := q.keeper.state(sdkCtx)
	if s.head().Blocks == 0 {
		return nil, ErrNotJoined
	}
	store := &committed{store: s, chainHeight: sdkCtx.BlockHeight(), deleted: &q.keeper.deleted}
	response := &modulev1.ValueResponse{Value: brokerReader{store}.Get(request.Key), Height: s.head().Blocks - 1}
	size := len(response.Value)
	for i := 0; i < min(len(request.MoreKeys), maxMoreKeys) && size < enoughValueBytes; i++ {
		value := brokerReader{store}.Get(request.MoreKeys[i])
		response.MoreValues, size = append(response.MoreValues, value), size+len(value)
	}
	return response, store.err
}

// These bound one Value query, which takes no gas.
const (
	maxMoreKeys      = 1 << 14
	enoughValueBytes = 4 << 20
)

func (q queries) Record(ctx context.Context, request *modulev1.RecordRequest) (*modulev1.RecordResponse, error) {
	s, _, registered, err := q.open(ctx)
	if err != nil {
		return nil, err
	}
	response := &modulev1.RecordResponse{Block: s.block(request.Height), Root: registered.Root.Data}
	if response.Block == nil {
		return nil, status.Errorf(codes.NotFound, "the ledger has no block %d", request.Height)
	}
	if next, _ := slices.BinarySearch(registered.Rotations, request.Height); next < len(registered.Rotations) {
		response.Handover = s.handover(registered.Rotations[next])
		response.Root = response.Handover.FormerRoot
	}
	if request.AttestedOnly {
		response.Block.Record, err = attestedPart(response.Block.Record)
	}
	return response, err
}

func attestedPart(record []byte) ([]byte, error) {
	var whole chain.Block
	if err := proto.Unmarshal(record, &whole); err != nil {
		return nil, err
	}
	return proto.Marshal(
		&chain.Block{Height: whole.GetHeight(), TimeUnixMs: whole.GetTimeUnixMs(), Statements: whole.GetStatements()})
}

func (q queries) Path(ctx context.Context, request *modulev1.PathRequest) (*modulev1.PathResponse, error) {
	s := q.keeper.state(sdk.UnwrapSDKContext(ctx))
	if request.Height >= request.Blocks || request.Blocks > s.head().Blocks {
		return nil, status.Errorf(codes.NotFound, "there is no block %d in a log of %d", request.Height, request.Blocks)
	}
	path, err := tlog.ProveRecord(int64(request.Blocks), int64(request.Height), s)
	response := new(modulev1.PathResponse)
	for i := range path {
		response.Path = append(response.Path, path[i][:])
	}
	return response, err
}
