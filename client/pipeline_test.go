package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/txn"
)

// A call that named a saved one would be out of order for ever, once the ledger had forgotten that one's key.
func TestAResendNamesNoCallThatIsKnownToBeSavedR7(t *testing.T) {
	refused := &ferryv1.Answer{
		Fate: ferryv1.Fate_FATE_REFUSED, Failure: &ferryv1.Failure{Cause: ferryv1.Cause_CAUSE_WITHDRAWN},
	}
	for answer, want := range map[*ferryv1.Answer][2]string{
		{Fate: ferryv1.Fate_FATE_SAVED}: {"", "second"}, refused: {"first", txn.StrictAfter("second", "first")},
	} {
		l := newPipeline(new(Client))
		sender := &Sender{calls: l, chains: map[pairName]*chain{}}
		for _, key := range []string{"first", "second", "third"} {
			if _, err := sender.Send(t.Context(), Call{To: "bank/echo", Key: key}); err != nil {
				t.Fatal(err)
			}
		}
		flights, _ := l.take()
		l.answer(flights[0], answer)
		l.rewind(nil)
		flights, _ = l.take()
		if second, third := flights[0].message(), flights[1].message(); [2]string{second.After, third.After} != want {
			t.Errorf("after %v, the client resends %v and %v", answer, second, third)
		}
	}
}

// A gateway that the client has left may hold an attempt for any time, and anyone may save the key that it names.
func TestAKeyAloneNamesOnlyACallThatIsInItsTurnR7(t *testing.T) {
	l := newPipeline(new(Client))
	l.client.clock.reading.Store(&clockReading{taken: time.Now()})
	sender := &Sender{calls: l, chains: map[pairName]*chain{}}
	for range 3 {
		if _, err := sender.Send(t.Context(), Call{To: "bank/echo"}); err != nil {
			t.Fatal(err)
		}
	}
	flights, _ := l.take()
	debit, note, release := flights[0].message(), flights[1].message(), flights[2].message()
	if note.After != debit.Key || release.After != txn.StrictAfter(note.Key, debit.Key) {
		t.Errorf("the client sends %v, %v and %v", debit, note, release)
	}
}

func TestACallWhoseUnlessIsUsedFailsOnceItsTurnHasComeR7(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newPipeline(new(Client))
		sender := &Sender{calls: l, chains: map[pairName]*chain{}}
		for _, key := range []string{"first", "second"} {
			call := Call{From: "port/gate", To: "bank/echo", Key: key, Unless: "fence"}
			if _, err := sender.Send(t.Context(), call); err != nil {
				t.Fatal(err)
			}
		}
		flights, _ := l.take()
		l.answer(flights[0], &ferryv1.Answer{Fate: ferryv1.Fate_FATE_SAVED})
		second := flights[1].call
		flights = flights[1:]
		// The first refusal may have been for want of the call before.
		for _, before := range []string{"first", ""} {
			if len(flights) != 1 || flights[0].message().After != txn.Unless("gate", "fence", before) {
				t.Fatalf("the client sends %v, want one call behind %q", flights, before)
			}
			l.answer(flights[0], refusedFor(ferryv1.Cause_CAUSE_OUT_OF_ORDER, ferryv1.Retry_RETRY_SAME_KEY))
			time.Sleep(time.Second)
			flights, _ = l.take()
		}
		if len(flights) > 0 || !hasCause(second.err, ferryv1.Cause_CAUSE_OUT_OF_ORDER) {
			t.Errorf("the client sends %v, and the call's error is %v", flights, second.err)
		}
	})
}

func TestCallsThatAreRefusedTogetherComeBackApartR8(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 100
		l := newPipeline(new(Client))
		for i := range calls {
			sender := &Sender{calls: l, chains: map[pairName]*chain{}}
			if _, err := sender.Send(t.Context(), Call{To: "bank/echo", Key: fmt.Sprint(i)}); err != nil {
				t.Fatal(err)
			}
		}
		refused, _ := l.take()
		for _, f := range refused {
			l.answer(f, &ferryv1.Answer{Fate: ferryv1.Fate_FATE_REFUSED, Failure: &ferryv1.Failure{
				Cause: ferryv1.Cause_CAUSE_BACKPRESSURE, Retry: ferryv1.Retry_RETRY_SAME_KEY, RetryAfterMs: 800,
			}})
		}
		after := func(wait time.Duration) int {
			time.Sleep(wait) // on synctest's clock
			synctest.Wait()
			flights, _ := l.take()
			return len(flights)
		}
		early, first, second := after(799*time.Millisecond), after(101*time.Millisecond), after(100*time.Millisecond)
		if early != 0 || first == 0 || second == 0 || first+second != calls {
			t.Errorf("%d came back early, %d by 900 ms, and %d by 1 s", early, first, second)
		}
	})
}
