package postgres

import (
	"context"
	"slices"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/connect"
)

// earlyPause is the wait of an outcome that has overtaken the answer to its call.
const earlyPause = 5 * time.Millisecond

// events has a column for each argument of ferry.take.
type events struct {
	heights, indexes                        []uint64
	positions                               []uint32
	pairs, keys, verdicts, reasons, details []string
	dealIDs                                 []string
	payloads, results                       [][]byte
	lates                                   []bool
}

func (e *events) add(pair, key string, d *ferryv1.Decision) {
	e.heights, e.positions = append(e.heights, d.Height), append(e.positions, d.Position)
	e.pairs, e.indexes, e.keys = append(e.pairs, pair), append(e.indexes, d.Index), append(e.keys, text(key))
	e.verdicts, e.reasons = append(e.verdicts, connect.Word(d.Verdict)), append(e.reasons, connect.Word(d.Reason))
	e.details, e.lates = append(e.details, detail(d.Verdict, d.Result)), append(e.lates, d.WasPending)
	e.dealIDs = append(e.dealIDs, d.DealId)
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
	return t.take(ctx, "verdicts", &e, next)
}

func (t *term) takeOutcomes(ctx context.Context, cursor *ferryv1.Cursor) error {
	return t.FollowOutcomes(ctx, t.client, cursor, func(res *ferryv1.OutcomesResponse) error {
		var e events
		for _, o := range res.Outcomes {
			e.add(connect.Outgoing(o.Pair), o.Key, &ferryv1.Decision{
				Height: res.Height, Position: o.Position, Index: o.Index, Verdict: o.Verdict, Reason: o.Reason,
				Result: o.Result,
			})
		}
		return t.take(ctx, "outcomes", &e, res.Cursor)
	})
}

func (t *term) take(ctx context.Context, stream string, e *events, next *ferryv1.Cursor) error {
	const query = `SELECT ferry.take($1, ROW($2, $3, $4, $5, $6)::ferry.cursors,
		$7, $8, $9, $10, $11, $12, $13, $14, $15, $16, $17, $18)`
	_, err := t.own.Exec(ctx, query, t.id, t.Service, stream, next.Height, next.Position, next.Mark, e.heights,
		e.positions, e.pairs, e.indexes, e.keys, e.verdicts, e.reasons, e.details, e.payloads, e.results, e.lates,
		e.dealIDs)
	if err == nil {
		slices.Sort(e.pairs)
		t.wake(slices.Compact(e.pairs)...)
	}
	return err
}

// wake has the inbox applied for those of the pairs that are this copy's.
func (t *term) wake(pairs ...string) {
	for _, pair := range pairs {
		if t.applies(pair) {
			t.inbox.Wake(pair)
		}
	}
}

func (t *term) applies(pair string) bool {
	share := t.share.Load()
	return share != nil && share.has(pair) && (t.Serve != "" || !strings.Contains(pair, " from "))
}

// apply empties a pair's inbox, however long that takes.
func (t *term) apply(ctx context.Context, pair string) {
	s := t.setback(pair, "applying")
	for state := ""; state != "done" && ctx.Err() == nil && t.applies(pair); {
		err := s.Try(ctx, func() error {
			return t.work.QueryRow(ctx, "CALL ferry.apply($1, $2, NULL)", t.id, pair).Scan(&state)
		})
		if err != nil {
			state = ""
			t.fail(ctx, s, err)
		} else if state == "early" {
			connect.Sleep(ctx, earlyPause)
		}
	}
}
