package drive

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// quiet is how long a stream may say nothing before its reader tries another gateway.
const quiet = 2 * time.Second

// response is one message of either kind of stream.
type response struct {
	height uint64
	time   int64
	events []history.Event
	cursor *ferryv1.Cursor
}

// A source opens a stream and passes on its responses until take returns false.
type source func(ctx context.Context, g *gateway, from *ferryv1.Cursor, take func(response) bool) error

func outcomes(ctx context.Context, g *gateway, from *ferryv1.Cursor, take func(response) bool) error {
	return outcomesOf(ctx, g, &ferryv1.OutcomesRequest{Services: history.Escrows, Cursor: from}, take)
}

func outcomesOf(ctx context.Context, g *gateway, request *ferryv1.OutcomesRequest, take func(response) bool) error {
	stream, err := g.Outcomes(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		message, err := stream.Receive()
		if err != nil {
			return err
		}
		r := response{height: message.Height, time: message.TimeUnixMs, cursor: message.Cursor}
		for _, o := range message.Outcomes {
			r.events = append(r.events, outcomeEvent(message, o))
		}
		if !take(r) {
			return nil
		}
	}
}

func outcomeEvent(block *ferryv1.OutcomesResponse, o *ferryv1.Outcome) history.Event {
	return history.Event{Place: history.Place{Height: block.Height, Position: o.Position},
		End: endOf(o.Verdict, o.Reason, o.Result), Time: block.TimeUnixMs, Pair: pairOf(o.Pair), Index: o.Index,
		Key: o.Key, SavedHeight: o.SavedHeight, Waived: o.Waived}
}

func decisionEvent(d *ferryv1.Decision, time int64) history.Event {
	event := history.Event{Place: history.Place{Height: d.Height, Position: d.Position},
		End: endOf(d.Verdict, d.Reason, d.Result), Time: time, Pair: pairOf(d.Pair), Index: d.Index}
	if event.Executed() {
		event.Sum = escrow.Sum(d.Payload)
	}
	return event
}

func placeOf(cursor *ferryv1.Cursor) history.Place {
	return history.Place{Height: cursor.GetHeight(), Position: cursor.GetPosition()}
}

func verdicts(ctx context.Context, g *gateway, from *ferryv1.Cursor, take func(response) bool) error {
	return verdictsOf(ctx, g, &ferryv1.VerdictsRequest{Service: history.Desk, Cursor: from}, take)
}

func sales(ctx context.Context, g *gateway, from *ferryv1.Cursor, take func(response) bool) error {
	return verdictsOf(ctx, g, &ferryv1.VerdictsRequest{Service: history.Shop, Cursor: from}, take)
}

func verdictsOf(ctx context.Context, g *gateway, request *ferryv1.VerdictsRequest, take func(response) bool) error {
	stream, err := g.Verdicts(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		message, err := stream.Receive()
		if err != nil {
			return err
		}
		r := response{height: message.Height, time: message.TimeUnixMs, cursor: message.Cursor}
		for _, d := range message.Decisions {
			r.events = append(r.events, decisionEvent(d, r.time))
		}
		if !take(r) {
			return nil
		}
	}
}

var errLeft = errors.New("left the stream")

// tail reads a stream from the first block until more returns false. A restless reader also drops
// its connection now and then, in the middle of a block, and resumes at any gateway. It does so at
// most once in a block, or a block of many responses would leave it far behind.
func (l *ledger) tail(
	ctx context.Context, open source, into *history.Stream, restless bool, more func([]history.Event) bool,
) error {
	var cursor *ferryv1.Cursor
	var leftAt uint64
	return insist(ctx, func() error {
		g := l.pick()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		silence := time.AfterFunc(quiet, func() { g.shun(); cancel() })
		defer silence.Stop()
		into.Resumes++
		left := false
		err := open(ctx, g, cursor, func(r response) bool {
			silence.Reset(quiet)
			if left = restless && len(r.events) > 0 && r.height > leftAt && rand.IntN(6) == 0; left {
				leftAt = r.height
				r.events = r.events[:1+rand.IntN(len(r.events))]
				r.cursor = &ferryv1.Cursor{
					Height: r.height, Position: r.events[len(r.events)-1].Position + 1, Mark: r.cursor.GetMark(),
				}
			}
			if r.height > 0 {
				into.Blocks = append(into.Blocks,
					history.Block{Height: r.height, Time: r.time, Heard: l.now(), Gateway: g.Name})
			}
			into.Events, cursor = append(into.Events, r.events...), r.cursor
			into.Next = placeOf(cursor)
			return more(r.events) && !left
		})
		if left {
			return errLeft
		}
		if err != nil {
			g.shun()
		}
		return err
	})
}
