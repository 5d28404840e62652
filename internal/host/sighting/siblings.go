package sighting

import (
	"bytes"
	"context"
	"sync"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/api/ferry/sighting/v1/sightingv1connect"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
)

// Borrow copies from the ledger's other nodes what they saw of each delivery that this one never admitted, until ctx
// ends. A node that has caught up, or lost its disk, is then as good a witness as they are.
func (b *Book) Borrow(ctx context.Context, verifiers *route.Verifiers) {
	var copying sync.WaitGroup
	defer copying.Wait()
	stop := func() {}
	defer b.config.Siblings.Watch(func(siblings []ledger.Node) {
		stop()
		listed, cancel := context.WithCancel(ctx)
		stop = cancel
		for _, sibling := range siblings {
			copying.Go(func() { b.copyLists(listed, sibling) })
		}
	})()
	// borrowed has each route's cursor when most siblings were last asked about it.
	borrowed := map[string]uint64{}
	for since := (route.Hash{}); ; {
		select {
		case <-ctx.Done():
			return
		case <-b.published:
		}
		siblings := b.config.Siblings.Get()
		if len(siblings) == 0 {
			continue
		}
		var unseen []route.Receiver
		peers, mark, _ := b.config.Moved(since) // A failure gives the zero mark.
		incoming, err := b.config.Incoming(peers...)
		for _, r := range incoming {
			if r.Cursor.Segment > max(borrowed[r.Source], b.lastSegment(r.Source)) {
				unseen = append(unseen, r)
			}
		}
		if len(unseen) > 0 && 2*b.borrowFromAll(ctx, verifiers, siblings, unseen) < len(siblings) {
			wake.Raise(b.published)
		} else if err == nil {
			since = mark
			for _, r := range unseen {
				borrowed[r.Source] = r.Cursor.Segment
			}
		}
		// With no mark, as under rules 4, each look reads every route.
		if len(unseen) > 0 || mark == (route.Hash{}) {
			wake.Sleep(ctx, writeGap)
		}
	}
}

func (b *Book) borrowFromAll(
	ctx context.Context, verifiers *route.Verifiers, siblings []ledger.Node, routes []route.Receiver,
) (answers int) {
	ctx, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, sibling := range siblings {
		asking.Go(func() {
			if b.borrowFrom(ctx, verifiers, sibling, routes) == nil {
				mu.Lock()
				defer mu.Unlock()
				answers++
			}
		})
	}
	asking.Wait()
	return answers
}

func (b *Book) borrowFrom(
	ctx context.Context, verifiers *route.Verifiers, sibling ledger.Node, routes []route.Receiver,
) error {
	link, err := dial(sibling, b.config.Key)
	if err != nil {
		return err
	}
	defer link.Close()
	client := sightingv1connect.NewSightingServiceClient(link.Client)
	for _, r := range routes {
		response, err := client.Attestations(ctx, &sightingv1.AttestationsRequest{Ledger: r.Source})
		if err != nil {
			return err
		}
		for _, untrusted := range Bounded(response.GetAttestations()) {
			b.adopt(verifiers, r, untrusted)
		}
	}
	return nil
}

// adopt keeps an attestation by a route's present root, if it is of a later block than the one in the book.
func (b *Book) adopt(verifiers *route.Verifiers, r route.Receiver, untrusted []byte) {
	offered, err := verifiers.Attested(r.Root, untrusted)
	if err != nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.entryOf(r.Source, r.Root)
	if held, err := verifiers.Attested(r.Root, e.Attestation); err != nil || offered.Height > held.Height {
		e.Attestation = bytes.Clone(untrusted)
		b.markChanged(r.Source)
	}
}

func (b *Book) lastSegment(peer string) (segment uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range b.byPeer[peer] {
		segment = max(segment, e.Segment)
	}
	return segment
}
