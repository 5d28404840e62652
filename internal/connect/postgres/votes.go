package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
)

// behindPause is the wait of a vote for verdicts that must be applied first.
const behindPause = 20 * time.Millisecond

// vote returns the votes on a run's first calls, once they are durable. It goes on trying until the run is void.
func (t *term) vote(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
	s := t.setback(connect.Incoming(run.Pair), "voting")
	for ctx.Err() == nil {
		var votes []client.Vote
		err := s.Try(ctx, func() (err error) {
			if err = t.catchUp(ctx); err == nil {
				votes, err = t.reserve(ctx, s.Pair, run.Offers)
			}
			return err
		})
		switch {
		case err != nil:
			t.fail(ctx, s, err)
		case len(votes) > 0:
			return votes, nil
		default:
			connect.Sleep(ctx, behindPause)
		}
	}
	return nil, ctx.Err()
}

// catchUp keeps a database that was put back from promising again what its lost votes had reserved. The client has
// brought every verdict to the inbox before it asks for a vote. A pair that cannot apply its own is not waited for.
func (t *term) catchUp(ctx context.Context) error {
	const query = `SELECT EXISTS (SELECT FROM ferry.inbox e
		WHERE starts_with(e.pair, $1 || ' from ') AND verdict <> 'rolled_back'
		AND NOT EXISTS (SELECT FROM ferry.incoming WHERE id = e.pair || ' #' || e.index)
		AND NOT EXISTS (SELECT FROM ferry.problems WHERE pair = e.pair AND kind = 'applying'))`
	for !t.caughtUp.Load() {
		var behind bool
		if err := t.work.QueryRow(ctx, query, t.Service).Scan(&behind); err != nil {
			return err
		} else if behind {
			connect.Sleep(ctx, behindPause)
		} else {
			t.caughtUp.Store(true)
		}
	}
	return nil
}

func (t *term) reserve(ctx context.Context, pair string, offers []*ferryv1.Offer) ([]client.Vote, error) {
	n := len(offers)
	indexes, payloads, longs, deadlines := make([]uint64, n), make([][]byte, n), make([]bool, n), make([]time.Time, n)
	deals := make([]string, n)
	for i, o := range offers {
		if deal := connect.DealOf(o.Deal); deal != nil {
			text, _ := json.Marshal(deal) // It has only strings.
			deals[i] = string(text)
		}
		indexes[i], payloads[i], longs[i], deadlines[i] = o.Index, o.Payload, o.Long, time.UnixMilli(o.DeadlineUnixMs)
	}
	var answers []string
	var results [][]byte
	var failure *string
	err := t.work.QueryRow(ctx, "CALL ferry.vote_on($1, $2, $3, $4, $5, $6, $7, NULL, NULL, NULL)",
		t.id, pair, indexes, payloads, longs, deadlines, deals).Scan(&answers, &results, &failure)
	if err == nil && failure != nil && len(answers) == 0 {
		err = errors.New(*failure)
	}
	if err != nil {
		return nil, err
	}
	votes := make([]client.Vote, len(answers))
	for i, answer := range answers {
		votes[i] = connect.VoteOn(offers[i], answer, results[i])
	}
	return votes, nil
}
