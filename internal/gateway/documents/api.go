package documents

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/txn"
)

// A read waits for arrivalWait if its document is on its way.
const arrivalWait, arrivalPoll = 5 * time.Second, 200 * time.Millisecond

// serviceOf resolves a request's service, on a gateway that has a store.
func (k *Keeper) serviceOf(ctx context.Context, name string) (string, error) {
	service, failure := k.gateway.Registered(ctx, name)
	switch {
	case failure != nil:
		return "", failed(failure)
	case k.store == nil:
		return "", invalid("%s", k.noStore())
	}
	return service.Name, nil
}

func (k *Keeper) noStore() string {
	return "ledger " + k.Ledger + " has no store for documents: its operator gives its gateways --documents"
}

func (k *Keeper) nameOf(ctx context.Context, service, id string) (name copyName, err error) {
	if name.service, err = k.serviceOf(ctx, service); err != nil {
		return name, err
	}
	if name.id, err = document.ParseID(id); err != nil {
		return name, invalid("%v", err)
	}
	return name, nil
}

// explain words an error for an app.
func (k *Keeper) explain(err error) error {
	if err == nil {
		return nil
	}
	if known, is := errors.AsType[failureError](err); is {
		return cause.Error(known.Failure)
	}
	switch {
	case errors.Is(err, errErased):
		return cause.Error(cause.Final(ferryv1.Cause_CAUSE_ERASED, "%v", err))
	case errors.Is(err, errDamaged):
		k.Logger.Error("a document cannot be read", "error", err)
		return cause.Error(cause.Final(ferryv1.Cause_CAUSE_HISTORY_LOST, "%v", err))
	case isFull(err):
		return cause.Error(cause.Final(ferryv1.Cause_CAUSE_BACKPRESSURE,
			"the store of documents of %s is full: erase some, or have its operator make room", k.Ledger))
	}
	return cause.Error(cause.Unavailable(cause.Invalid("the store of documents has failed: %.300v", err).Message))
}

// inTurn runs one of a service's uploads or downloads, if there is room.
func (k *Keeper) inTurn(service string, transfer func() error) error {
	share, _ := k.shares.LoadOrStore(service, new(atomic.Int64))
	defer k.transfers.GiveBack(share.(*atomic.Int64), 1)
	if !k.transfers.Take(share.(*atomic.Int64), 1) {
		return failed(cause.Retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, arrivalPoll, fmt.Sprintf(
			"the service has used its share of the %d uploads and downloads in progress", maxAppTransfers)))
	}
	return transfer()
}

// await is findSoon for an app's request.
func (k *Keeper) await(ctx context.Context, service, id string) (head, error) {
	name, err := k.nameOf(ctx, service, id)
	if err != nil {
		return head{}, err
	}
	h, err := k.findSoon(ctx, name, time.Now())
	if errors.Is(err, errOnItsWay) {
		err = failed(cause.Retryable(ferryv1.Cause_CAUSE_NOT_SETTLED, arrivalPoll,
			"the document is on its way; `ferry doctor` tells if it is stuck"))
	}
	return h, err
}

// findSoon is find, once the document has come or arrivalWait has passed since some time.
func (k *Keeper) findSoon(ctx context.Context, name copyName, began time.Time) (head, error) {
	for {
		h, err := k.find(ctx, name)
		if waited := time.Since(began); !errors.Is(err, errOnItsWay) || waited > arrivalWait ||
			!wake.Sleep(ctx, min(waited+firstRetry, arrivalPoll)) {
			return h, err
		}
	}
}

// find returns a document that the service may read. It asks the ledger first, which may have an erasure that the
// store has yet to carry out.
func (k *Keeper) find(ctx context.Context, name copyName) (h head, _ error) {
	record, err := k.record(ctx, name)
	if err != nil {
		return h, err
	} else if e := record.Erasure; e != nil {
		return h, fmt.Errorf("%w, since block %d, by %s", errErased, e.Height, e.By)
	}
	if h, err = k.shelf.readHead(ctx, name); !errors.Is(err, fs.ErrNotExist) {
		return h, err
	}
	switch erased, err := k.shelf.has(ctx, name.tombstone()); {
	case err != nil:
		return h, err
	case erased:
		return h, errErased
	case record.Wanted:
		return h, errOnItsWay
	case record.Held:
		return h, fmt.Errorf("document %s: %w", name.id, errDamaged)
	}
	return h, name.notFound()
}

func (n copyName) notFound() error {
	return failed(cause.Final(ferryv1.Cause_CAUSE_NOT_FOUND, "service %s has no document %s", n.service, n.id))
}

// Describe implements the API.
func (k *Keeper) Describe(ctx context.Context, req *ferryv1.DescribeRequest) (*ferryv1.DescribeResponse, error) {
	h, err := k.await(ctx, req.Service, req.Id)
	if err != nil {
		return nil, k.explain(err)
	}
	return &ferryv1.DescribeResponse{Document: h.describe()}, nil
}

// Download implements the API.
func (k *Keeper) Download(
	ctx context.Context, req *ferryv1.DownloadRequest, stream ferryv1connect.DocumentServiceDownloadServerStream,
) error {
	h, err := k.await(ctx, req.Service, req.Id)
	if err != nil {
		return k.explain(err)
	} else if req.Offset > h.Size {
		return cause.InvalidError("the document has only %d bytes", h.Size)
	}
	at, end := req.Offset, h.Size
	if req.Length > 0 {
		end = at + min(req.Length, end-at)
	}
	err = k.inTurn(h.service, func() error {
		if err := stream.Send(&ferryv1.DownloadResponse{Document: h.describe()}); err != nil || at == end {
			return err
		}
		first, last := int(at/document.PartBytes), int((end-1)/document.PartBytes)
		return k.shelf.readParts(ctx, &h, first, last+1, partsAtOnce, asItIs, func(part []byte) error {
			part = part[at%document.PartBytes:]
			part = part[:min(uint64(len(part)), end-at)]
			at += uint64(len(part))
			k.moved.WithLabelValues("downloaded").Add(float64(len(part)))
			return stream.Send(&ferryv1.DownloadResponse{Data: part})
		})
	})
	if errors.Is(err, errDamaged) {
		if erased, _ := k.shelf.has(ctx, h.tombstone()); erased {
			err = errErased
		}
	}
	return k.explain(err)
}

// Erase implements the API.
func (k *Keeper) Erase(ctx context.Context, req *ferryv1.EraseRequest) (*ferryv1.EraseResponse, error) {
	name, err := k.nameOf(ctx, req.Service, req.Id)
	if err != nil {
		return nil, k.explain(err)
	}
	erasure, err := k.logErasure(ctx, name)
	if err != nil {
		return nil, k.explain(err)
	}
	if unwiped, _ := k.wipeOrOwe(ctx, name, new(search)); unwiped != nil {
		return nil, cause.Error(unfinished(unwiped))
	}
	return &ferryv1.EraseResponse{Erasure: erasure}, nil
}

// unfinished is for an erasure that the ledger has logged, which no answer may pass off as refused.
func unfinished(err error) *ferryv1.Failure {
	failure := cause.Unanswered(cause.Invalid("the erasure is logged, and is not done yet: %.300v", err).Message)
	failure.RetryAfterMs = 1000
	return failure
}

func (k *Keeper) logErasure(ctx context.Context, name copyName) (*ferryv1.Erasure, error) {
	record, err := k.record(ctx, name)
	if err != nil || record.Erasure != nil {
		return record.GetErasure(), err
	}
	// A mistyped ID must not pass for an erasure.
	if !record.Held && !record.Wanted {
		if known, err := k.shelf.knows(ctx, name); err != nil {
			return nil, err
		} else if !known {
			return nil, name.notFound()
		}
	}
	if err := k.store.hold(ctx); err != nil && !isFull(err) {
		return nil, err
	}
	op := txn.Op{Kind: txn.Document, Action: txn.Erase, Service: name.service, Body: name.id[:]}
	if failure := k.gateway.Submit(ctx, op).Failure; failure != nil {
		return nil, failed(failure)
	}
	if record, err = k.record(ctx, name); err != nil {
		return nil, failed(unfinished(err))
	}
	return record.Erasure, nil
}

// ListErasures implements the API.
func (k *Keeper) ListErasures(
	ctx context.Context, req *ferryv1.ListErasuresRequest,
) (*ferryv1.ListErasuresResponse, error) {
	service, err := k.serviceOf(ctx, req.Service)
	if err != nil {
		return nil, k.explain(err)
	}
	log, err := k.read(ctx, &ledgerv1.DocumentsRequest{ErasuresFrom: max(req.From, 1)})
	if err != nil {
		return nil, k.explain(err)
	}
	page := new(ferryv1.ListErasuresResponse)
	for _, e := range log.Erasures {
		if page.Next = e.Number + 1; e.Service == service {
			page.Erasures = append(page.Erasures, e)
		}
	}
	if page.Next > log.LastErasure {
		page.Next = 0
	}
	return page, nil
}

// AwaitAll waits for some of a service's documents that are on their way, and no longer for all than for one.
func (k *Keeper) AwaitAll(ctx context.Context, service string, refs document.Refs) {
	began := time.Now()
	for _, ref := range refs {
		_, _ = k.findSoon(ctx, copyName{service, ref.ID}, began) // Whoever reads it next hears what is wrong.
	}
}

// Salts returns those of a service's documents that are not erased, by ID, and the IDs whose salts it cannot give now.
func (k *Keeper) Salts(
	ctx context.Context, service string, refs document.Refs,
) (salts map[string][]byte, unsalted []string, _ error) {
	if k.store == nil || len(refs) == 0 {
		return nil, nil, nil
	}
	salts = map[string][]byte{}
	for _, ref := range refs {
		h, err := k.find(ctx, copyName{service, ref.ID})
		switch known, _ := errors.AsType[failureError](err); {
		case err == nil:
			salts[ref.ID.String()] = h.describe().Salt
		case errors.Is(err, errOnItsWay) || errors.Is(err, errDamaged):
			unsalted = append(unsalted, ref.ID.String())
		case !errors.Is(err, errErased) && known.GetCause() != ferryv1.Cause_CAUSE_NOT_FOUND:
			return nil, nil, k.explain(err)
		}
	}
	return salts, unsalted, nil
}
