// Package offer serves workers. It offers them their services' undecided calls, and submits their votes.
// docs/apps/workers.md describes it from the outside.
//
// Each request for offers is a stream. Its rota has the pairs' turns, its desk the runs in the worker's hands, and its
// shift or crew says whose votes count.
package offer

import (
	"context"
	"log/slog"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/feed"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/registry"
)

// Gateway is what a Server needs of the rest of its gateway. Each context must come from a worker's request.
type Gateway interface {
	// Registered returns a service that the request's token covers.
	Registered(ctx context.Context, name string) (*registry.Service, *ferryv1.Failure)
	// Revoked returns an error once that token has changed.
	Revoked(ctx context.Context) error
	// Service may return nil, and is as of the latest block.
	Service(name string) *registry.Service

	// Blocks passes on the offers and verdicts of each block from a height on, until something fails.
	Blocks(ctx context.Context, from uint64, visit func(*ledgerv1.Block) error) error
	// Inbox and Held read the ledger at a height or later.
	Inbox(context.Context, uint64, *ledgerv1.InboxRequest) (*ledgerv1.InboxResponse, *ferryv1.Failure)
	Held(context.Context, uint64, *ledgerv1.HeldRequest) (*ledgerv1.HeldResponse, *ferryv1.Failure)
	// Incoming passes on a service's calls that are verified and in no block yet, until the context ends.
	Incoming(ctx context.Context, service string, handle func([]*ledgerv1.IncomingCall))

	// Submit counts the entries that the gateway itself refuses. replies waits for all.
	Submit(ctx context.Context, entries []submit.Entry) (refused int, replies func() []submit.Reply)
	MaxOpBytes() int
	// LatelyStrained says that a recent block took much of the ledger's time.
	LatelyStrained() bool
	// Rules are those of the latest block.
	Rules() uint32
}

// Server is the part of a gateway's API that is for workers.
type Server struct {
	gateway Gateway
	// name is the ledger's.
	name     string
	limits   submit.Limits
	feed     *feed.Feed
	log      *slog.Logger
	offering offering
	names    names
	records  records
}

// New returns the server for the workers of one ledger.
func New(gateway Gateway, ledger string, limits submit.Limits, blocks *feed.Feed, log *slog.Logger) *Server {
	srv := &Server{gateway: gateway, name: ledger, limits: limits, feed: blocks, log: log}
	srv.names.begin()
	return srv
}

func (srv *Server) await(ctx context.Context, entries ...submit.Entry) []submit.Reply {
	_, replies := srv.gateway.Submit(ctx, entries)
	return replies()
}
