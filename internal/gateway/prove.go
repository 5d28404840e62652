package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// Prove implements the API.
func (g *gateway) Prove(ctx context.Context, req *ferryv1.ProveRequest) (*ferryv1.ProveResponse, error) {
	if req.Pair != nil || req.Index != 0 || req.Height != 0 {
		return g.proveVerdict(ctx, req)
	}
	found, err := g.Lookup(ctx, &ferryv1.LookupRequest{Service: req.Service, Key: req.Key})
	switch {
	case err != nil:
		return nil, err
	case unsettled(found.Call):
		return nil, cause.ErrorForKey(cause.Retryable(ferryv1.Cause_CAUSE_NOT_SETTLED, g.limits.Interval,
			proof.ErrNotSettled.Error()), req.Key)
	case found.Call.Stage == ferryv1.Stage_STAGE_FORGOTTEN:
		return nil, cause.ErrorForKey(cause.Forgotten(), req.Key)
	case found.Call.Stage != ferryv1.Stage_STAGE_SETTLED:
		return nil, cause.ErrorForKey(cause.Final(ferryv1.Cause_CAUSE_NOT_FOUND, "%v", proof.ErrNoCall), req.Key)
	}
	return g.export(ctx, func(ctx context.Context, source proof.Ledger) (*proof.Proof, error) {
		exported, err := proof.Export(ctx, source, txn.AddressOf(found.Call.Pair.GetFrom()).Service, req.Key)
		if err == nil && !req.WithParent {
			exported.Parent = nil
		}
		return exported, err
	})
}

func (g *gateway) proveVerdict(ctx context.Context, req *ferryv1.ProveRequest) (*ferryv1.ProveResponse, error) {
	if req.Pair == nil || req.Index == 0 || req.Height == 0 || req.Service != "" || req.Key != "" || req.WithParent {
		return nil, cause.InvalidError("name an outcome by its service and key, or else a verdict by only its " +
			"pair, index and height")
	}
	pair, service, source, failure := g.ends(grantOf(ctx), req.Pair)
	switch {
	case failure != nil:
		return nil, cause.Error(failure)
	case source:
		return nil, cause.InvalidError(
			"a verdict is on its destination; ask a gateway of ledger %s, or give the call's key",
			txn.AddressOf(pair.To).Ledger)
	case req.Height > g.feed.Height():
		return nil, cause.Error(cause.Unavailable(fmt.Sprintf("this gateway has not seen block %d", req.Height)))
	}
	caller := txn.AddressOf(pair.From)
	call := event.Place{
		Peer: caller.Ledger, Pair: route.Pair{From: caller.Service, To: service, Lane: uint8(pair.Lane)},
		Index: req.Index,
	}
	return g.export(ctx, func(ctx context.Context, source proof.Ledger) (*proof.Proof, error) {
		return proof.ExportVerdict(ctx, source, call, req.Height)
	})
}

// export waits a little for a proof's documents, but holds neither the proof nor a turn meanwhile. It never waits for
// long, or a peer could withhold the proof of its own result.
func (g *gateway) export(
	ctx context.Context, prove func(context.Context, proof.Ledger) (*proof.Proof, error),
) (*ferryv1.ProveResponse, error) {
	var service string
	var refs document.Refs
	res, err := g.exportNow(ctx, func(ctx context.Context, source proof.Ledger) (*proof.Proof, error) {
		exported, err := prove(ctx, source)
		if err == nil {
			service, refs = exported.Documents()
		}
		return exported, err
	})
	if err != nil || len(res.UnsaltedDocuments) == 0 {
		return res, err
	}
	g.documents.AwaitAll(ctx, service, refs)
	return g.exportNow(ctx, prove)
}

// exportNow reads a proof from a finalized block, in one of the token's turns at the history.
func (g *gateway) exportNow(
	ctx context.Context, prove func(context.Context, proof.Ledger) (*proof.Proof, error),
) (*ferryv1.ProveResponse, error) {
	done, err := g.beginHistoryRead(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	var exported *proof.Proof
	err = inRoom(ctx, func() (err error) {
		source := g.newFetch(proofCopies)
		defer source.release()
		exported, err = prove(ctx, source)
		return err
	})
	if errors.Is(err, errNoRoom) {
		return nil, err
	} else if errors.Is(err, proof.ErrNoVerdict) {
		return nil, cause.Error(cause.Final(ferryv1.Cause_CAUSE_NOT_FOUND, "%v", err))
	} else if err != nil {
		// The block exists, so this is the failure of a node which is down or behind.
		return nil, cause.Error(cmp.Or(archiveFailure(err), cause.Unavailable("cannot read the proof: "+err.Error())))
	}
	unsalted, err := g.addSalts(ctx, exported)
	if err != nil {
		return nil, err
	}
	encoded, err := json.MarshalIndent(exported, "", "  ")
	return &ferryv1.ProveResponse{Proof: string(encoded), UnsaltedDocuments: unsalted}, err
}
