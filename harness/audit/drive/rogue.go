package drive

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/harness/audit/history"
	"tidewater.example/ferry/harness/audit/wire"
)

// deceive is the rogue's work on one destination. It reads each route in turn, as any relay may, and
// offers what lies it can make of that. It never helps a route along, so it hides no stall.
func (l *ledger) deceive(ctx context.Context) {
	peers, kept := l.peers(), map[*ledger][]wire.Delivery{}
	for n := 0; pause(ctx, 400*time.Millisecond); n++ {
		source, target := peers[n%len(peers)], l.anyNode()
		route, err := l.route(ctx, target, source.Name)
		if err != nil {
			continue
		}
		// The first is kept for good, so that some replays come from before a rotation.
		if fresh, _ := source.fetch(ctx, l, route.Cursor); len(fresh) > 0 {
			kept[source] = slices.Concat(kept[source][:min(len(kept[source]), 1)], fresh[:1], fresh[len(fresh)-1:])
			source.sent.Store(&fresh[0])
		}
		survey, err := within(ctx, target.rogue.Survey, &ledgerv1.SurveyRequest{})
		at := slices.IndexFunc(survey.GetCursors(), func(c *ledgerv1.Cursor) bool { return c.Peer == source.Name })
		if err != nil || at < 0 || len(kept[source]) == 0 {
			continue
		}
		pending := wire.Cursor{Number: survey.Cursors[at].Pending}
		copy(pending.Link[:], survey.Cursors[at].PendingLink)
		key, err := target.encryptionKey(ctx)
		if err != nil {
			continue
		}
		lies := liesAbout(key, kept[source], route.Cursor, pending)
		for _, sender := range l.ledgers {
			if d := sender.sent.Load(); d != nil && d.Destination != l.Name {
				lies = append(lies, whole("misaddressed", *d))
			}
		}
		_ = l.tell(ctx, target, source.Name, lies...)
	}
}

// fetch reads the ledger's deliveries for a peer after a segment, and checks them by the documented formats.
func (l *ledger) fetch(ctx context.Context, peer *ledger, after uint64) (deliveries []wire.Delivery, err error) {
	response, err := within(ctx, l.anyNode().rogue.ReadRoute, &ledgerv1.ReadRouteRequest{Peer: peer.Name, After: after})
	if err != nil {
		return nil, err
	}
	l.tap(response)
	f := history.Fetch{From: l.Name, To: peer.Name, After: after, Head: response.Head.GetSegment()}
	for _, data := range response.Deliveries {
		d, err := wire.Decode(data)
		commitment := d.Commitment()
		switch {
		case err != nil:
			f.Flaw = err.Error()
		case d.Source != l.Name || d.Destination != peer.Name:
			f.Flaw = fmt.Sprintf("it is sealed from %s to %s", d.Source, d.Destination)
		case len(d.Encrypted) < wire.LeastEncrypted || (len(d.Encrypted)-wire.LeastEncrypted)%32 != 0:
			f.Flaw = "its encrypted part is not padded"
		case !bytes.Contains(d.Attestation, commitment[:]):
			f.Flaw = "its path does not lead to its header"
		default:
			f.Served = f.Served || d.After() <= after && after < d.Head.Number
			deliveries = append(deliveries, d)
		}
	}
	if !f.Served && f.Head > after {
		// The peer's stream is a little behind its ack, so it is given some blocks to catch up.
		if err := peer.blocks(ctx, 4); err != nil {
			return nil, err
		}
		route, err := peer.freshRoute(ctx, l.Name)
		if err != nil {
			return nil, err
		}
		f.Taken = route.Cursor
	}
	note(l.driver, &l.history.Fetches, f)
	return deliveries, nil
}

// encryptionKey is the one that the node announces to every relay.
func (n *node) encryptionKey(ctx context.Context) (wire.Key, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	stream, err := n.rogue.Carry(ctx)
	if err != nil {
		return wire.Key{}, err
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	if err := stream.Send(&ledgerv1.CarryRequest{Echo: 1}); err != nil {
		return wire.Key{}, err
	}
	response, err := stream.Receive()
	if err != nil {
		return wire.Key{}, err
	}
	return wire.AnnouncedKey(response.GetAnnouncement())
}

// tell offers lies to a node one after another, and writes down its answers.
func (l *ledger) tell(ctx context.Context, target *node, source string, lies ...lie) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	stream, err := target.rogue.Carry(ctx)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	for _, lie := range lies {
		if err := stream.Send(lie.request); err != nil {
			return err
		}
		var admission ledgerv1.Admission
		for admission == ledgerv1.Admission_ADMISSION_UNSPECIFIED {
			response, err := stream.Receive()
			if err != nil {
				return err
			}
			for _, cursor := range response.Cursors {
				admission = max(admission, cursor.Admission)
			}
		}
		note(l.driver, &l.history.Lies, history.Lie{From: source, To: l.Name, Kind: lie.kind, Admission: admission})
	}
	return nil
}

// probePruning wants the first and the last acked segment of each route to be served no more.
func (l *ledger) probePruning(ctx context.Context) error {
	for _, peer := range l.peers() {
		route, err := l.freshRoute(ctx, peer.Name)
		if err != nil {
			return err
		}
		if route.Acked == 0 {
			return fmt.Errorf("%s has acked nothing", peer.Name)
		}
		if err := insist(ctx, func() error {
			for _, after := range []uint64{0, route.Acked - 1} {
				response, err := within(ctx, l.anyNode().rogue.ReadRoute,
					&ledgerv1.ReadRouteRequest{Peer: peer.Name, After: after})
				if err != nil {
					return err
				}
				for _, data := range response.Deliveries {
					if d, _ := wire.Decode(data); d.After() < route.Acked {
						return fmt.Errorf("it still serves segment %d, and %s has acked %d", d.After()+1,
							peer.Name, route.Acked)
					}
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
