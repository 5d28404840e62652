package drive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/history"
	"tidewater.example/ferry/harness/audit/wire"
)

// list reads every service's ended calls at both ends.
func (l *ledger) list(ctx context.Context) error {
	for _, service := range history.Escrows {
		if err := l.listInto(ctx, &l.record.Sent, &ferryv1.ListCallsRequest{Service: service}); err != nil {
			return err
		}
	}
	l.checkExcerpts()
	for _, service := range slices.Concat(history.Escrows, history.Workers) {
		if err := l.listInto(ctx, &l.record.Received,
			&ferryv1.ListCallsRequest{Service: service, Incoming: true}); err != nil {
			return err
		}
	}
	return nil
}

// listInto takes each page, of any length, from any gateway.
func (l *ledger) listInto(ctx context.Context, into *[]history.Event, request *ferryv1.ListCallsRequest) error {
	for {
		var page *ferryv1.ListCallsResponse
		request.Limit = 1 + rand.Uint32N(10_000)
		if err := insist(ctx, func() (err error) {
			g := l.pick()
			if page, err = ask(ctx, g, g.ListCalls, request); err == nil && page.Height < l.height.Load() {
				return fmt.Errorf("%s is behind, at block %d", g.Name, page.Height)
			}
			return err
		}); err != nil {
			return err
		}
		*into = append(*into, eventsOf(page)...)
		if request.Cursor = page.Next; page.Next == nil {
			return nil
		}
	}
}

func eventsOf(page *ferryv1.ListCallsResponse) (events []history.Event) {
	for _, c := range page.Calls {
		events = append(events,
			history.Event{Place: history.Place{Height: c.Height}, End: endOf(c.Verdict, c.Reason, nil),
				Time: c.TimeUnixMs, Pair: pairOf(c.Pair), Index: c.Index, Key: c.Key, Waived: c.Waived})
	}
	return events
}

// compareNodes wants the same whole history from each node, whether it ran the blocks, copied them
// from its peers, or reads them from the archive. Gateways would hide a node that they do not use.
func (l *ledger) compareNodes(ctx context.Context) error {
	var first string
	for i, n := range l.nodes {
		var digest string
		var seals map[string][]history.Seal
		if err := insist(ctx, func() (err error) {
			digest, seals, err = n.digest(ctx, l.height.Load())
			return err
		}); err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
		if i == 0 {
			first, l.record.Seals = digest, seals
		}
		l.found("replicas", "the history of "+n.Name, first, digest)
	}
	return nil
}

// digest hashes each part of the blocks apart, since a large block comes in pieces. It returns their seals too.
func (n *node) digest(ctx context.Context, through uint64) (string, map[string][]history.Seal, error) {
	stream, err := n.admin().Follow(ctx, &ledgerv1.FollowRequest{From: 1, To: through, Sections: []ledgerv1.Section{
		ledgerv1.Section_SECTION_OUTCOMES, ledgerv1.Section_SECTION_VERDICTS, ledgerv1.Section_SECTION_PROOF}})
	if err != nil {
		return "", nil, err
	}
	defer stream.Close()
	parts := []hash.Hash{sha256.New(), sha256.New(), sha256.New(), sha256.New()}
	seals := map[string][]history.Seal{}
	for height := uint64(0); height < through; {
		response, err := stream.Receive()
		if err != nil {
			return "", nil, err
		}
		b := response.GetBlock()
		for _, statement := range b.GetStatements() {
			if s, ok := wire.ReadSeal(statement); ok {
				seals[s.Destination] = append(seals[s.Destination],
					history.Seal{Height: b.Height, Head: s.Head.Number, Ack: s.Ack.Number})
			}
		}
		var heading []byte
		if b != nil && !response.More {
			height, heading = b.Height, fmt.Appendln(nil, b.Height, b.TimeUnixMs)
		}
		for i, data := range [][]byte{heading, b.GetOutcomes(), b.GetVerdicts(), bytes.Join(b.GetStatements(), nil)} {
			parts[i].Write(data)
		}
	}
	var digest []byte
	for _, part := range parts {
		digest = fmt.Appendf(digest, "%x ", part.Sum(nil)[:8])
	}
	return string(digest), seals, nil
}
