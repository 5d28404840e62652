package postgres

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/connect"
)

// A stream brings the service's verdicts or its outcomes to the inbox.
type stream struct {
	name string
	// past is what a database with no cursor must not have missed, and all is what the stream brings.
	past, all connect.Past
	// taken is where the next batch begins. The database's own cursor is there or further on, unless it has gone back.
	taken atomic.Pointer[ferryv1.Cursor]
}

// streams lists those that the term follows. A --from-block is checked against the first, which may have begun later.
func (t *term) streams() []*stream {
	if t.Serve == "" {
		return []*stream{&t.outcomes}
	}
	return []*stream{&t.verdicts, &t.outcomes}
}

// findCursors reads each stream's cursor, which the first copy ever to run has to make. A start that is refused stores
// none.
func (t *term) findCursors(ctx context.Context, conn *pgx.Conn) error {
	var names []string
	var heights []uint64
	for i, s := range t.streams() {
		stored, began, err := t.readCursor(ctx, conn, s)
		switch from := t.FromBlock; {
		// No event has come by a cursor that has no mark, so an earlier block can still take its place.
		case errors.Is(err, pgx.ErrNoRows), err == nil && stored.Mark == "" && from > 0 && from < stored.Height:
			stored, err = t.First(ctx, t.client, s.past)
			names, heights = append(names, s.name), append(heights, stored.GetHeight())
		case err == nil && i == 0 && from > 0 && (from < began || from > stored.Height):
			err = fmt.Errorf("--from-block %d cannot be followed, since the database has taken the %s from block %d "+
				"up to block %d: if another program has applied the later ones, delete the service's rows of "+
				"ferry.cursors, and otherwise leave the flag out", from, s.name, began, stored.Height)
		}
		if err != nil {
			return err
		}
	}
	const store = `INSERT INTO ferry.cursors AS c
		SELECT $1, name, height, 0, '', $4 FROM unnest($2::text[], $3::bigint[]) s (name, height)
		ON CONFLICT (service, stream) DO UPDATE SET height = excluded.height, began = excluded.began
		WHERE c.mark = '' AND c.height > excluded.height`
	_, err := conn.Exec(ctx, store, t.Service, names, heights, max(t.FromBlock, 1))
	for _, s := range t.streams() {
		var stored *ferryv1.Cursor
		if err == nil {
			stored, _, err = t.readCursor(ctx, conn, s)
		}
		s.taken.Store(stored)
	}
	return err
}

func (t *term) readCursor(ctx context.Context, conn *pgx.Conn, s *stream) (*ferryv1.Cursor, uint64, error) {
	const query = `SELECT height, position, mark, coalesce(began, 1) FROM ferry.cursors
		WHERE service = $1 AND stream = $2`
	var began uint64
	cursor := new(ferryv1.Cursor)
	err := conn.QueryRow(ctx, query, t.Service, s.name).Scan(&cursor.Height, &cursor.Position, &cursor.Mark, &began)
	return cursor, began, err
}

// events has a column for each argument of ferry.take.
type events struct {
	heights, indexes                        []uint64
	positions                               []uint32
	pairs, keys, verdicts, reasons, details []string
	dealIDs, documents                      []string
	payloads, results, dealTerms            [][]byte
	lates                                   []bool
	longs                                   []*bool
}

func (e *events) add(pair, key string, d *ferryv1.Decision) {
	e.heights, e.positions = append(e.heights, d.Height), append(e.positions, d.Position)
	e.pairs, e.indexes, e.keys = append(e.pairs, pair), append(e.indexes, d.Index), append(e.keys, text(key))
	e.verdicts, e.reasons = append(e.verdicts, connect.Word(d.Verdict)), append(e.reasons, connect.Word(d.Reason))
	e.details, e.lates = append(e.details, detail(d.Verdict, d.Result)), append(e.lates, d.WasPending)
	e.dealIDs, e.dealTerms = append(e.dealIDs, d.DealId), append(e.dealTerms, d.DealTerms)
	e.longs, e.documents = append(e.longs, d.Long), append(e.documents, attached(d.Attachments))
	e.payloads, e.results = append(e.payloads, d.Payload), append(e.results, d.Result)
}

// detail is the text that explains a rollback.
func detail(verdict ferryv1.Verdict, result []byte) string {
	if verdict != ferryv1.Verdict_VERDICT_ROLLED_BACK {
		return ""
	}
	return text(string(result))
}

func (t *term) takeVerdicts(ctx context.Context, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error {
	var e events
	for _, d := range decisions {
		e.add(connect.Incoming(d.Pair), "", d)
	}
	return t.take(ctx, &t.verdicts, &e, next)
}

// awaitTaken returns once the inbox has had all of a stream's events, up to the present block.
func (t *term) awaitTaken(ctx context.Context, s *stream) error {
	return t.AwaitTaken(ctx, t.client, s.all, s.taken.Load)
}

// handlersKey is that of a call which the service's contract has made. No row is missing for it.
var handlersKey = regexp.MustCompile(`^~\d`)

func (t *term) takeOutcomes(ctx context.Context) error {
	return t.FollowOutcomes(ctx, t.client, t.outcomes.taken.Load(), func(res *ferryv1.OutcomesResponse) error {
		var e events
		for _, o := range res.Outcomes {
			if handlersKey.MatchString(o.Key) {
				continue
			}
			e.add(connect.Outgoing(o.Pair), o.Key, &ferryv1.Decision{
				Height: res.Height, Position: o.Position, Index: o.Index, Verdict: o.Verdict, Reason: o.Reason,
				Result: o.Result, Attachments: o.ResultAttachments,
			})
		}
		return t.take(ctx, &t.outcomes, &e, res.Cursor)
	}, t.heard.Store)
}

func (t *term) take(ctx context.Context, s *stream, e *events, next *ferryv1.Cursor) error {
	const query = `SELECT ferry.take($1, $2, $3, ROW($4, $5, $6, $7, $8, NULL)::ferry.cursors,
		$9, $10, $11, $12, $13, $14, $15, $16, $17, $18, $19, $20, $21, $22, $23)`
	since := s.taken.Load()
	_, err := t.own.Exec(ctx, query, t.id, since.Height, since.Position, t.Service, s.name, next.Height, next.Position,
		next.Mark, e.heights, e.positions, e.pairs, e.indexes, e.keys, e.verdicts, e.reasons, e.details, e.payloads,
		e.results, e.lates, e.dealIDs, e.longs, e.dealTerms, e.documents)
	if err == nil {
		s.taken.Store(next)
		slices.Sort(e.pairs)
		t.wake(slices.Compact(e.pairs)...)
	}
	return err
}
