package host

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/wire/kv"
)

const (
	// maxReadItems bounds the calls, pairs or inputs of one request, and the entries of a list.
	maxReadItems = 10_000
	// defaultListItems is for a request that names no limit.
	defaultListItems = 1000
	// maxReadBytes bounds the results in one response, well within what a client accepts.
	maxReadBytes = 16 << 20
	// enoughInboxBytes is where a read of inboxes stops going on to the next pair.
	enoughInboxBytes = 4 << 20
)

// A reading is one request's look at one finalized block.
type reading struct {
	*Publication
	*broker.View
	height uint64
}

func (h *Host) reading(p *Publication) reading {
	return reading{p, h.config.Broker.View(p.state), p.block.GetHeight()}
}

// blockToRead returns a block for the caller to release, or nil if the host is not loaded.
func (h *Host) blockToRead() *Publication {
	if h.config.Reads != nil {
		if chosen := h.config.Reads.Choose(); chosen != nil {
			return chosen
		}
	}
	return h.chain.retain()
}

func read[Response any](s service, answer func(reading) (*Response, error)) (_ *Response, err error) {
	defer s.catchUnreadable(&err)
	p := s.blockToRead()
	if p == nil {
		return nil, s.unavailable()
	}
	defer p.Release()
	return answer(s.reading(p))
}

// catchUnreadable answers Unavailable to a request that met a state which cannot be read, so that its
// client turns to another node. It must be deferred.
func (h *Host) catchUnreadable(err *error) {
	switch cause := recover().(type) {
	case nil:
	case kv.Failure:
		h.config.Logger.Warn("a request met a state that cannot be read", "error", cause.Err)
		*err = h.unavailable()
	default:
		panic(cause)
	}
}

// each answers every item of a request, within the limits on their number and the answers' size.
func each[Item, Answer any](what string, items []Item, answer func(Item) (Answer, int, error)) ([]Answer, error) {
	if err := checkCount(what, len(items), maxReadItems); err != nil {
		return nil, err
	}
	answers, total := make([]Answer, len(items)), 0
	for i, item := range items {
		got, size, err := answer(item)
		if err != nil {
			return nil, refuseRead(err)
		}
		answers[i], total = got, total+size
		if total > maxReadBytes {
			return nil, connect.Errorf(connect.CodeResourceExhausted,
				"the answers to %d %s are over %d bytes; ask for %d or fewer", len(items), what,
				maxReadBytes, max(i, 1))
		}
	}
	return answers, nil
}

// refuseRead words a view's error, which is always about what was asked. The node's own failure passes.
func refuseRead(err error) error {
	if errors.As(err, new(*connect.Error)) {
		return err
	}
	if errors.Is(err, broker.ErrNoQuery) {
		return connect.NewError(connect.CodeNotFound, err.Error())
	}
	return connect.NewError(connect.CodeInvalidArgument, err.Error())
}

func listLimit(asked uint32) int {
	if asked == 0 {
		return defaultListItems
	}
	return int(min(asked, maxReadItems))
}

// Info is open to relays too, whose clients compare the nodes' heights.
func (s service) Info(_ context.Context, request *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	s.unheard.await(request.GetAwaited())
	return read(s, func(r reading) (*ledgerv1.InfoResponse, error) {
		limits := s.limitsAfter(r.Publication)
		response := &ledgerv1.InfoResponse{
			Ledger: s.config.Ledger, Engine: s.config.Engine, Height: r.height, TimeUnixMs: r.block.GetTimeUnixMs(),
			MaxBatchOps: uint64(limits.MaxBatchOps()), MaxTransactionBytes: uint64(limits.MaxBatchBytes()),
			InvalidDeliveries: s.counts.deliveries[mempool.Invalid].Load(),
			AgeMs:             max(0, time.Now().UnixMilli()-r.block.GetCutUnixUs()/1000),
			StartedUnixMs:     s.started.UnixMilli(),
			Pending:           s.config.Stuck.Signed != nil && s.config.Stuck.Signed() > r.height,
			QuorumTripUs:      s.quorumTripUs.Load(),
		}
		response.Unheard, response.KeysInDoubt = s.unheard.forGateways(r.Gone, r.Registry)
		for admission := range s.counts.deliveries {
			count := s.counts.deliveries[admission].Load()
			response.Deliveries += count
			if admission != int(mempool.Accepted) {
				response.DuplicateDeliveries += count
			}
		}
		return response, nil
	})
}

func (s service) Lookup(ctx context.Context, request *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	if request.GetWithoutArchive() {
		ctx = history.WithoutArchive(ctx)
	}
	return read(s, func(r reading) (*ledgerv1.LookupResponse, error) {
		calls, err := each("calls", request.GetCalls(),
			func(ref *ledgerv1.CallRef) (status *ferryv1.CallStatus, size int, err error) {
				if ref.GetPair() != nil {
					status, err = r.LookupIndex(ref.GetPair(), ref.GetIndex())
				} else {
					status = r.LookupKey(ref.GetService(), ref.GetKey())
				}
				if err == nil {
					status, err = s.recall(ctx, r, ref.GetService(), status)
				}
				return status, len(status.GetResult()), err
			})
		for i, status := range calls {
			if err == nil && isDenial(status) && s.unheard.mayHave(r.Gone, request.GetCalls()[i]) {
				err = cannotDeny(request, "a peer has not answered since its cold start")
			}
		}
		if err == nil && slices.ContainsFunc(calls, isDenial) {
			err = s.checkCurrent(ctx, request)
		}
		return &ledgerv1.LookupResponse{Height: r.height, Calls: calls}, err
	})
}

const (
	// currentWithin leaves a client time to ask another node, and mostChecks is how many may be in flight.
	currentWithin, mostChecks = 2 * time.Second, 64
)

func isDenial(status *ferryv1.CallStatus) bool {
	return status.GetStage() == ferryv1.Stage_STAGE_NOT_FOUND
}

func (s service) checkCurrent(ctx context.Context, request *ledgerv1.LookupRequest) error {
	if s.config.Current == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, currentWithin)
	defer cancel()
	checked := make(chan error, 1)
	select {
	case s.checks <- struct{}{}:
		go func() { // Nobody waits for it, since a request to a hung file system cannot be ended.
			defer func() { <-s.checks }()
			checked <- s.config.Current(ctx)
		}()
	case <-ctx.Done():
	}
	select {
	case err := <-checked:
		if err == nil {
			return nil
		}
	case <-ctx.Done():
	}
	return cannotDeny(request, "its archive does not show that it is up to date")
}

func cannotDeny(request *ledgerv1.LookupRequest, since string) error {
	code := connect.CodeUnavailable
	if request.GetWithoutArchive() && len(request.GetCalls()) > 1 {
		code = connect.CodeOutOfRange // The gateway then asks for each alone, so that the others get their answers.
	}
	return connect.Errorf(code, "this node cannot tell that the ledger lacks a call, since %s", since)
}

func (s service) recall(
	ctx context.Context, r reading, service string, status *ferryv1.CallStatus,
) (*ferryv1.CallStatus, error) {
	blocks := func(height uint64) (*ledgerv1.Block, error) { return s.record(ctx, r.Publication, height) }
	status, err := s.recalled.Complete(blocks, r.height, service, status)
	if err != nil && connect.CodeOf(err) == connect.CodeUnknown {
		return nil, connect.NewError(connect.CodeInternal, err.Error())
	}
	return status, err
}

func (s service) Pairs(_ context.Context, request *ledgerv1.PairsRequest) (*ledgerv1.PairsResponse, error) {
	return read(s, func(r reading) (*ledgerv1.PairsResponse, error) {
		pairs, err := each("pairs", request.GetPairs(), func(pair *ferryv1.Pair) (*ferryv1.PairStatus, int, error) {
			status, err := r.Pair(pair)
			return status, len(status.GetHoldDetail()), err
		})
		return &ledgerv1.PairsResponse{Height: r.height, Pairs: pairs}, err
	})
}

func (s service) Held(_ context.Context, request *ledgerv1.HeldRequest) (*ledgerv1.HeldResponse, error) {
	return read(s, func(r reading) (*ledgerv1.HeldResponse, error) {
		pairs, total := r.Held(request.GetService(), listLimit(request.GetLimit()))
		response := &ledgerv1.HeldResponse{Height: r.height, Pairs: pairs, Total: total}
		if request.GetService() == "" {
			response.Unapplied, response.Reports = r.Unapplied(), r.Reports()
		}
		return response, nil
	})
}

func (s service) Pending(_ context.Context, request *ledgerv1.PendingRequest) (*ledgerv1.PendingResponse, error) {
	return read(s, func(r reading) (*ledgerv1.PendingResponse, error) {
		calls, next := r.Pending(request.GetService(), request.GetFrom())
		return &ledgerv1.PendingResponse{Height: r.height, Calls: calls, Next: next}, nil
	})
}

func (s service) Unsettled(_ context.Context, request *ledgerv1.UnsettledRequest) (*ledgerv1.UnsettledResponse, error) {
	return read(s, func(r reading) (*ledgerv1.UnsettledResponse, error) {
		pairs, next := r.Unsettled(request.GetService(), request.GetFrom())
		return &ledgerv1.UnsettledResponse{Height: r.height, Pairs: pairs, Next: next}, nil
	})
}

func (s service) Withdrawals(
	_ context.Context, request *ledgerv1.WithdrawalsRequest,
) (*ledgerv1.WithdrawalsResponse, error) {
	return read(s, func(r reading) (*ledgerv1.WithdrawalsResponse, error) {
		page, next := r.Withdrawals(request.GetService(), request.GetFrom())
		return &ledgerv1.WithdrawalsResponse{Height: r.height, Withdrawals: page, Next: next}, nil
	})
}

func (s service) Routes(_ context.Context, _ *ledgerv1.RoutesRequest) (*ledgerv1.RoutesResponse, error) {
	return read(s, func(r reading) (*ledgerv1.RoutesResponse, error) {
		stuck, order := s.stuckRun()
		routes := r.Routes()
		for _, status := range routes {
			status.Suspended = r.roles.registry.Suspended(status.GetPeer())
		}
		return &ledgerv1.RoutesResponse{
			Height: r.height, TimeUnixMs: r.block.GetTimeUnixMs(), Routes: routes,
			StuckHandler: stuck, StuckOrder: order, Validators: s.validators.Load(), Relays: s.streams.relays(r.roles),
			Troubles: s.troubles(r, routes), BlockOverdue: s.blockOverdue.Load(),
		}, nil
	})
}

func (s service) Inbox(_ context.Context, request *ledgerv1.InboxRequest) (*ledgerv1.InboxResponse, error) {
	if err := checkCount("pairs", len(request.GetPairs()), maxReadItems); err != nil {
		return nil, err
	}
	return read(s, func(r reading) (*ledgerv1.InboxResponse, error) {
		baton := r.Baton(request.GetService())
		response := &ledgerv1.InboxResponse{Height: r.height, Holder: uint64(baton.Holder), Version: baton.Version}
		for _, shift := range baton.Crew {
			response.Crew = append(response.Crew, uint64(shift))
		}
		for _, kept := range baton.Kept {
			response.Crew = append(response.Crew, uint64(kept.Shift))
			response.Kept = append(response.Kept, &ferryv1.Pair{From: kept.Peer.String(), Lane: uint32(kept.Lane)})
		}
		timeMs := r.block.GetTimeUnixMs()
		response.AheadMs = timeMs - r.ClockMs(timeMs)
		size, prepared := 0, 0
		for i, asked := range request.GetPairs() {
			if i == prepared {
				prepared += r.PrefetchInboxes(request.GetPairs()[i:])
			}
			inbox, err := r.inbox(asked)
			if err != nil {
				return nil, refuseRead(err)
			}
			if !request.GetReadsAttachments() {
				inbox.Calls = slices.DeleteFunc(inbox.Calls, hasAttachments)
			}
			response.Inboxes = append(response.Inboxes, inbox)
			size += proto.Size(inbox)
			if size >= enoughInboxBytes {
				break
			}
		}
		return response, nil
	})
}

func hasAttachments(call *ferryv1.WaitingCall) bool { return len(call.GetAttachments()) > 0 }

func (r reading) inbox(asked *ledgerv1.InboxRead) (*ledgerv1.Inbox, error) {
	status, err := r.Pair(asked.GetPair())
	if err != nil {
		return nil, err
	}
	inbox := &ledgerv1.Inbox{Barred: r.Barred(asked.GetPair())}
	if status.GetRound() == asked.GetRound() {
		inbox.Through = asked.GetAfter()
	}
	inbox.Pair, inbox.Calls, err = r.Inbox(asked.GetPair(), inbox.Through, int(min(asked.GetLimit(), maxReadItems)))
	if len(inbox.Calls) > 0 {
		inbox.Through = inbox.Calls[len(inbox.Calls)-1].GetIndex()
	} else if asked.GetLimit() > 0 {
		inbox.Through = inbox.Pair.GetReceived()
	}
	return inbox, err
}

func (s service) Documents(_ context.Context, request *ledgerv1.DocumentsRequest) (*ledgerv1.DocumentsResponse, error) {
	return read(s, func(r reading) (*ledgerv1.DocumentsResponse, error) {
		response, err := r.Documents(request)
		if err != nil {
			return nil, refuseRead(err)
		}
		response.Height, response.Generation = r.height, s.config.Generation
		return response, nil
	})
}

func (s service) Registry(_ context.Context, request *ledgerv1.RegistryRequest) (*ledgerv1.RegistryResponse, error) {
	return read(s, func(r reading) (*ledgerv1.RegistryResponse, error) {
		current := r.Registry()
		if request.GetOwnOnly() {
			current = current.Own()
		}
		response := &ledgerv1.RegistryResponse{
			Height: r.height, Registry: current.Encode(), Build: s.build(current).Encode(),
			LacksBucket: s.config.LacksBucket,
		}
		if s.config.FenceObstacle != nil {
			response.FenceObstacle = s.config.FenceObstacle()
		}
		return response, nil
	})
}

func (s service) Query(ctx context.Context, request *ledgerv1.QueryRequest) (*ledgerv1.QueryResponse, error) {
	return read(s, func(r reading) (*ledgerv1.QueryResponse, error) {
		if r.height < request.GetMinHeight() {
			return nil, connect.Errorf(connect.CodeUnavailable, "this node has only reached block %d", r.height)
		}
		outputs, err := each("inputs", request.GetInputs(), func(input []byte) ([]byte, int, error) {
			output, err := s.queries.Answer(ctx, r.state, r.Registry(), request.GetService(), input)
			return output, len(output), err
		})
		return &ledgerv1.QueryResponse{Height: r.height, Outputs: outputs}, err
	})
}

func (s service) Evidence(_ context.Context, request *ledgerv1.EvidenceRequest) (*ledgerv1.EvidenceResponse, error) {
	return read(s, func(r reading) (*ledgerv1.EvidenceResponse, error) {
		kept, found := r.Evidence(request.GetPeer())
		if !found {
			return nil, connect.Errorf(connect.CodeNotFound, "%.80q is not a frozen peer, and never was",
				request.GetPeer())
		}
		return &ledgerv1.EvidenceResponse{
			Height: kept.Height, Delivery: kept.Delivery, AttestedUnixMs: kept.AttestedMs,
		}, nil
	})
}
