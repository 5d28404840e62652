package drive

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// watch reads the ledger's streams, books and counters until ctx ends, which is not a failure.
func (l *ledger) watch(ctx context.Context, group *sync.WaitGroup) {
	view := &l.record.Live
	group.Go(func() {
		_ = l.tail(ctx, outcomes, &view.Outcomes, true, func(events []history.Event) bool {
			l.meet(events)
			l.outcomes.Add(uint64(len(events)))
			l.height.Store(max(view.Outcomes.Next.Height, 1) - 1)
			return true
		})
	})
	group.Go(func() { _ = l.tail(ctx, verdicts, &view.Verdicts, true, func([]history.Event) bool { return true }) })
	group.Go(func() { _ = l.tail(ctx, sales, &view.Sales, true, func([]history.Event) bool { return true }) })
	view.Books = newBooks()
	for service, book := range view.Books {
		group.Go(func() {
			for pause(ctx, 300*time.Millisecond) {
				_ = l.readBook(ctx, service, book)
			}
		})
	}
	group.Go(func() {
		for pause(ctx, 500*time.Millisecond) {
			pairs := l.ownPairs()
			rand.Shuffle(len(pairs), func(i, j int) { pairs[i], pairs[j] = pairs[j], pairs[i] })
			_ = l.readCounters(ctx, pairs[:min(len(pairs), 50)], false)
		}
	})
}

// rereadAll reads the ledger again, as far as its live readers came.
func (l *ledger) rereadAll(ctx context.Context) {
	live := &l.record.Live
	l.reread(ctx, &l.record.Final, func() (through uint64) {
		for _, next := range []history.Place{live.Outcomes.Next, live.Verdicts.Next, live.Sales.Next} {
			if next.Position == 0 && next.Height > 0 {
				next.Height-- // Nothing of that block was read, and an idle ledger has yet to make it.
			}
			through = max(through, next.Height)
		}
		return through
	})
}

// reread reads the ledger's books from their start, and then its streams through a height and their last entry.
func (l *ledger) reread(ctx context.Context, view *history.View, height func() uint64) {
	view.Books = newBooks()
	for service, book := range view.Books {
		l.unfinished("reading the book of "+l.service(service),
			insist(ctx, func() error { return l.readBook(ctx, service, book) }))
	}
	// A call whose outcome was left unread would seem to hold its place in a window beside the book's later calls.
	through := height()
	for _, book := range view.Books {
		if len(book.Entries) > 0 {
			through = max(through, book.Entries[len(book.Entries)-1].Height)
		}
	}
	for stream, open := range map[*history.Stream]source{
		&view.Outcomes: outcomes, &view.Verdicts: verdicts, &view.Sales: sales,
	} {
		l.unfinished("replaying a stream of "+l.Name,
			l.tail(ctx, open, stream, false, func([]history.Event) bool { return stream.Next.Height <= through }))
	}
}

// recheck reads every pair's counters, and looks up a sample of the calls from the whole run.
func (l *ledger) recheck(ctx context.Context) {
	for pairs := range slices.Chunk(l.ownPairs(), 100) {
		l.unfinished("reading counters of "+l.Name,
			insist(ctx, func() error { return l.readCounters(ctx, pairs, true) }))
	}
	events := l.record.Final.Outcomes.Events
	for i := 0; i < len(events) && ctx.Err() == nil; i += 1 + len(events)/500 {
		l.hear(ctx, history.Lookup, call{pair: events[i].Pair, key: events[i].Key}, l.height.Load())
	}
}

func newBooks() map[string]*history.Book {
	books := map[string]*history.Book{}
	for _, service := range history.Escrows {
		books[service] = &history.Book{}
	}
	return books
}

// page reads a service's book from an entry on, no earlier than the last block heard.
func (l *ledger) page(ctx context.Context, service string, skip uint64) (page escrow.Page, err error) {
	g, heard, began := l.pick(), l.height.Load(), l.now()
	response, err := ask(ctx, g, g.Query,
		&ferryv1.QueryRequest{Service: service, Input: strconv.AppendUint(nil, skip, 10)})
	if err != nil {
		return page, err
	}
	note(l.driver, &l.history.Queries, l.exchange(g, began, response.Height))
	if response.Height < heard {
		return page, fmt.Errorf("%s is at block %d, behind %d", g.Name, response.Height, heard)
	}
	return page, json.Unmarshal(response.Output, &page)
}

func (l *ledger) readBook(ctx context.Context, service string, book *history.Book) error {
	for {
		page, err := l.page(ctx, service, uint64(len(book.Entries)))
		if err != nil {
			return err
		}
		for _, raw := range page.Entries {
			var entry escrow.Entry
			if err := json.Unmarshal(raw, &entry); err != nil {
				return err
			}
			book.Entries = append(book.Entries, entry)
		}
		if book.Account = page.Account; uint64(len(book.Entries)) >= page.Account.Entries {
			return nil
		}
	}
}

// calls returns how many calls the ledger's services have made.
func (l *ledger) calls(ctx context.Context) (total uint64, err error) {
	for _, service := range history.Escrows {
		page, err := l.page(ctx, service, math.MaxUint64)
		if err != nil {
			return 0, err
		}
		total += page.Account.Calls
	}
	return total, nil
}

func (d *driver) meet(events []history.Event) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, event := range events {
		if !d.known[event.Pair] {
			d.known[event.Pair] = true
			d.pairs = append(d.pairs, event.Pair)
		}
	}
}

// ownPairs returns the known pairs with an end at a service of this ledger.
func (l *ledger) ownPairs() []escrow.Pair {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.pairs), func(p escrow.Pair) bool {
		from, _ := history.Split(p.From)
		to, service := history.Split(p.To)
		return from != l.Name && (to != l.Name || service == history.Missing)
	})
}

func (l *ledger) readCounters(ctx context.Context, pairs []escrow.Pair, final bool) error {
	var request ferryv1.PairsRequest
	for _, pair := range pairs {
		request.Pairs = append(request.Pairs, wirePair(pair))
	}
	g, began := l.pick(), l.now()
	response, err := ask(ctx, g, g.Pairs, &request)
	if err != nil {
		return err
	}
	exchange := l.exchange(g, began, response.Height)
	if final && response.Height < l.height.Load() {
		return fmt.Errorf("%s is behind, at block %d", g.Name, response.Height)
	}
	for _, s := range response.Pairs {
		note(l.driver, &l.history.Counters, history.Counters{Exchange: exchange, Pair: pairOf(s.Pair), Source: s.Source,
			Outbound: s.Outbound, Callback: s.Callback, Inbound: s.Inbound, Rollback: s.Rollback, Final: final,
			HandedOver: s.HandedOver, Renewals: s.Renewals, HeldSince: s.HeldSinceUnixMs,
			Waiting: !s.Source && s.Received > s.Inbound && s.Hold != ferryv1.Hold_HOLD_UNACKED})
	}
	return nil
}

func (l *ledger) exchange(g *gateway, began time.Duration, height uint64) history.Exchange {
	return history.Exchange{Gateway: g.Name, Began: began, Ended: l.now(), Height: height}
}
