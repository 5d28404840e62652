package history

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
	historyv1 "tidewater.example/ferry/api/ferry/history/v1"
	"tidewater.example/ferry/api/ferry/history/v1/historyv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

const (
	// askTimeout covers a handshake with a distant node, and copyTimeout the heaviest block, of mostBlockBytes.
	askTimeout, copyTimeout = 2 * time.Second, time.Minute
	mostBlockBytes          = 512 << 20
)

var errSilentSibling = errors.New("a node that may have a copy does not answer")

type sibling = historyv1connect.HistoryServiceClient

// askSiblings is askWithin, for a short question of the HistoryService.
func askSiblings[Answer any](
	ctx context.Context, h *History, ask func(context.Context, sibling) (*Answer, error),
) iter.Seq2[*Answer, string] {
	return askWithin(ctx, h, askTimeout, func(ctx context.Context, link *rpc.Client) (*Answer, error) {
		return ask(ctx, historyv1connect.NewHistoryServiceClient(link.Client))
	})
}

// askWithin asks all at once, and yields the answers as they come, each with its sibling's name. It leaves out those
// that fail.
func askWithin[Answer any](
	ctx context.Context, h *History, limit time.Duration, ask func(context.Context, *rpc.Client) (*Answer, error),
) iter.Seq2[*Answer, string] {
	type reply struct {
		answer *Answer
		from   string
	}
	return func(yield func(*Answer, string) bool) {
		var asking sync.WaitGroup
		defer asking.Wait()
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		links := h.links.Get()
		answers := make(chan reply, len(links))
		for node, link := range links {
			asking.Go(func() {
				answer, err := ask(ctx, link)
				if err != nil {
					answer = nil
				}
				answers <- reply{answer, node.Name}
			})
		}
		for range links {
			if r := <-answers; r.answer != nil && !yield(r.answer, r.from) {
				return
			}
		}
	}
}

func (h *History) askSpan(ctx context.Context, span uint64) iter.Seq2[*historyv1.SpanResponse, string] {
	return askSiblings(ctx, h, func(ctx context.Context, s sibling) (*historyv1.SpanResponse, error) {
		return s.Span(ctx, &historyv1.SpanRequest{Span: span})
	})
}

// siblingsArchived reports whether a sound sibling has found a whole span in this node's archive.
func (h *History) siblingsArchived(ctx context.Context, span uint64) bool {
	var finders []string
	for answer, from := range h.askSpan(ctx, span) {
		if answer.GetArchivedIn() != h.archive.Location {
			continue
		}
		if finders = append(finders, from); h.config.Vouch(ctx, finders) {
			return true
		}
	}
	return false
}

// siblingsCopies yields the copy of a block on each sibling's disk. All send theirs at once, so that none can hold up
// another's. It ends with errSilentSibling unless all answer.
func (h *History) siblingsCopies(ctx context.Context, height uint64) iter.Seq2[offer, error] {
	ask := func(ctx context.Context, link *rpc.Client) (*catchupv1.ReadHistoryResponse, error) {
		response, err := copyFrom(ctx, link, height)
		if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodeDataLoss {
			return new(catchupv1.ReadHistoryResponse), nil
		}
		return response, err
	}
	return func(yield func(offer, error) bool) {
		var heard []string
		for answer, from := range askWithin(ctx, h, copyTimeout, ask) {
			heard = append(heard, from)
			blocks := answer.GetRecords()
			if len(blocks) == 1 && blocks[0].GetHeight() == height &&
				!yield(offer{block: blocks[0], sibling: from}, nil) {
				return
			}
		}
		if h.anySilentBut(heard) {
			yield(offer{}, errSilentSibling)
		}
	}
}

// copyFrom asks a short question first, so that a sibling which is paused is not given the time for a heavy block.
func copyFrom(ctx context.Context, link *rpc.Client, height uint64) (*catchupv1.ReadHistoryResponse, error) {
	short, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	_, err := historyv1connect.NewHistoryServiceClient(link.Client).Proof(short,
		&historyv1.ProofRequest{Height: height})
	if err != nil {
		return nil, err
	}
	return catchupv1connect.NewCatchUpServiceClient(link.Client).ReadHistory(ctx,
		&catchupv1.ReadHistoryRequest{First: height, Last: height})
}

// Register adds the HistoryService to a server, whose handlers must learn the caller's key by rpcserver.Caller.
func (h *History) Register(server *connect.Server) {
	historyv1connect.RegisterHistoryServiceHandler(server, service{h})
}

type service struct{ *History }

func (s service) authorize(ctx context.Context) error {
	caller, known := rpcserver.Caller(ctx)
	isCaller := func(n ledger.Node) bool { return n.Key == caller }
	isOwn := s.config.Key != nil && caller == identity.Public(s.config.Key) // A backup has a node's key.
	if !known || !isOwn && !slices.ContainsFunc(s.config.Siblings.Get(), isCaller) || s.IsRemoved(caller) {
		return connect.NewError(connect.CodePermissionDenied, "only the ledger's own nodes may read its history")
	}
	return nil
}

func (s service) Span(ctx context.Context, request *historyv1.SpanRequest) (*historyv1.SpanResponse, error) {
	if err := s.authorize(ctx); err != nil {
		return nil, err
	}
	span := request.GetSpan()
	response := &historyv1.SpanResponse{Held: s.holdsWhole(span), Dropped: s.isDropped(span)}
	response.FormerPlaces = s.progress.get().Formers
	listed, errListed := s.listingOf(span)
	pin, errPin := s.ownPin(span)
	if err := errors.Join(errListed, errPin); err != nil {
		return nil, connect.NewError(connect.CodeInternal, err.Error())
	}
	if listed.page != nil {
		response.Page = listed.page.Encode()
	}
	if listed.entered && s.isArchived(span) {
		response.ArchivedIn = s.archive.Location
	}
	if pin != nil {
		response.Manifest = pin.Encode()
	}
	return response, nil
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
