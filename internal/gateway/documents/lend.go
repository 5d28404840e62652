package documents

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/carriage"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/document"
)

// lendForEver stands at each of the ledger's nodes, since a relay may ask any.
func (k *Keeper) lendForEver(ctx context.Context) {
	relisted := wake.NewSignal()
	defer k.Nodes.Watch(func([]ledger.Node) { wake.Raise(relisted) })()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for stop := context.CancelFunc(func() {}); ; {
		select {
		case <-relisted:
		case <-ctx.Done():
			stop()
			return
		}
		stop()
		stop = k.standAtAll(ctx, &tasks)
	}
}

func (k *Keeper) standAtAll(ctx context.Context, tasks *sync.WaitGroup) (stop context.CancelFunc) {
	ctx, stop = context.WithCancel(ctx)
	for _, node := range k.Nodes.Get() {
		loans := semaphore.NewWeighted(nodeLoans)
		run := func(errand uint64, fetch *carriagev1.FetchRequest) {
			if !loans.TryAcquire(1) {
				return // The peer's gateway soon tries another way.
			}
			tasks.Go(func() {
				defer loans.Release(1)
				k.links.Supply(ctx, node, errand, func(ctx context.Context, send carriage.Take) error {
					return k.lend(ctx, fetch, send)
				})
			})
		}
		tasks.Go(func() {
			for retry := (wake.Backoff{First: firstRetry, Most: time.Second}); ctx.Err() == nil; retry.Wait(ctx) {
				began := time.Now()
				_ = k.links.Use(node, func(s carriage.Service) error {
					return carriage.Stand(ctx, s, run, k.links.EndSupply(node))
				})
				if time.Since(began) > time.Second {
					retry.Reset()
				}
			}
		})
	}
	return stop
}

// lend sends the pieces that a ticket names. Anyone may ask, since only the call's other ledger can read them (A3).
// Relays read its errors too, so those name neither a service nor a document.
func (k *Keeper) lend(ctx context.Context, fetch *carriagev1.FetchRequest, send carriage.Take) error {
	if len(fetch.Ticket) != len(document.Ticket{}) {
		return errors.New("a ticket has 32 bytes")
	}
	res, failure := k.gateway.Read(ctx, &ledgerv1.DocumentsRequest{Ticket: fetch.Ticket})
	if failure != nil {
		return fmt.Errorf("a gateway of %s cannot read its ledger", k.Ledger)
	} else if res.Loan == nil {
		return fmt.Errorf("%s does not lend the document, or has erased it", k.Ledger)
	}
	var unsent error
	name, secret := namesOf(res.Loan)
	err := k.sendPieces(ctx, name, secret.Cipher(name.id), fetch, func(piece []byte) error {
		unsent = send(piece)
		k.moved.WithLabelValues("lent").Add(float64(len(piece)))
		return unsent
	})
	if err == nil || unsent != nil || ctx.Err() != nil {
		return unsent
	}
	k.Logger.Warn("cannot lend a document", "service", name.service, "id", name.id, "peer", res.Loan.Peer, "error", err)
	return fmt.Errorf("%s cannot read the document from its store", k.Ledger)
}

func namesOf(t *ledgerv1.Transfer) (copyName, document.Secret) {
	return copyName{t.Service, document.ID(t.Id)}, document.Secret(t.Secret)
}

func (k *Keeper) sendPieces(
	ctx context.Context, name copyName, cipher document.Cipher, fetch *carriagev1.FetchRequest, send carriage.Take,
) error {
	h, err := k.shelf.readHead(ctx, name)
	if err != nil {
		return err
	}
	first := int(min(fetch.First, uint32(len(h.Parts))+1))
	end := min(first+int(min(fetch.Count, carriage.MostPieces)), len(h.Parts)+1)
	if first == document.ManifestPiece && end > first {
		if err := send(cipher.Seal(document.ManifestPiece, h.Append(nil))); err != nil {
			return err
		}
		first++
	}
	seal := func(position int, part []byte) []byte { return cipher.Seal(uint32(position+1), part) }
	atOnce := 1
	if k.loans.TryAcquire(1) {
		defer k.loans.Release(1)
		atOnce = partsAtOnce
	}
	return k.shelf.readParts(ctx, &h, first-1, end-1, atOnce, seal, send)
}
