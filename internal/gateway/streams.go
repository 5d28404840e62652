package gateway

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/wire/event"
)

const (
	// eventOverheadBytes is about what an event or answer takes in a response, apart from its content.
	eventOverheadBytes = 128
	// eventsBytes is where a response of events is cut, so that an app reads one while the next is made.
	eventsBytes = 128 << 10
)

// eventStream sends one section of each block from a cursor, as responses of bounded size.
type eventStream[Event, Item any] struct {
	// wanted covers every event that pick takes.
	wanted *ledgerv1.FindRequest
	events func(*ledgerv1.Block) iter.Seq2[Event, error]
	// pick returns the item for an event that the app wants, and the size of its content.
	pick func(e Event, position uint32) (*Item, int)
	send func(block *ledgerv1.Block, items []*Item, next *ferryv1.Cursor) error
}

func (s *eventStream[Event, Item]) run(ctx context.Context, g *gateway, from *ferryv1.Cursor) error {
	start, err := g.resume(ctx, from)
	if err != nil {
		return err
	}
	if err := s.send(nil, nil, start); err != nil {
		return err
	}
	defer g.replay.join()()
	var items []*Item
	visit := func(block *ledgerv1.Block) error {
		position, size := uint32(0), 0
		flush := func(next *ferryv1.Cursor) error {
			next.Mark = g.mark(block.Height, block.TimeUnixMs)
			g.metrics.events.Add(float64(len(items)))
			err := s.send(block, items, next)
			clear(items)
			items, size = items[:0], 0
			return err
		}
		for e, err := range s.events(block) {
			if err != nil {
				return fmt.Errorf("events of block %d: %w", block.Height, err)
			}
			position++
			if block.Height == start.Height && position <= start.Position {
				continue
			}
			if item, content := s.pick(e, position-1); item != nil {
				items, size = append(items, item), size+content+eventOverheadBytes
			}
			if size >= eventsBytes {
				if err := flush(&ferryv1.Cursor{Height: block.Height, Position: position}); err != nil {
					return err
				}
			}
		}
		if block.Height == start.Height && position < start.Position {
			return foreignCursor("block %d has only %d events", block.Height, position)
		}
		// While it reads history, a stream reports few of the blocks that have nothing for it.
		if len(items) == 0 && block.Height < g.feed.height() && block.Height%feedBlocks != 0 {
			return nil
		}
		return flush(&ferryv1.Cursor{Height: block.Height + 1})
	}
	old := g.replay.newReader()
	return g.blocks(ctx, start.Height, visit, func(from, to uint64) (uint64, error) {
		// A position is checked against its block, even one that has nothing for this stream.
		if from == start.Height && start.Position > 0 {
			to = from
		}
		return g.oldBlocks(ctx, old.follow, s.wanted, from, to, visit)
	})
}

// slab hands out values, and the names in them, from a few large allocations.
type slab[T any] struct {
	free  []T
	names strings.Builder
}

const slabItems = 64

func (s *slab[T]) next() *T {
	if len(s.free) == 0 {
		s.free = make([]T, slabItems)
	}
	item := &s.free[0]
	s.free = s.free[1:]
	return item
}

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
	return ferryv1.Verdict_VERDICT_ROLLED_BACK, ferryv1.Reason(reason)
}

func fillOutcome(o *ferryv1.Outcome, e *event.Outcome, encoding ferryv1.Encoding) {
	o.Index, o.Key, o.SavedHeight, o.Waived = e.Index, e.Key, e.SavedHeight, e.Waived
	o.Verdict, o.Reason = verdictOf(e.Reason)
	o.Result, o.Text, o.Json = render(e.Result, encoding)
}

// Outcomes implements the API.
func (g *gateway) Outcomes(
	ctx context.Context, req *ferryv1.OutcomesRequest, stream ferryv1connect.GatewayServiceOutcomesServerStream,
) error {
	t := grantOf(ctx)
	// services is empty if all are wanted.
	services := map[string]bool{}
	if len(req.Services) == 0 && !t.all {
		services = t.services
	}
	wanted := t.covers
	if len(req.Services) > 0 {
		for _, name := range req.Services {
			service, failure := g.registered(ctx, name)
			if failure != nil {
				return cause.Error(failure)
			}
			services[service.Name] = true
		}
		wanted = func(service string) bool { return services[service] }
	}
	from := req.Cursor
	if req.Live {
		if from != nil {
			return cause.InvalidError("give a cursor or live, not both")
		}
		if failure := g.catchUp(ctx); failure != nil {
			return cause.Error(failure)
		}
		height, timeMs := g.feed.tip()
		from = &ferryv1.Cursor{Height: height + 1, Mark: g.mark(height, timeMs)}
	}
	var items slab[struct {
		outcome ferryv1.Outcome
		pair    ferryv1.Pair
	}]
	s := eventStream[event.Outcome, ferryv1.Outcome]{
		wanted: &ledgerv1.FindRequest{Services: slices.Collect(maps.Keys(services))},
		events: func(b *ledgerv1.Block) iter.Seq2[event.Outcome, error] { return event.Outcomes(b.Outcomes) },
		pick: func(e event.Outcome, position uint32) (*ferryv1.Outcome, int) {
			if !wanted(e.Pair.From) {
				return nil, 0
			}
			item := items.next()
			item.pair.From, item.pair.To, item.pair.Lane = items.name(g.name, e.Pair.From),
				items.name(e.Peer, e.Pair.To), uint32(e.Pair.Lane)
			item.outcome.Pair, item.outcome.Position = &item.pair, position
			fillOutcome(&item.outcome, &e, req.Encoding)
			item.outcome.Parent = event.ParentOf(g.name, e.Parent)
			return &item.outcome, len(e.Key) + len(e.Parent) + len(e.Result)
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
	worker, failure := g.worker(ctx, req.Service)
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
		wanted: &ledgerv1.FindRequest{Incoming: true, Services: []string{service}},
		events: func(b *ledgerv1.Block) iter.Seq2[event.Verdict, error] { return event.Verdicts(b.Verdicts) },
		pick: func(e event.Verdict, position uint32) (*ferryv1.Decision, int) {
			if e.Pair.To != service {
				return nil, 0
			}
			item := items.next()
			item.pair.From, item.pair.To, item.pair.Lane = items.name(e.Peer, e.Pair.From), to, uint32(e.Pair.Lane)
			d := &item.decision
			d.Pair, d.Index, d.Position = &item.pair, e.Index, position
			d.Verdict, d.Reason = verdictOf(e.Reason)
			d.Payload, d.Text, d.Json = render(e.Payload, req.Encoding)
			d.Result, d.ResultText, d.ResultJson = render(e.Result, req.Encoding)
			return d, len(e.Payload) + len(e.Result)
		},
		send: func(b *ledgerv1.Block, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error {
			for _, d := range decisions {
				d.Height = b.Height
			}
			return stream.Send(&ferryv1.VerdictsResponse{
				Height: b.GetHeight(), TimeUnixMs: b.GetTimeUnixMs(), Decisions: decisions, Cursor: next,
			})
		},
	}
	return s.run(ctx, g, req.Cursor)
}
