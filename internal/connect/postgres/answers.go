package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
)

const (
	notSaved = "not_saved"
	// Answers that have come wait so long for those behind them, with which they would share a statement.
	recordAfter = 100 * time.Millisecond
	// A row that has waited so long for its answer is a problem.
	reportAfter = 15 * time.Second
)

// answer is what the ledger made of a row. With an error the row stays in the outbox.
type answer struct {
	index                   uint64
	verdict, reason, detail string
	result                  []byte
	documents               string
	err                     error
}

// land records a page's answers as they come. It fails unless every call is saved.
func (l *line) land(ctx context.Context, page []flight) error {
	for len(page) > 0 {
		stop := l.reportDelay(ctx)
		answers, broken := l.gather(ctx, page)
		stop()
		failed := l.record(ctx, l.sending, page, answers)
		for _, a := range answers {
			failed = cmp.Or(failed, a.err)
		}
		if failed == nil {
			l.sending.Clear()
		}
		if err := cmp.Or(failed, broken); err != nil {
			return err
		}
		page = page[len(answers):]
	}
	return nil
}

// reportDelay reports a problem unless stop is called in time. Nothing is reported once that has returned.
func (l *line) reportDelay(ctx context.Context) (stop func()) {
	reported := make(chan struct{})
	timer := time.AfterFunc(reportAfter, func() {
		defer close(reported)
		l.report(ctx, l.setback(l.name, "sending"), fmt.Errorf("the ledger has not taken a row in %v: it is out of "+
			"reach, or has no room for the row's peer", reportAfter))
	})
	return func() {
		if !timer.Stop() {
			<-reported
		}
	}
}

// gather returns the answers to a page's first rows, of which it waits for one at least. It also says why the chain of
// calls is broken, if it is.
func (l *line) gather(ctx context.Context, page []flight) (_ []answer, broken error) {
	page = page[:answered(ctx, page)]
	answers := make([]answer, len(page))
	var asking sync.WaitGroup
	ask := func(request func()) {
		l.requests <- struct{}{}
		asking.Go(func() { request(); <-l.requests })
	}
	for i, f := range page {
		a := &answers[i]
		var saved client.Saved
		switch {
		case f.Verb == "withdraw", f.Verb == "recall":
			continue
		case f.Verb != "call":
			// A cancel must not overtake its call.
			if a.err = broken; broken == nil {
				ask(func() { a.err = l.order(ctx, f.row, f.fence) })
			}
			continue
		case f.found != nil:
			saved = *f.found
		case f.err == nil:
			saved, f.err = f.pending.Wait(ctx)
		}
		switch refusal, refused := refusalOf(f.err); {
		case refused:
			*a, broken = refusal, cmp.Or(broken, errRefused)
		case f.err != nil:
			broken = cmp.Or(broken, f.err)
			a.err = broken
		default:
			if a.index = saved.Index; saved.Duplicate && saved.Height < f.Horizon {
				ask(func() { a.err = l.lookUp(ctx, f.row, a) })
			}
		}
	}
	asking.Wait()
	return answers, broken
}

// refusalOf returns the answer to a row, if an error says that its call is not saved and never will be.
func refusalOf(err error) (_ answer, refused bool) {
	refusal, is := errors.AsType[*client.Refusal](err)
	if !is || errors.Is(err, client.ErrUnknown) {
		return answer{}, false
	}
	return answer{verdict: notSaved, reason: connect.Word(refusal.Cause), detail: text(refusal.Message)}, true
}

// recordRejection gives a row its outcome at once if the client would not send it. Its key is then withdrawn out of
// turn, and a replay puts the outcome there. The row still ends its chain when it lands.
func (l *line) recordRejection(ctx context.Context, f flight) error {
	refusal, refused := refusalOf(f.err)
	if !refused {
		return nil
	}
	err := l.record(ctx, l.setback(l.name, "sending"), []flight{f}, []answer{refusal})
	if err != nil {
		l.recalls.Load().cutShort.Store(true)
	}
	return err
}

// answered waits for a page's first call, and counts the rows before any whose answer does not soon follow.
func answered(ctx context.Context, page []flight) int {
	if first := page[0].pending; first != nil {
		_, _ = first.Wait(ctx) // It gives the same answer again.
	}
	brief, cancel := context.WithTimeout(ctx, recordAfter)
	defer cancel()
	for i, f := range page[1:] {
		if f.pending == nil {
			continue
		}
		if _, err := f.pending.Wait(brief); err != nil && brief.Err() != nil {
			return i + 1
		}
	}
	return len(page)
}

// order passes on a cancel or a completion.
func (l *line) order(ctx context.Context, r row, fence string) (err error) {
	if r.Verb != "cancel" {
		return complete(ctx, l.ledger.Complete, l.pair, r, fence)
	}
	// A key whose row was not saved has no call, or else another's.
	var saved bool
	const query = "SELECT EXISTS (SELECT FROM ferry.calls WHERE source = $1 AND key = $2 AND reason IS NULL)"
	if err = l.work.QueryRow(ctx, query, l.Service, r.Key).Scan(&saved); saved {
		_, err = l.ledger.Cancel(ctx, l.Service, r.Key)
	}
	return err
}

// lookUp finds the outcome of a call that is older than its row, if the stream of outcomes has passed it. The app may
// have entered it again after the database was put back.
func (l *line) lookUp(ctx context.Context, r row, a *answer) error {
	for pause := connect.Pauses(); ; pause.Wait(ctx) {
		// The client answers from no block before one that it has heard of. And if the stream brings this outcome too,
		// it must come first: it would be taken for a stray once the app had deleted the row.
		info, err := l.ledger.Info(ctx)
		if err != nil {
			return err
		} else if min(info.Height+1, l.heard.Load()) >= r.Horizon {
			break
		}
	}
	status, err := l.ledger.Lookup(ctx, l.Service, r.Key)
	if status.GetStage() == ferryv1.Stage_STAGE_SETTLED && status.SettledHeight < r.Horizon {
		a.verdict, a.reason = connect.Word(status.Verdict), connect.Word(status.Reason)
		a.detail, a.result = detail(status.Verdict, status.Result), status.Result
		a.documents = attached(status.ResultAttachments)
	}
	return err
}

func (l *line) record(ctx context.Context, setback *connect.Setback, page []flight, answers []answer) error {
	var ordinals []int64
	var indexes []uint64
	var verdicts, reasons, details, documents []string
	var results [][]byte
	ended := false
	for i, a := range answers {
		if a.err == nil {
			ordinals, indexes = append(ordinals, page[i].Ordinal), append(indexes, a.index)
			if page[i].Verb == "call" || a.verdict != "" {
				l.recalls.Load().answered(page[i].Key)
			}
			verdicts, reasons = append(verdicts, a.verdict), append(reasons, a.reason)
			documents = append(documents, a.documents)
			details, results, ended = append(details, a.detail), append(results, a.result), ended || a.verdict != ""
		}
	}
	if len(ordinals) == 0 {
		return nil
	}
	err := setback.Try(ctx, func(crowd int) error {
		_, err := l.work.Exec(ctx, "CALL ferry.answer($1, $2, $3, $4, $5, $6, $7, $8, $9, $10)",
			l.id, l.name, lockWaitMS(crowd), ordinals, indexes, verdicts, reasons, details, results, documents)
		return err
	})
	if ended {
		l.wake(l.name)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, ordinal := range ordinals {
		delete(l.flying, ordinal)
	}
	return err
}
