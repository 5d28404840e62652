package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
	"tidewater.example/ferry/api/ferry/light/v1/lightv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

// Register adds the CatchUpService and the LightService to a server, whose handlers must learn the caller's key by
// rpcserver.Caller. It may serve at any time, during Level too.
func (n *Node) Register(server *connect.Server) { n.register(server, service{n}) }

func (n *Node) register(server *connect.Server, handler catchupv1connect.CatchUpServiceHandler) {
	lightv1connect.RegisterLightServiceHandler(server, office{n})
	handlers := connect.NewServer()
	catchupv1connect.RegisterCatchUpServiceHandler(handlers, handler)
	rpcserver.Guard(server, handlers, func(ctx context.Context, method string, serve func() error) (err error) {
		key, shown := rpcserver.Caller(ctx)
		own := key == identity.Public(n.config.Key) // It makes a backup on this node's machine.
		if !shown || !own && !n.isPeer(key) {
			return connect.Errorf(connect.CodePermissionDenied,
				"only the nodes of ledger %s may copy it, and key %s is not one of them", n.config.Ledger, key)
		}
		// Any sibling may ask for an attestation, which shows it that its data is old.
		if !own && !n.isKin(key) && method != catchupv1connect.CatchUpServiceTipProcedure &&
			method != catchupv1connect.CatchUpServiceReadHistoryProcedure {
			return connect.Errorf(connect.CodeFailedPrecondition, "%v", errStranger)
		}
		defer kv.Catch(&err)
		return serve()
	})
}

func (n *Node) isPeer(key identity.PublicKey) bool {
	return slices.ContainsFunc(n.config.Peers.Get(), func(p Peer) bool { return p.Key == key }) &&
		(n.config.IsRemoved == nil || !n.config.IsRemoved(key))
}

// service keeps the handlers out of the API that engines see.
type service struct{ *Node }

// coded tells what this node lacks from what it cannot read.
func coded(err error) error {
	if errors.Is(err, store.ErrNoBlock) || errors.Is(err, store.ErrNoState) {
		return connect.Errorf(connect.CodeNotFound, "%v", err)
	}
	return connect.Errorf(connect.CodeInternal, "%v", err)
}

func (s service) Tip(_ context.Context, request *catchupv1.TipRequest) (*catchupv1.TipResponse, error) {
	tip, err := s.tip()
	if height := request.GetLeafOf(); err == nil && height > 0 {
		err = s.store.View(func(state kv.Reader) {
			if line, found := catalog.RecentLine(state, height); found && !line.IsHole() {
				tip.Leaf = line.Leaf[:]
			}
		})
	}
	if err != nil {
		return nil, coded(err)
	}
	return tip, nil
}

func (n *Node) tip() (*catchupv1.TipResponse, error) {
	committed := n.store.Height()
	tip := &catchupv1.TipResponse{Committed: committed, Attested: min(n.store.Attested(), committed)}
	if committed > 0 {
		record, err := n.record(committed)
		if err != nil {
			return nil, err
		}
		tip.Chained = chained(record)
	}
	root, err := n.RootAt(committed + 1)
	tip.Root = root.Encode()
	return tip, err
}

func (s service) Commitment(
	_ context.Context, request *catchupv1.CommitmentRequest,
) (*catchupv1.CommitmentResponse, error) {
	record, err := s.record(request.GetHeight())
	if err != nil {
		return nil, coded(err)
	}
	commitment := event.CommitmentOf(record)
	return &catchupv1.CommitmentResponse{Commitment: commitment[:]}, nil
}

func (s service) ReadChanges(
	ctx context.Context, request *catchupv1.ReadChangesRequest,
) (*catchupv1.ReadChangesResponse, error) {
	attested := s.store.Attested()
	changes, err := s.store.Changes(request.GetFirst(), batchBlocks, s.config.batchBytes)
	if err != nil {
		return nil, coded(err)
	}
	s.noteReached(ctx, request.GetFirst()-1)
	response := &catchupv1.ReadChangesResponse{Committed: s.store.Height()}
	for _, change := range changes {
		record := change.Record
		record.Attestation = nil
		if record.GetHeight() <= attested {
			if record, err = s.store.Block(record.GetHeight()); err != nil {
				return nil, coded(err)
			}
		}
		response.Changes = append(response.Changes, &catchupv1.Change{Record: record, Writes: change.Writes})
	}
	return response, nil
}

func (s service) ReadHistory(
	ctx context.Context, request *catchupv1.ReadHistoryRequest,
) (*catchupv1.ReadHistoryResponse, error) {
	first, last := request.GetFirst(), request.GetLast()
	if first == 0 || last < first || last-first >= batchBlocks {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "ask for 1 to %d blocks, not for %d to %d",
			batchBlocks, first, last)
	}
	// A copy of the state brings its block before its root, and may come between the two reads below.
	if first > s.store.Height()+1 {
		return nil, coded(fmt.Errorf("read block %d: %w", first, store.ErrNoBlock))
	}
	response := new(catchupv1.ReadHistoryResponse)
	if request.GetAnywhere() && s.config.Past != nil {
		_, err := s.config.Past.Block(ctx, first)
		if history.IsLost(err) {
			return nil, connect.Errorf(connect.CodeDataLoss, "%v", err)
		} else if err != nil {
			return nil, coded(err)
		}
		return response, nil
	}
	if root, err := s.RootAt(first); err == nil {
		response.Root = root.Encode()
	} else if !errors.Is(err, history.ErrProofLost) {
		return nil, coded(err)
	}
	digest := newHistoryDigest(response.Root)
	// A digest is asked for what another node gave in one batch, with attestations that may have been shorter.
	batch := s.config.batchBytes
	if request.GetDigestOnly() {
		batch *= 2
	}
	for height, size := first, 0; height <= last && size < batch; height++ {
		record, err := s.store.Block(height)
		if err != nil && len(response.Records) > 0 {
			break
		} else if errors.Is(err, store.ErrCorrupt) && height == first {
			return nil, connect.Errorf(connect.CodeDataLoss, "%v", err)
		} else if err != nil {
			return nil, coded(err)
		}
		size += proto.Size(record)
		if request.GetDigestOnly() {
			digest.add(record)
		} else {
			response.Records = append(response.Records, record)
		}
		if response.Root == nil && slices.ContainsFunc(record.GetStatements(), route.RotationTopic.Matches) {
			break // The next batch has a root again.
		}
	}
	if request.GetDigestOnly() {
		response.Digest = digest[:]
	}
	return response, nil
}

func (s service) Pin(ctx context.Context, request *catchupv1.PinRequest) (*catchupv1.PinResponse, error) {
	caller, _ := rpcserver.Caller(ctx)
	if err := s.pins.set(caller, s.store, request.GetHeight()); err != nil {
		return nil, coded(err)
	}
	s.noteReached(ctx, request.GetHeight())
	return &catchupv1.PinResponse{}, nil
}

// noteReached leaves out this node's own key, which only makes a backup.
func (s service) noteReached(ctx context.Context, height uint64) {
	if caller, _ := rpcserver.Caller(ctx); s.config.Reached != nil && s.isPeer(caller) {
		s.config.Reached(caller, height)
	}
}

func (s service) ReadState(
	ctx context.Context, request *catchupv1.ReadStateRequest,
) (*catchupv1.ReadStateResponse, error) {
	caller, _ := rpcserver.Caller(ctx)
	response := new(catchupv1.ReadStateResponse)
	err := s.pins.read(caller, request.GetHeight(), func(export *store.Export) (err error) {
		response.Chunk, response.Next, err = export.Chunk(request.GetFrom(), s.config.batchBytes)
		return err
	})
	if err != nil {
		return nil, coded(err)
	}
	if request.GetDigestOnly() {
		return &catchupv1.ReadStateResponse{Digest: chunkDigest(response)}, nil
	}
	return response, nil
}
