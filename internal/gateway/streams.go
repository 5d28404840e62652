package gateway

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/gateway/feed"
	"tidewater.example/ferry/internal/wire/event"
)

const (
	// eventsBytes is where a response of events is cut, so that an app reads one while the next is made.
	eventsBytes = 128 << 10
	// While it reads history, a stream reports one in so many of the blocks that have nothing for it.
	oldReportEvery = 64
	// attachmentBytes bounds what one takes of a response.
	attachmentBytes = 100
)

// eventStream sends one section of each block from a cursor, as responses of bounded size.
type eventStream[Event, Item any] struct {
	// wanted has the services whose events are sent, or nil for all.
	wanted  *ledgerv1.FindRequest
	section *feed.Section[Event]
	// pick returns the item for an event, and the size of its content.
	pick func(e Event, position uint32) (*Item, int)
	send func(block *ledgerv1.Block, items []*Item, next *ferryv1.Cursor) error
	// forget lets go of the items so far, which share their blocks' memory.
	forget func()
}

func (s *eventStream[Event, Item]) run(ctx context.Context, g *gateway, from *ferryv1.Cursor) error {
	start, err := g.resume(ctx, from)
	if err != nil {
		return err
	}
	if err := s.send(nil, nil, start); err != nil {
		return err
	}
	defer g.replay.Join()()
	old, cursor := g.replay.NewReader(holdFor), proto.CloneOf(start)
	return inRoom(ctx, func() error { return s.sendFrom(ctx, g, old, cursor) })
}

// sendFrom moves the cursor on with each response.
func (s *eventStream[Event, Item]) sendFrom(
	ctx context.Context, g *gateway, old *feed.Reader, cursor *ferryv1.Cursor,
) error {
	start := proto.CloneOf(cursor)
	defer s.forget()
	visit := func(block *ledgerv1.Block) error {
		var items []*Item
		size := 0
		flush := func(next *ferryv1.Cursor) error {
			next.Mark = g.mark(block.Height, block.TimeUnixMs)
			if err := s.send(block, items, next); err != nil {
				return err
			}
			g.metrics.events.Add(float64(len(items)))
			cursor.Height, cursor.Position = next.Height, next.Position
			s.forget()
			items, size = nil, 0
			return nil
		}
		passed := uint32(0)
		if block.Height == start.Height && start.Position > 0 {
			passed = start.Position
			if index, err := s.section.Index(block); err == nil && index.Events < passed {
				return foreignCursor("block %d has only %d events", block.Height, index.Events)
			}
		}
		err := s.section.Each(block, s.wanted.Services, func(e Event, position uint32) error {
			if position < passed {
				return nil
			}
			item, bytes := s.pick(e, position)
			if items, size = append(items, item), size+bytes+content.ItemBytes; size < eventsBytes {
				return nil
			}
			return flush(&ferryv1.Cursor{Height: block.Height, Position: position + 1})
		})
		if err != nil {
			return fmt.Errorf("events of block %d: %w", block.Height, err)
		}
		if len(items) == 0 && block.Height < g.feed.Height() && block.Height%oldReportEvery != 0 {
			return nil
		}
		return flush(&ferryv1.Cursor{Height: block.Height + 1})
	}
	// The feed may let go of a block while the stream waits for its app.
	visitLive := func(block *ledgerv1.Block) error {
		release, err := holdFor(ctx, block, s.section.Keeps(block, s.wanted.Services))
		if err != nil {
			return err
		}
		defer release()
		return visit(block)
	}
	return g.blocks(ctx, start.Height, visitLive, func(from, to uint64) (uint64, error) {
		// A position is checked against its block, even one that has nothing for this stream.
		if from == start.Height && start.Position > 0 {
			to = from
		}
		return g.oldBlocks(ctx, old.Follow, s.wanted, from, to, visit)
	})
}

// slab hands out values, and the names in them, from a few large allocations.
type slab[T any] struct {
	free  []T
	made  int
	names strings.Builder
}

const slabItems = 64

func (s *slab[T]) next() *T {
	if len(s.free) == 0 {
		s.free = make([]T, min(max(s.made, 1), slabItems))
		s.made += len(s.free)
	}
	item := &s.free[0]
	s.free = s.free[1:]
	return item
}

func (s *slab[T]) forget() { s.free, s.made = nil, 0 }

// name returns `ledger/service`.
func (s *slab[T]) name(ledger, service string) string {
	if size := len(ledger) + 1 + len(service); s.names.Cap()-s.names.Len() < size {
		s.names.Reset()
		s.names.Grow(slabItems * size)
	}
	start := s.names.Len()
	s.names.WriteString(ledger)
	s.names.WriteByte('/')
	s.names.WriteString(service)
	return s.names.String()[start:]
}

// verdictOf relies on the two enums of reasons sharing their numbers.
func verdictOf(reason contract.Reason) (ferryv1.Verdict, ferryv1.Reason) {
	if reason == contract.Executed {
		return ferryv1.Verdict_VERDICT_EXECUTED, ferryv1.Reason_REASON_UNSPECIFIED
	}
	if reason == contract.Pending {
		return ferryv1.Verdict_VERDICT_PENDING, ferryv1.Reason_REASON_UNSPECIFIED
	}
	return ferryv1.Verdict_VERDICT_ROLLED_BACK, ferryv1.Reason(reason)
}

func fillOutcome(o *ferryv1.Outcome, e *event.Outcome, encoding ferryv1.Encoding) {
	o.Index, o.Key, o.SavedHeight, o.Waived = e.Index, e.Key, e.SavedHeight, e.Waived
	o.Verdict, o.Reason = verdictOf(e.Reason)
	o.Deal, o.Agreed, o.ResultAttachments = e.DealStatus(), e.Agreed, e.ResultAttachments.Status()
	o.Result, o.Text, o.Json = content.Render(e.Result, encoding)
}

// Outcomes implements the API.
func (g *gateway) Outcomes(
	ctx context.Context, req *ferryv1.OutcomesRequest, stream ferryv1connect.GatewayServiceOutcomesServerStream,
) error {
	var services []string
	for _, name := range req.Services {
		service, failure := g.registered(ctx, name)
		if failure != nil {
			return cause.Error(failure)
		}
		services = append(services, service.Name)
	}
	if t := grantOf(ctx); services == nil && !t.all {
		services = slices.AppendSeq([]string{}, maps.Keys(t.services))
	}
	slices.Sort(services)
	from := req.Cursor
	if req.Live {
		if from != nil {
			return cause.InvalidError("give a cursor or live, not both")
		}
		if failure := g.catchUp(ctx); failure != nil {
			return cause.Error(failure)
		}
		height, timeMs := g.feed.Tip()
		from = &ferryv1.Cursor{Height: height + 1, Mark: g.mark(height, timeMs)}
	}
	var items slab[struct {
		outcome ferryv1.Outcome
		pair    ferryv1.Pair
	}]
	s := eventStream[event.Outcome, ferryv1.Outcome]{
		wanted:  &ledgerv1.FindRequest{Services: slices.Compact(services)},
		section: feed.Outcomes,
		forget:  items.forget,
		pick: func(e event.Outcome, position uint32) (*ferryv1.Outcome, int) {
			item := items.next()
			item.pair.From, item.pair.To, item.pair.Lane = items.name(g.name, e.Pair.From),
				items.name(e.Peer, e.Pair.To), uint32(e.Pair.Lane)
			item.outcome.Pair, item.outcome.Position = &item.pair, position
			fillOutcome(&item.outcome, &e, req.Encoding)
			item.outcome.Parent = event.ParentOf(g.name, e.Parent)
			return &item.outcome, len(e.Key) + len(e.Parent) + len(e.Result) + proto.Size(item.outcome.Deal) +
				attachmentBytes*len(e.ResultAttachments)
		},
		send: func(b *ledgerv1.Block, outcomes []*ferryv1.Outcome, next *ferryv1.Cursor) error {
			return stream.Send(&ferryv1.OutcomesResponse{
				Height: b.GetHeight(), TimeUnixMs: b.GetTimeUnixMs(), Outcomes: outcomes, Cursor: next,
			})
		},
	}
	return s.run(ctx, g, from)
}

// Verdicts implements the API.
func (g *gateway) Verdicts(
	ctx context.Context, req *ferryv1.VerdictsRequest, stream ferryv1connect.GatewayServiceVerdictsServerStream,
) error {
	worker, failure := g.offers.Worker(ctx, req.Service)
	if failure != nil {
		return cause.Error(failure)
	}
	service := worker.Name
	var items slab[struct {
		decision ferryv1.Decision
		pair     ferryv1.Pair
	}]
	to := g.name + "/" + service
	s := eventStream[event.Verdict, ferryv1.Decision]{
		wanted:  &ledgerv1.FindRequest{Incoming: true, Services: []string{service}},
		section: feed.Verdicts,
		forget:  items.forget,
		pick: func(e event.Verdict, position uint32) (*ferryv1.Decision, int) {
			item := items.next()
			item.pair.From, item.pair.To, item.pair.Lane = items.name(e.Peer, e.Pair.From), to, uint32(e.Pair.Lane)
			d := &item.decision
			d.Pair, d.Index, d.Position, d.WasPending = &item.pair, e.Index, position, e.WasPending
			d.Verdict, d.Reason = verdictOf(e.Reason)
			// A block may hold the payload of a call that did not run, even of a caller that is not allowed.
			if d.DealId = hex.EncodeToString(e.Deal); e.Reason != contract.Executed && e.Reason != contract.Pending &&
				e.Deal == nil {
				e.Payload = nil
			}
			d.Payload, d.Text, d.Json = content.Render(e.Payload, req.Encoding)
			d.Result, d.ResultText, d.ResultJson = content.Render(e.Result, req.Encoding)
			d.DealTerms, d.Attachments, d.ResultAttachments = e.Terms, e.Attachments.Status(),
				e.ResultAttachments.Status()
			return d, len(e.Payload) + len(e.Result) + len(e.Terms) +
				attachmentBytes*(len(e.Attachments)+len(e.ResultAttachments))
		},
		send: func(b *ledgerv1.Block, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error {
			longs := event.LongsIn(b.GetNotices())
			for _, d := range decisions {
				if d.Height = b.Height; d.Verdict == ferryv1.Verdict_VERDICT_EXECUTED && !d.WasPending {
					d.Long = longs.At(uint64(d.Position))
				}
			}
			return stream.Send(&ferryv1.VerdictsResponse{
				Height: b.GetHeight(), TimeUnixMs: b.GetTimeUnixMs(), Decisions: decisions, Cursor: next,
			})
		},
	}
	return s.run(ctx, g, req.Cursor)
}
