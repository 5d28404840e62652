package history

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	historyv1 "tidewater.example/ferry/api/ferry/history/v1"
	"tidewater.example/ferry/api/ferry/history/v1/historyv1connect"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// askTimeout covers a handshake with a distant node.
const askTimeout = 2 * time.Second

type sibling = historyv1connect.HistoryServiceClient

// dialSiblings does no I/O.
func (h *History) dialSiblings() error {
	for _, node := range h.config.Siblings {
		link, err := rpc.NewMuxClient(rpc.ClientConfig{Address: node.Address, Server: node.Key, Key: h.config.Key})
		if err != nil {
			return err
		}
		h.links = append(h.links, link)
	}
	return nil
}

func (h *History) witnesses() int {
	if h.config.Witnesses == nil {
		return len(h.links)/3 + 1
	}
	return h.config.Witnesses()
}

// areEnough reports whether one of the named siblings must be honest.
func (h *History) areEnough(siblings []string) bool {
	return len(siblings) >= h.witnesses() || h.config.Seated != nil && h.config.Seated(siblings)
}

// askSiblings asks all at once, and yields the answers as they come, each with its sibling's name. It leaves out those
// that fail.
func askSiblings[Answer any](
	ctx context.Context, h *History, ask func(context.Context, sibling) (*Answer, error),
) iter.Seq2[*Answer, string] {
	type reply struct {
		answer *Answer
		from   string
	}
	return func(yield func(*Answer, string) bool) {
		var asking sync.WaitGroup
		defer asking.Wait()
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		answers := make(chan reply, len(h.links))
		for i, link := range h.links {
			asking.Go(func() {
				answer, err := ask(ctx, historyv1connect.NewHistoryServiceClient(link.Client))
				if err != nil {
					answer = nil
				}
				answers <- reply{answer, h.config.Siblings[i].Name}
			})
		}
		for range h.links {
			if r := <-answers; r.answer != nil && !yield(r.answer, r.from) {
				return
			}
		}
	}
}

func (h *History) askSpan(ctx context.Context, span uint64) iter.Seq2[*historyv1.SpanResponse, string] {
	return askSiblings(ctx, h, func(ctx context.Context, s sibling) (*historyv1.SpanResponse, error) {
		answer, err := s.Span(ctx, &historyv1.SpanRequest{Span: span})
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			// A node of the second release vouches for nothing, like one that has lost its index.
			return &historyv1.SpanResponse{}, nil
		}
		return answer, err
	})
}

// siblingsPins yields the manifests that the siblings say they have pinned, as they answer.
func (h *History) siblingsPins(ctx context.Context, span uint64) iter.Seq[archive.Manifest] {
	return func(yield func(archive.Manifest) bool) {
		for answer := range h.askSpan(ctx, span) {
			pin, err := archive.DecodeManifest(answer.GetManifest(), firstOf(span), lastOf(span))
			if err == nil && !yield(pin) {
				return
			}
		}
	}
}

// countHolders counts the siblings that say that they have a whole span on their disks, and those that deny it.
func (h *History) countHolders(ctx context.Context, span uint64) (holding, lacking int) {
	for answer := range h.askSpan(ctx, span) {
		if answer.GetHeld() {
			holding++
		} else {
			lacking++
		}
	}
	return holding, lacking
}

// Register adds the HistoryService to a server, whose handlers must learn the caller's key by rpcserver.Caller.
func (h *History) Register(server *connect.Server) {
	historyv1connect.RegisterHistoryServiceHandler(server, service{h})
}

type service struct{ *History }

func (s service) authorize(ctx context.Context) error {
	caller, known := rpcserver.Caller(ctx)
	if !known || !slices.ContainsFunc(s.config.Siblings, func(n ledger.Node) bool { return n.Key == caller }) {
		return connect.NewError(connect.CodePermissionDenied, "only the ledger's own nodes may read its history")
	}
	return nil
}

func (s service) Span(ctx context.Context, request *historyv1.SpanRequest) (*historyv1.SpanResponse, error) {
	if err := s.authorize(ctx); err != nil {
		return nil, err
	}
	// The blocks are looked at first, since they are deleted only after the manifest is pinned.
	held := s.holdsWhole(request.GetSpan())
	manifest, err := s.pins.pinned(request.GetSpan())
	if s.archive == nil || errors.Is(err, errUnpinned) {
		return &historyv1.SpanResponse{Held: held}, nil
	} else if err != nil {
		return nil, connect.NewError(connect.CodeInternal, err.Error())
	}
	return &historyv1.SpanResponse{Manifest: s.archive.WithKey(manifest).Encode(), Held: held}, nil
}

func (s service) Proof(ctx context.Context, request *historyv1.ProofRequest) (*historyv1.ProofResponse, error) {
	if err := s.authorize(ctx); err != nil {
		return nil, err
	}
	block, err := s.ownProof(request.GetHeight())
	if err != nil {
		return nil, connect.NewError(connect.CodeNotFound, err.Error())
	}
	return &historyv1.ProofResponse{Block: proofOf(block)}, nil
}
