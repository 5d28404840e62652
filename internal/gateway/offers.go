package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/event"
)

const (
	// An offer stream reads so many inboxes at once, and so many calls from each.
	inboxReads = 8
	inboxCalls = 4096
	// heldPairs is how many waiting pairs a stream lists at a time.
	heldPairs = 1000
)

// caller is the far end of a worker's pair.
type caller struct {
	ledger, service string
	lane            uint8
}

// offered is how far a stream has offered one pair's calls, and the block that it read them at.
type offered struct{ last, round, height uint64 }

// offerStream offers one service's undecided calls. Events only say which inboxes to read.
type offerStream struct {
	*gateway
	stream   ferryv1connect.GatewayServiceOffersServerStream
	service  string
	encoding ferryv1.Encoding

	// pairs has those with offered calls that are undecided; due, those whose inbox is to be read.
	pairs map[caller]offered
	due   map[caller]bool
	// floor is the latest height read. Reads never go back behind it.
	floor uint64
	// unlisted says that pairs may be waiting which no event will announce.
	unlisted bool
	// runs and size are the next response.
	runs []*ferryv1.Run
	size int
}

// Offers implements the API.
func (g *gateway) Offers(ctx context.Context, req *ferryv1.OffersRequest, stream ferryv1connect.GatewayServiceOffersServerStream) error {
	service, failure := g.worker(grantOf(ctx), req.Service)
	if failure != nil {
		return fail(failure)
	}
	if err := stream.Send(&ferryv1.OffersResponse{}); err != nil {
		return err
	}
	s := &offerStream{
		gateway: g, stream: stream, service: service, encoding: req.Encoding,
		pairs: map[caller]offered{}, due: map[caller]bool{}, floor: req.MinHeight, unlisted: true,
	}
	from := g.feed.height() + 1
	if err := s.offer(ctx); err != nil {
		return err
	}
	return g.blocks(ctx, from, func(block *ledgerv1.Block) error {
		if err := s.note(block); err != nil {
			return fmt.Errorf("events of block %d: %w", block.Height, err)
		}
		return s.offer(ctx)
	}, ledgerv1.Section_SECTION_OFFERS, ledgerv1.Section_SECTION_VERDICTS)
}

func (s *offerStream) note(block *ledgerv1.Block) error {
	for verdict, err := range event.Verdicts(block.Verdicts) {
		if err != nil {
			return err
		}
		if verdict.Pair.To == s.service {
			from := caller{verdict.Peer, verdict.Pair.From, verdict.Pair.Lane}
			if verdict.Index >= s.pairs[from].last {
				delete(s.pairs, from)
			}
		}
	}
	for offer, err := range event.Offers(block.Offers) {
		if err != nil {
			return err
		}
		if offer.Pair.To == s.service {
			from := caller{strings.Clone(offer.Peer), strings.Clone(offer.Pair.From), offer.Pair.Lane}
			if known := s.pairs[from]; block.Height > known.height && (offer.Last > known.last || offer.Round != known.round) {
				s.due[from] = true
			}
		}
	}
	return nil
}

// list finds the pairs that were waiting before the stream began.
func (s *offerStream) list(ctx context.Context) error {
	res, failure := read(ctx, s.gateway, s.floor, s.ledger.Held, &ledgerv1.HeldRequest{Service: s.service, Limit: heldPairs})
	if failure != nil {
		return fail(failure)
	}
	for _, status := range res.Pairs {
		address := addressOf(status.Pair.GetFrom())
		from := caller{address.Ledger, address.Service, uint8(status.Pair.GetLane())}
		if _, known := s.pairs[from]; !status.Source && !known {
			s.due[from] = true
		}
	}
	// The rest come into view as the worker clears these.
	s.unlisted = len(res.Pairs) == heldPairs
	return nil
}

// offer sends all that the due pairs have not been offered, taking the pairs in turns.
func (s *offerStream) offer(ctx context.Context) error {
	if s.unlisted {
		if err := s.list(ctx); err != nil {
			return err
		}
	}
	turn := make([]caller, 0, len(s.due))
	for from := range s.due {
		turn = append(turn, from)
	}
	clear(s.due)
	for len(turn) > 0 {
		reads := make([]inboxRead, min(len(turn), inboxReads))
		var group errgroup.Group
		for i := range reads {
			r := &reads[i]
			r.from = turn[i]
			group.Go(func() (err error) {
				r.run, r.more, err = s.readRun(ctx, r.from)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		// Workers rely on the heights of a stream's runs never falling.
		slices.SortFunc(reads, func(a, b inboxRead) int { return cmp.Compare(a.run.Height, b.run.Height) })
		turn = turn[len(reads):]
		for _, r := range reads {
			s.floor = r.run.Height
			if r.more {
				turn = append(turn, r.from)
			}
			if count := len(r.run.Offers); count > 0 {
				s.pairs[r.from] = offered{r.run.Offers[count-1].Index, r.run.Round, r.run.Height}
			}
			if err := s.add(ctx, r.run); err != nil {
				return err
			}
		}
	}
	return s.flush(ctx)
}

type inboxRead struct {
	from caller
	run  *ferryv1.Run
	more bool
}

// add puts a run into the next response, and cuts it where that is full.
func (s *offerStream) add(ctx context.Context, run *ferryv1.Run) error {
	var part *ferryv1.Run
	for i, offer := range run.Offers {
		if part == nil {
			part = &ferryv1.Run{Pair: run.Pair, Round: run.Round, Restart: run.Restart && i == 0, Height: run.Height}
			s.runs = append(s.runs, part)
		}
		part.Offers, s.size = append(part.Offers, offer), s.size+len(offer.Payload)+eventOverheadBytes
		offer.Payload, offer.Text, offer.Json = render(offer.Payload, s.encoding)
		if s.size >= responseBytes {
			if err := s.flush(ctx); err != nil {
				return err
			}
			part = nil
		}
	}
	return nil
}

func (s *offerStream) flush(ctx context.Context) error {
	if err := grantOf(ctx).ended(); err != nil || len(s.runs) == 0 {
		return err
	}
	res := &ferryv1.OffersResponse{Runs: s.runs}
	s.runs, s.size = nil, 0
	return s.stream.Send(res)
}

// readRun reads the pair's next calls, from the first undecided one if earlier offers no longer stand.
func (s *offerStream) readRun(ctx context.Context, from caller) (run *ferryv1.Run, more bool, err error) {
	pair := &ferryv1.Pair{From: from.ledger + "/" + from.service, To: s.name + "/" + s.service, Lane: uint32(from.lane)}
	known, floor := s.pairs[from], s.floor
	for {
		res, failure := read(ctx, s.gateway, floor, s.ledger.Inbox, &ledgerv1.InboxRequest{Pair: pair, After: known.last, Limit: inboxCalls})
		if failure != nil {
			return nil, false, fail(failure)
		}
		if known.last > 0 && res.Pair.GetRound() != known.round {
			known, floor = offered{}, res.Height
			continue
		}
		run = &ferryv1.Run{Pair: pair, Round: res.Pair.GetRound(), Restart: known.last == 0, Height: res.Height}
		for _, call := range res.Calls {
			run.Offers = append(run.Offers, &ferryv1.Offer{Index: call.Index, DeadlineUnixMs: call.DeadlineUnixMs, Payload: call.Payload})
			more = call.Index < res.Pair.GetReceived()
		}
		return run, more, nil
	}
}
