package history

import (
	"cmp"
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
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

const (
	// askTimeout covers a handshake with a distant node, and copySilence its reading of a block of mostBlockBytes.
	askTimeout, copySilence = 2 * time.Second, time.Minute
	mostBlockBytes          = 512 << 20
	// copyTurn is how long the siblings' copies of a block are awaited before those in the archive are tried.
	copyTurn = time.Minute
)

var errSilentSibling = errors.New("a node that may have a copy does not answer")

type sibling = historyv1connect.HistoryServiceClient

// A poll is one question to every sibling at once, so that none can hold up another's answer.
type poll[Answer any] struct {
	replies chan reply[Answer]
	// open counts the replies that have yet to be taken.
	open int
	end  func()
}

// A reply has no answer if the request failed.
type reply[Answer any] struct {
	answer *Answer
	from   string
}

func startPoll[Answer any](
	ctx context.Context, h *History, ask func(context.Context, *rpc.Client) (*Answer, error),
) *poll[Answer] {
	var asking sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	links := h.links.Get()
	p := &poll[Answer]{make(chan reply[Answer], len(links)), len(links), func() { cancel(); asking.Wait() }}
	for node, link := range links {
		asking.Go(func() {
			answer, err := ask(ctx, link)
			if err != nil {
				answer = nil
			}
			p.replies <- reply[Answer]{answer, node.Name}
		})
	}
	return p
}

// answers yields them as they come, each with its sibling's name, until all have replied or a time has come.
func (p *poll[Answer]) answers(until <-chan time.Time) iter.Seq2[*Answer, string] {
	return func(yield func(*Answer, string) bool) {
		for p.open > 0 {
			select {
			case r := <-p.replies:
				if p.open--; r.answer != nil && !yield(r.answer, r.from) {
					return
				}
			case <-until:
				return
			}
		}
	}
}

// askSiblings puts a short question of the HistoryService to all. It leaves out those that fail.
func askSiblings[Answer any](
	ctx context.Context, h *History, ask func(context.Context, sibling) (*Answer, error),
) iter.Seq2[*Answer, string] {
	return func(yield func(*Answer, string) bool) {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		p := startPoll(ctx, h, func(ctx context.Context, link *rpc.Client) (*Answer, error) {
			return ask(ctx, historyv1connect.NewHistoryServiceClient(link.Client))
		})
		defer p.end()
		p.answers(nil)(yield)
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

// copying is the transfer of one block from each sibling's disk. It goes on for as long as bytes come. But a faulty
// sibling could trickle them for hours, so a search waits for one turn, then tries its other sources, and then waits
// for the rest.
type copying struct {
	*History
	poll  *poll[catchupv1.ReadHistoryResponse]
	heard []string
}

// early is the source that begins the transfers.
func (c *copying) early(ctx context.Context, height uint64) iter.Seq2[offer, error] {
	turn := cmp.Or(c.config.copyTurn, copyTurn)
	ask := func(ctx context.Context, link *rpc.Client) (*catchupv1.ReadHistoryResponse, error) {
		response, err := copyFrom(ctx, link, height)
		if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodeDataLoss {
			return new(catchupv1.ReadHistoryResponse), nil
		}
		return response, err
	}
	return func(yield func(offer, error) bool) {
		c.poll = startPoll(ctx, c.History, ask)
		c.offer(height, time.After(turn), yield)
	}
}

// late is the source that follows early. It ends with errSilentSibling unless all have answered.
func (c *copying) late(_ context.Context, height uint64) iter.Seq2[offer, error] {
	return func(yield func(offer, error) bool) {
		if c.offer(height, nil, yield) && c.anySilentBut(c.heard) {
			yield(offer{}, errSilentSibling)
		}
	}
}

func (c *copying) offer(height uint64, until <-chan time.Time, yield func(offer, error) bool) (wantsMore bool) {
	for answer, from := range c.poll.answers(until) {
		c.heard = append(c.heard, from)
		blocks := answer.GetRecords()
		if len(blocks) == 1 && blocks[0].GetHeight() == height && !yield(offer{block: blocks[0], sibling: from}, nil) {
			return false
		}
	}
	return true
}

func (c *copying) end() {
	if c.poll != nil {
		c.poll.end()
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
	return catchupv1connect.NewCatchUpServiceClient(link.Client).ReadHistory(mux.WithSilence(ctx, copySilence),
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
