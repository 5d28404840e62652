package ledger

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/registry"
)

// clockSlack is how far apart nodes may put the ledger's time before the others are asked too.
const clockSlack = time.Second

// stated is an answer from the state as of one block.
type stated interface {
	proto.Message
	GetHeight() uint64
}

// A reading says what the nodes' answers to one method must share, beside their height.
type reading[Request proto.Message, Response stated] struct {
	method func(service, context.Context, Request) (Response, error)
	// alike is for answers with parts that are each node's own. If it is nil, they must be equal.
	alike func(a, b Response) bool
	// anyHeight lets them be from different blocks.
	anyHeight bool
	// lacking is as in question.
	lacking connect.Code
}

// all returns the answers of enough nodes that agree, from no earlier a block than any that the client has seen.
func (r reading[Request, Response]) all(ctx context.Context, c *Client, request Request) ([]Response, error) {
	wait := c.config.Patience
	if c.believesOne() {
		response, err := callWithin(ctx, c, wait, r.method, request)
		return []Response{response}, err
	}
	seen, err := c.floor(ctx)
	if err != nil {
		return nil, err
	}
	agreed, err := agree(ctx, c, question[Response]{
		ask: func(ctx context.Context, node int) (Response, error) {
			return r.method(c.nodes[node].service, ctx, request)
		},
		alike: func(a, b Response) bool {
			if r.alike == nil {
				return equal(a, b)
			}
			return (r.anyHeight || a.GetHeight() == b.GetHeight()) && r.alike(a, b)
		},
		stale:  func(response Response) bool { return response.GetHeight() < seen },
		prompt: &c.prompt, patience: wait, lacking: r.lacking,
	})
	if err == nil && !r.anyHeight {
		c.see(agreed[0].GetHeight())
	}
	return agreed, err
}

func (r reading[Request, Response]) one(ctx context.Context, c *Client, request Request) (none Response, _ error) {
	agreed, err := r.all(ctx, c, request)
	if err != nil {
		return none, err
	}
	return agreed[0], nil
}

func read[Request proto.Message, Response stated](
	ctx context.Context, c *Client, method func(service, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	return reading[Request, Response]{method: method}.one(ctx, c, request)
}

// Info returns the ledger's height and limits. The counts of deliveries are one node's word.
func (c *Client) Info(ctx context.Context, request *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	agreed, err := reading[*ledgerv1.InfoRequest, *ledgerv1.InfoResponse]{
		method: service.Info,
		alike: func(a, b *ledgerv1.InfoResponse) bool {
			return a.Ledger == b.Ledger && a.Engine == b.Engine && a.TimeUnixMs == b.TimeUnixMs &&
				a.MaxBatchOps == b.MaxBatchOps && a.MaxTransactionBytes == b.MaxTransactionBytes
		},
	}.all(ctx, c, request)
	if err != nil {
		return nil, err
	}
	// Keys are dated by this. One that is dated too early is still saved, and one too late is not.
	slices.SortFunc(agreed, func(a, b *ledgerv1.InfoResponse) int { return cmp.Compare(a.AgeMs, b.AgeMs) })
	info := agreed[0]
	// No liar may keep calls from a peer.
	for _, other := range agreed[1:] {
		info.Unheard = slices.DeleteFunc(info.Unheard, func(peer string) bool {
			return !slices.Contains(other.Unheard, peer)
		})
		info.KeysInDoubt = info.KeysInDoubt && other.KeysInDoubt
	}
	info.AgeMs = max(info.AgeMs, 0)
	if agreed[len(agreed)-1].AgeMs > info.AgeMs+clockSlack.Milliseconds() {
		info.AgeMs = max(info.AgeMs, c.clockMs(ctx)-info.TimeUnixMs)
	}
	return info, nil
}

// clockMs returns a time that the ledger has reached by a sound validator's clock.
func (c *Client) clockMs(ctx context.Context) int64 {
	clocks := make([]int64, len(c.nodes))
	for node, info := range poll(ctx, c, c.working(), service.Info, &ledgerv1.InfoRequest{}) {
		clocks[node] = max(0, info.GetTimeUnixMs()+info.GetAgeMs())
	}
	return c.believed(clocks)
}

// Lookup returns the source's records of calls.
func (c *Client) Lookup(ctx context.Context, request *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	lookup := reading[*ledgerv1.LookupRequest, *ledgerv1.LookupResponse]{method: service.Lookup}
	if request.GetWithoutArchive() {
		lookup.lacking = connect.CodeOutOfRange // Each node lets go of blocks in its own time.
	}
	return lookup.one(ctx, c, request)
}

// Find returns the blocks in which certain calls ended.
func (c *Client) Find(ctx context.Context, request *ledgerv1.FindRequest) (*ledgerv1.FindResponse, error) {
	answers, err := reading[*ledgerv1.FindRequest, *ledgerv1.FindResponse]{
		method: service.Find, anyHeight: true,
		alike: func(a, b *ledgerv1.FindResponse) bool {
			return a.Through == b.Through && slices.Equal(a.Heights, b.Heights)
		},
	}.all(ctx, c, request)
	if c.Witnesses() > 1 && connect.CodeOf(err) == connect.CodeUnavailable {
		return c.findAny(ctx, request)
	} else if err != nil {
		return nil, err
	}
	byHeight := func(a, b *ledgerv1.FindResponse) int { return cmp.Compare(a.Height, b.Height) }
	return slices.MinFunc(answers, byHeight), nil
}

// findAny is for nodes that are building their indexes, and so name other blocks too, each its own. It takes all
// that any of enough nodes names, and so none of them can hide one.
func (c *Client) findAny(ctx context.Context, request *ledgerv1.FindRequest) (*ledgerv1.FindResponse, error) {
	answers, err := reading[*ledgerv1.FindRequest, *ledgerv1.FindResponse]{
		method: service.Find, anyHeight: true, alike: func(_, _ *ledgerv1.FindResponse) bool { return true },
	}.all(ctx, c, request)
	if err != nil {
		return nil, err
	}
	found := answers[0]
	for _, other := range answers[1:] {
		found.Height, found.Through = min(found.Height, other.Height), min(found.Through, other.Through)
		found.Heights = append(found.Heights, other.Heights...)
	}
	// Nor can one keep a reader from advancing.
	if found.Through < request.From && request.From <= found.Height {
		found.Through, found.Heights = request.From, []uint64{request.From}
	}
	slices.Sort(found.Heights)
	found.Heights = slices.DeleteFunc(slices.Compact(found.Heights),
		func(height uint64) bool { return height < request.From || height > found.Through })
	return found, nil
}

// Pairs returns this ledger's end of each pair.
func (c *Client) Pairs(ctx context.Context, request *ledgerv1.PairsRequest) (*ledgerv1.PairsResponse, error) {
	return read(ctx, c, service.Pairs, request)
}

// Held lists the pairs whose head cannot move.
func (c *Client) Held(ctx context.Context, request *ledgerv1.HeldRequest) (*ledgerv1.HeldResponse, error) {
	return read(ctx, c, service.Held, request)
}

// Withdrawals lists a service's withdrawn keys.
func (c *Client) Withdrawals(
	ctx context.Context, request *ledgerv1.WithdrawalsRequest,
) (*ledgerv1.WithdrawalsResponse, error) {
	return read(ctx, c, service.Withdrawals, request)
}

// Unsettled lists the pairs on which a service has calls with no outcome yet.
func (c *Client) Unsettled(
	ctx context.Context, request *ledgerv1.UnsettledRequest,
) (*ledgerv1.UnsettledResponse, error) {
	return read(ctx, c, service.Unsettled, request)
}

// Pending lists the calls that a service has deferred and not ended.
func (c *Client) Pending(ctx context.Context, request *ledgerv1.PendingRequest) (*ledgerv1.PendingResponse, error) {
	return read(ctx, c, service.Pending, request)
}

// Routes returns the state of the routes with every peer. What it says of handlers, validators and relays is one
// node's word.
func (c *Client) Routes(ctx context.Context, request *ledgerv1.RoutesRequest) (*ledgerv1.RoutesResponse, error) {
	return reading[*ledgerv1.RoutesRequest, *ledgerv1.RoutesResponse]{
		method: service.Routes,
		alike: func(a, b *ledgerv1.RoutesResponse) bool {
			return a.TimeUnixMs == b.TimeUnixMs &&
				proto.Equal(&ledgerv1.RoutesResponse{Routes: a.Routes}, &ledgerv1.RoutesResponse{Routes: b.Routes})
		},
	}.one(ctx, c, request)
}

// Inbox reads the undecided calls of a worker's pairs.
func (c *Client) Inbox(ctx context.Context, request *ledgerv1.InboxRequest) (*ledgerv1.InboxResponse, error) {
	return read(ctx, c, service.Inbox, request)
}

// Documents reads what the state says of documents.
func (c *Client) Documents(
	ctx context.Context, request *ledgerv1.DocumentsRequest,
) (*ledgerv1.DocumentsResponse, error) {
	return read(ctx, c, service.Documents, request)
}

// Registry returns the ledger's registry. The build is one node's word.
func (c *Client) Registry(ctx context.Context, request *ledgerv1.RegistryRequest) (*ledgerv1.RegistryResponse, error) {
	response, err := reading[*ledgerv1.RegistryRequest, *ledgerv1.RegistryResponse]{
		method: service.Registry,
		alike:  func(a, b *ledgerv1.RegistryResponse) bool { return bytes.Equal(a.Registry, b.Registry) },
	}.one(ctx, c, request)
	if err != nil {
		return nil, err
	}
	if settings, invalid := registry.Decode(response.Registry); invalid == nil {
		c.expect(settings.Root)
	}
	return response, nil
}

// Evidence returns what a peer was last frozen for.
func (c *Client) Evidence(ctx context.Context, request *ledgerv1.EvidenceRequest) (*ledgerv1.EvidenceResponse, error) {
	if c.believesOne() {
		return call(ctx, c, service.Evidence, request)
	}
	// Its height is that of the freeze, and tells nothing of the answer's age.
	agreed, err := agree(ctx, c, question[*ledgerv1.EvidenceResponse]{
		ask: func(ctx context.Context, node int) (*ledgerv1.EvidenceResponse, error) {
			return c.nodes[node].service.Evidence(ctx, request)
		},
		alike:  func(a, b *ledgerv1.EvidenceResponse) bool { return proto.Equal(a, b) },
		prompt: &c.prompt, patience: c.config.Patience,
	})
	if err != nil {
		return nil, err
	}
	return agreed[0], nil
}
