package submit

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestOnlyATrueResendSharesItsCallsAnswerP6(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*txn.Op, *Mailbox)
		joins  bool
	}{
		"the same call":   {func(*txn.Op, *Mailbox) {}, true},
		"another key":     {func(op *txn.Op, _ *Mailbox) { op.Key += "x" }, false},
		"another payload": {func(op *txn.Op, _ *Mailbox) { op.Body = []byte("x") }, false},
		"a document":      {func(op *txn.Op, _ *Mailbox) { op.Attachments = document.Lists{{{Size: 1}}} }, false},
		"another lane":    {func(op *txn.Op, _ *Mailbox) { op.Lane++ }, false},
		"another callee":  {func(op *txn.Op, _ *Mailbox) { op.Peer.Service += "x" }, false},
		"another caller":  {func(op *txn.Op, _ *Mailbox) { op.Service += "x" }, false},
		"another token":   {func(_ *txn.Op, box *Mailbox) { box.token = new(Usage) }, false},
		"after another":   {func(op *txn.Op, _ *Mailbox) { op.After = "x" }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := &slotLedger{capacity: 10, start: time.Now(), waiting: 1, late: map[string][]int{}, ran: map[int]int{}}
			s, first := newSubmitter(l, LimitsFor(100, 1<<20, time.Second, 0)), NewMailbox(new(Usage))
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			go s.Run(ctx)
			call, second := sends("a", 1, 1), NewMailbox(first.token)
			s.Add(first, 0, call)
			c.change(&call[0].Op, second)
			s.Add(second, 0, call)
			time.Sleep(time.Second)
			l.block(1, s)

			want, ran := event.Saved, 2
			if c.joins {
				want, ran = event.Known, 1
			}
			got := []event.Code{first.Collect(ctx, 1)[0].Code, second.Collect(ctx, 1)[0].Code}
			time.Sleep(time.Minute)
			if !slices.Equal(got, []event.Code{event.Saved, want}) || l.ran[1] != ran || len(s.admission.resends) > 0 {
				t.Errorf("%s: the answers are %v, and the ledger ran %d", name, got, l.ran[1])
			}
		})
	}
}

func TestAWriteIsTakenOverOnlyFromALoginThatHasEndedN4(t *testing.T) {
	for name, c := range map[string]struct {
		first, second time.Duration
		key           string
		joins         bool
	}{
		"two short logins":           {time.Second, 4 * time.Second, "k", true},
		"another operation":          {time.Second, 4 * time.Second, "other", false},
		"a first that is still open": {3 * time.Second, 4 * time.Second, "k", false},
		"a first that had time":      {0, 4 * time.Second, "k", false},
		"a second that has time":     {time.Second, 0, "k", false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, token, began := newSubmitter(nil, LimitsFor(100, 1<<20, time.Second, 0)), new(Usage), time.Now()
			attempt := func(login time.Duration, key string) *Mailbox {
				box := NewMailbox(token)
				if login > 0 {
					box.CutAt = began.Add(login)
				}
				s.Add(box, 0, []Entry{{Op: txn.Op{Kind: txn.Cancel, Service: "a", Key: key}}})
				time.Sleep(2 * time.Second)
				return box
			}
			attempt(c.first, "k")
			second, held := attempt(c.second, c.key), len(s.queue.holding.ops)
			s.fail(s.queue.holding.tickets, s.admission.full, s.metrics.refusedByGateway)
			if (held == 1) != c.joins || second.Size() != 1 || len(s.admission.resends) > 0 {
				t.Errorf("with %s, %d were held, and the second had %d answers", name, held, second.Size())
			}
		})
	}
}

func TestACallThatFollowsAnotherTakesOverNoRefusalN4(t *testing.T) {
	s, token, call := newSubmitter(nil, LimitsFor(100, 1<<20, time.Second, 0)), new(Usage), sends("a", 1, 1)
	first, second := NewMailbox(token), NewMailbox(token)
	call[0].Op.After, first.CutAt, second.CutAt = "x", time.Now().Add(-time.Second), time.Now().Add(time.Hour)
	s.Add(first, 0, call)
	s.Add(second, 0, call)
	if len(s.queue.holding.ops) != 1 || !s.Holds("a", call[0].Op.Key) {
		t.Fatalf("%d attempts are held", len(s.queue.holding.ops))
	}
	s.fail(s.queue.holding.tickets, s.admission.full, s.metrics.refusedByGateway)
	if reply := second.Take()[0]; reply.Fate() != ferryv1.Fate_FATE_UNKNOWN || s.Holds("a", call[0].Op.Key) {
		t.Errorf("the second attempt heard %v", reply)
	}
}

func TestAFullGatewayTakesAFewResendsOfWhatItHoldsR8(t *testing.T) {
	s, box := newSubmitter(nil, Limits{Calls: 2, Bytes: 1 << 30}), NewMailbox(new(Usage))
	if refused := s.Add(box, 0, slices.Repeat(sends("a", 1, 1), 1+maxResends+5)); refused != 5 {
		t.Errorf("%d attempts were refused, want 5", refused)
	}
	box.Take()
	s.fail(s.queue.holding.tickets, s.admission.full, s.metrics.refusedByGateway)
	replies := box.Take()
	if len(replies) != 1+maxResends || slices.ContainsFunc(replies, func(r Reply) bool { return r.Failure == nil }) {
		t.Errorf("a call was refused, and its attempts heard %v", replies)
	}
}

func TestADealWithOtherTermsIsNoResendP6(t *testing.T) {
	if contentOf(&txn.Op{Deal: true, Terms: []byte("S1")}) == contentOf(&txn.Op{Deal: true, Terms: []byte("S2")}) {
		t.Error("it would get the answer of the deal that is held")
	}
}
