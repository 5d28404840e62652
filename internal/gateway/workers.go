package gateway

import (
	"context"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/gateway/quota"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/registry"
)

// Offers implements the API.
func (g *gateway) Offers(
	ctx context.Context, req *ferryv1.OffersRequest, stream ferryv1connect.GatewayServiceOffersServerStream,
) error {
	return g.offers.Offers(ctx, req, stream)
}

// Vote implements the API.
func (g *gateway) Vote(ctx context.Context, req *ferryv1.VoteRequest) (*ferryv1.VoteResponse, error) {
	return g.offers.Vote(ctx, req, quota.UploadOf(ctx).Began)
}

// Applied implements the API.
func (g *gateway) Applied(ctx context.Context, req *ferryv1.AppliedRequest) (*ferryv1.AppliedResponse, error) {
	return g.offers.Applied(ctx, req)
}

// Disband implements the API.
func (g *gateway) Disband(ctx context.Context, req *ferryv1.DisbandRequest) (*ferryv1.DisbandResponse, error) {
	return g.offers.Disband(ctx, req)
}

// forWorkers implements offer.Gateway.
type forWorkers struct{ *gateway }

func (g forWorkers) Registered(ctx context.Context, name string) (*registry.Service, *ferryv1.Failure) {
	return g.registered(ctx, name)
}

func (forWorkers) Revoked(ctx context.Context) error { return grantOf(ctx).ended() }

func (g forWorkers) Service(name string) *registry.Service { return g.access.Load().services[name] }

func (g forWorkers) Blocks(ctx context.Context, from uint64, visit func(*ledgerv1.Block) error) error {
	return g.blocks(ctx, from, visit, func(from, to uint64) (uint64, error) {
		sections := []ledgerv1.Section{ledgerv1.Section_SECTION_OFFERS, ledgerv1.Section_SECTION_VERDICTS}
		return to + 1, inRoom(ctx, func() error {
			req := &ledgerv1.FollowRequest{From: from, To: to, Sections: sections}
			return g.history(ctx, g.fetchEach, req, func(block *ledgerv1.Block) error {
				from = block.Height + 1
				return visit(block)
			})
		})
	})
}

func (g forWorkers) Inbox(
	ctx context.Context, minHeight uint64, req *ledgerv1.InboxRequest,
) (*ledgerv1.InboxResponse, *ferryv1.Failure) {
	return readForWorker(ctx, g.gateway, minHeight, g.ledger.Inbox, req)
}

func (g forWorkers) Held(
	ctx context.Context, minHeight uint64, req *ledgerv1.HeldRequest,
) (*ledgerv1.HeldResponse, *ferryv1.Failure) {
	return readForWorker(ctx, g.gateway, minHeight, g.ledger.Held, req)
}

func (g forWorkers) Incoming(ctx context.Context, service string, handle func([]*ledgerv1.IncomingCall)) {
	g.ledger.Incoming(ctx, &ledgerv1.IncomingRequest{Service: service}, handle)
}

func (g forWorkers) Submit(ctx context.Context, entries []submit.Entry) (int, func() []submit.Reply) {
	return g.enter(ctx, entries)
}

func (g forWorkers) MaxOpBytes() int { return g.submitter.MaxOpBytes() }

func (g forWorkers) LatelyStrained() bool { return g.submitter.LatelyStrained() }

func (g forWorkers) Rules() uint32 { return g.access.Load().rules }
