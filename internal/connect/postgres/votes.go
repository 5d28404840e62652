package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/transport/wake"
)

// behindPause is the wait of a vote for verdicts that must be applied first.
const behindPause = 20 * time.Millisecond

// checksPause is how often a vote asks whether the database's other services have been checked.
const checksPause = 100 * time.Millisecond

// vote returns the votes on a run's first calls, once they are durable. It goes on trying until the run is void.
func (t *term) vote(ctx context.Context, run *ferryv1.Run, s *connect.Setback) ([]client.Vote, error) {
	resume := client.Untimed(ctx) // The check takes some blocks, which may be slow.
	for !t.checked.Load() && wake.Sleep(ctx, behindPause) {
		continue
	}
	for resume(); ctx.Err() == nil; {
		// In a replay the database would reserve nothing, and needs its connections.
		if t.replaying.Load() {
			wake.Sleep(ctx, behindPause)
			continue
		}
		var votes []client.Vote
		err := s.Try(ctx, func(crowd int) (err error) {
			if votes, err = t.reserve(ctx, s.Pair, lockWaitMS(crowd), run); len(votes) > 0 {
				err = t.flush(ctx)
			}
			return err
		})
		switch {
		case err != nil:
			t.fail(ctx, s, err)
		case len(votes) > 0:
			return votes, nil
		default:
			s.Held.Store(true)
			t.awaitChecks(ctx, s)
			wake.Sleep(ctx, behindPause)
		}
	}
	return nil, ctx.Err()
}

// awaitChecks waits while the database gives no vote because some service of it has not been checked for a restore.
// The call is not to blame for that. After a failure the next try will tell.
func (t *term) awaitChecks(ctx context.Context, s *connect.Setback) {
	for resume := func() {}; ; {
		var checked bool
		err := s.Try(ctx, func(int) error {
			return t.work.QueryRow(ctx, "SELECT ferry.is_checked($1)", t.id).Scan(&checked)
		})
		if resume(); checked || err != nil {
			return
		}
		resume = client.Untimed(ctx)
		wake.Sleep(ctx, checksPause)
	}
}

// attached is the JSON that rows have of documents, or empty for none.
func attached(attachments []*client.Attachment) string {
	if len(attachments) == 0 {
		return ""
	}
	text, _ := json.Marshal(connect.AttachmentsOf(attachments)) // It has only strings and numbers.
	return string(text)
}

// offered returns the arguments by which the database's functions take a run.
func (t *term) offered(pair string, lockMS int64, offers []*ferryv1.Offer) []any {
	n := len(offers)
	indexes, payloads, longs, deadlines := make([]uint64, n), make([][]byte, n), make([]bool, n), make([]time.Time, n)
	deals, documents := make([]string, n), make([]string, n)
	for i, o := range offers {
		documents[i] = attached(o.Attachments)
		if deal := connect.DealOf(o.Deal); deal != nil {
			text, _ := json.Marshal(deal) // It has only strings and bytes.
			deals[i] = string(text)
		}
		indexes[i], payloads[i], longs[i], deadlines[i] = o.Index, o.Payload, o.Long, connect.Deadline(o)
	}
	return []any{t.id, pair, lockMS, indexes, payloads, longs, deadlines, deals, documents}
}

func (t *term) reserve(ctx context.Context, pair string, lockMS int64, run *ferryv1.Run) ([]client.Vote, error) {
	offers := run.Offers
	args := t.offered(pair, lockMS, offers)
	var answers []string
	var results [][]byte
	var failure *string
	voteOn := func(maker uint64) error {
		const call = "CALL ferry.vote_on($1, $2, $3, $4, $5, $6, $7, $8, NULL, NULL, NULL, $10, $9, $11)"
		return t.work.QueryRow(ctx, call, append(args, run.Early, maker)...).Scan(&answers, &results, &failure)
	}
	err := voteOn(0)
	for reached := uint64(0); err == nil && failure != nil && len(answers) == 0; {
		var maker uint64
		if maker, err = t.findMaker(ctx, args); maker <= reached {
			break
		}
		reached, err = maker, voteOn(maker)
	}
	if err == nil && failure != nil && len(answers) == 0 {
		err = errors.New(*failure)
	}
	if err != nil {
		return nil, err
	}
	votes := make([]client.Vote, len(answers))
	for i, answer := range answers {
		word, ids, _ := strings.Cut(answer, " ")
		votes[i] = connect.VoteOn(offers[i], word, results[i], strings.Fields(ids)...)
	}
	return votes, nil
}

// findMaker returns the index of an offered call whose reserve makes a lost row again under the app's key, or 0. The
// row's content must be its call's too, since a key from a counter comes again for another call. Even so the offered
// call may be a new one, so it gets no vote while anything else is missing.
func (t *term) findMaker(ctx context.Context, offered []any) (uint64, error) {
	type remade struct {
		suspect
		Source string
	}
	result, _ := t.work.Query(ctx, "SELECT * FROM ferry.try_reserves($1, $2, $3, $4, $5, $6, $7, $8, $9)", offered...)
	rows, err := pgx.CollectRows(result, pgx.RowToStructByNameLax[remade])
	for _, r := range rows {
		if is, err := t.isCall(ctx, r.Source, r.suspect); err != nil {
			return 0, err
		} else if is {
			return r.Index, nil
		}
	}
	return 0, err
}
