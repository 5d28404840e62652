package gateway

import (
	"context"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// forDocuments implements documents.Gateway.
type forDocuments struct {
	*gateway
	// own is the room that the gateway's own operations hold.
	own *submit.Usage
}

func (g forDocuments) Registered(ctx context.Context, name string) (*registry.Service, *ferryv1.Failure) {
	return g.registered(ctx, name)
}

func (g forDocuments) Read(
	ctx context.Context, req *ledgerv1.DocumentsRequest,
) (*ledgerv1.DocumentsResponse, *ferryv1.Failure) {
	return read(ctx, g.gateway, 0, g.ledger.Documents, req)
}

func (g forDocuments) Submit(ctx context.Context, op txn.Op) submit.Reply {
	entries := []submit.Entry{{Op: op}}
	if !op.IsGatewaysOwn() {
		return g.await(ctx, entries...)[0]
	}
	_, replies := g.add(ctx, submit.NewMailbox(g.own), entries)
	return replies()[0]
}

func (g forDocuments) Registry() *registry.Registry { return g.access.Load().registry }

func (g forDocuments) LedgerTime() time.Time { return time.UnixMilli(g.feed.LedgerTimeMs()) }

func (g forDocuments) Granted(ctx context.Context) error { return goodAfter(ctx, g.level) }

func (forDocuments) Interrupt(ctx context.Context) { interrupt(ctx) }

// attach gives an operation one list of attachments for each of a request's.
func attach(op *txn.Op, named ...[]*ferryv1.Attachment) *ferryv1.Failure {
	var lists document.Lists
	for i, attachments := range named {
		refs, err := document.ParseRefs(attachments, (*ferryv1.Attachment).GetId)
		if err != nil {
			return cause.Invalid("%v", err)
		}
		if refs != nil {
			if lists == nil {
				lists = make(document.Lists, len(named))
			}
			lists[i] = refs
		}
	}
	op.Attachments = lists
	return nil
}

// addSalts lets a file be checked against the documents that a proof names.
func (g *gateway) addSalts(ctx context.Context, exported *proof.Proof) (unsalted []string, err error) {
	service, refs := exported.Documents()
	if len(refs) > 0 {
		if _, failure := g.registered(ctx, service); failure != nil {
			return nil, cause.Error(failure)
		}
	}
	exported.Salts, unsalted, err = g.documents.Salts(ctx, service, refs)
	return unsalted, err
}
