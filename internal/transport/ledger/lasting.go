package ledger

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/live"
)

// List is some of a ledger's nodes, as they now are.
type List = live.Value[[]Node]

// Lasting is a gateway's client. It has a Client for each list of nodes in turn, and a request that a change
// overtakes is made again on the next. Its methods are otherwise the Client's. See journal/live-nodes.md.
type Lasting struct {
	unwatch   func()
	audiences audiences

	mu     sync.RWMutex
	client *Client
}

var errRelisted = errors.New("the ledger has another list of nodes")

// DialLasting is Dial, with the nodes of a list in the place of the Config's.
func DialLasting(config Config, list *List) (_ *Lasting, first error) {
	l := new(Lasting)
	l.unwatch = list.Watch(func(nodes []Node) {
		config.Nodes = nodes
		next, err := Dial(config)
		l.mu.Lock()
		former := l.client
		switch {
		case former == nil:
			l.client, first = next, err
		case err != nil:
			former.config.Logger.Error("staying with the ledger's former nodes", "error", err)
		default:
			// An answer counts only if its client was alive after it came, so no height is lost.
			former.close()
			next.see(former.seen.Load())
			l.client = next
			defer former.Close()
		}
		l.mu.Unlock()
	})
	if first != nil {
		l.unwatch()
		return nil, first
	}
	return l, nil
}

func (l *Lasting) present() *Client {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.client
}

// Close fails the calls and streams, and frees the connections.
func (l *Lasting) Close() {
	l.unwatch()
	l.present().Close()
}

// onEach runs a job on each client in turn, until one outlasts it.
func (l *Lasting) onEach(ctx context.Context, job func(context.Context, *Client)) {
	for c := (*Client)(nil); c != l.present(); {
		c = l.present()
		during, cancel := context.WithCancel(ctx)
		untie := context.AfterFunc(c.life, cancel)
		job(during, c)
		untie()
		cancel()
	}
}

func lasting[Request, Response any](
	ctx context.Context, l *Lasting, method func(*Client, context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	l.onEach(ctx, func(ctx context.Context, c *Client) { response, err = method(c, ctx, request) })
	return response, err
}

// Follow goes on from the block after the last that it has passed on.
func (l *Lasting) Follow(
	ctx context.Context, request *ledgerv1.FollowRequest, handle func(*ledgerv1.FollowResponse) error,
) (err error) {
	rest, over := proto.CloneOf(request), false
	if rest.From == 0 {
		info, err := l.Info(ctx, new(ledgerv1.InfoRequest))
		if err != nil {
			return err
		}
		rest.From = info.GetHeight() + 1
	}
	l.onEach(ctx, func(ctx context.Context, c *Client) {
		if over {
			return
		}
		err = c.Follow(ctx, rest, func(response *ledgerv1.FollowResponse) error {
			if c.life.Err() != nil {
				return errRelisted
			}
			rest.From, rest.PreviousTimeUnixMs = rest.From+1, response.GetBlock().GetTimeUnixMs()
			err := handle(response)
			over = err != nil || rest.To != 0 && rest.From > rest.To
			return err
		})
	})
	return err
}

// KeepUp counts a change of the list as a move.
func (l *Lasting) KeepUp(ctx context.Context, moved func()) {
	l.onEach(ctx, func(during context.Context, c *Client) {
		c.KeepUp(during, moved)
		if <-during.Done(); ctx.Err() == nil {
			moved()
		}
	})
}

// SubmitWithin is the Client's.
func (l *Lasting) SubmitWithin(
	ctx context.Context, patience time.Duration, request *ledgerv1.SubmitRequest,
) (response *ledgerv1.SubmitResponse, err error) {
	l.onEach(ctx, func(ctx context.Context, c *Client) { response, err = c.SubmitWithin(ctx, patience, request) })
	return response, err
}

// Last is the Client's.
func (l *Lasting) Last(ctx context.Context) (height uint64, err error) {
	l.onEach(ctx, func(ctx context.Context, c *Client) { height, err = c.Last(ctx) })
	return height, err
}

// Highest is the Client's.
func (l *Lasting) Highest(ctx context.Context) (height uint64) {
	l.onEach(ctx, func(ctx context.Context, c *Client) { height = c.Highest(ctx) })
	return height
}

// Reaches is the Client's.
func (l *Lasting) Reaches(ctx context.Context, height uint64) (reaches bool) {
	l.onEach(ctx, func(ctx context.Context, c *Client) { reaches = c.Reaches(ctx, height) })
	return reaches
}

// Name is the Client's.
func (l *Lasting) Name() string { return l.present().Name() }

// Move is the Client's, unless its last move may be why the caller sees no progress.
func (l *Lasting) Move() {
	if c := l.present(); c.hasSettled() {
		c.Move()
	}
}

// Shun is the Client's, on the same terms.
func (l *Lasting) Shun() {
	if c := l.present(); c.hasSettled() {
		c.Shun()
	}
}

// Forwarding is the Client's.
func (l *Lasting) Forwarding() *Forwarding { return &Forwarding{client: l.present} }

// Info is the Client's.
func (l *Lasting) Info(ctx context.Context, r *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	return lasting(ctx, l, (*Client).Info, r)
}

// Lookup is the Client's.
func (l *Lasting) Lookup(ctx context.Context, r *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	return lasting(ctx, l, (*Client).Lookup, r)
}

// Find is the Client's.
func (l *Lasting) Find(ctx context.Context, r *ledgerv1.FindRequest) (*ledgerv1.FindResponse, error) {
	return lasting(ctx, l, (*Client).Find, r)
}

// Pairs is the Client's.
func (l *Lasting) Pairs(ctx context.Context, r *ledgerv1.PairsRequest) (*ledgerv1.PairsResponse, error) {
	return lasting(ctx, l, (*Client).Pairs, r)
}

// Routes is the Client's.
func (l *Lasting) Routes(ctx context.Context, r *ledgerv1.RoutesRequest) (*ledgerv1.RoutesResponse, error) {
	return lasting(ctx, l, (*Client).Routes, r)
}

// Held is the Client's.
func (l *Lasting) Held(ctx context.Context, r *ledgerv1.HeldRequest) (*ledgerv1.HeldResponse, error) {
	return lasting(ctx, l, (*Client).Held, r)
}

// Pending is the Client's.
func (l *Lasting) Pending(ctx context.Context, r *ledgerv1.PendingRequest) (*ledgerv1.PendingResponse, error) {
	return lasting(ctx, l, (*Client).Pending, r)
}

// Withdrawals is the Client's.
func (l *Lasting) Withdrawals(
	ctx context.Context, r *ledgerv1.WithdrawalsRequest,
) (*ledgerv1.WithdrawalsResponse, error) {
	return lasting(ctx, l, (*Client).Withdrawals, r)
}

// Unsettled is the Client's.
func (l *Lasting) Unsettled(ctx context.Context, r *ledgerv1.UnsettledRequest) (*ledgerv1.UnsettledResponse, error) {
	return lasting(ctx, l, (*Client).Unsettled, r)
}

// Inbox is the Client's.
func (l *Lasting) Inbox(ctx context.Context, r *ledgerv1.InboxRequest) (*ledgerv1.InboxResponse, error) {
	return lasting(ctx, l, (*Client).Inbox, r)
}

// Documents is the Client's.
func (l *Lasting) Documents(ctx context.Context, r *ledgerv1.DocumentsRequest) (*ledgerv1.DocumentsResponse, error) {
	return lasting(ctx, l, (*Client).Documents, r)
}

// Registry is the Client's.
func (l *Lasting) Registry(ctx context.Context, r *ledgerv1.RegistryRequest) (*ledgerv1.RegistryResponse, error) {
	return lasting(ctx, l, (*Client).Registry, r)
}

// Query is the Client's.
func (l *Lasting) Query(ctx context.Context, r *ledgerv1.QueryRequest) (*ledgerv1.QueryResponse, error) {
	return lasting(ctx, l, (*Client).Query, r)
}
