package client

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// A call that named a saved one would be out of order for ever, once the ledger had forgotten that one's key.
func TestAResendNamesNoCallThatIsKnownToBeSavedR7(t *testing.T) {
	refused := &ferryv1.Answer{
		Fate: ferryv1.Fate_FATE_REFUSED, Failure: &ferryv1.Failure{Cause: ferryv1.Cause_CAUSE_WITHDRAWN},
	}
	for answer, want := range map[*ferryv1.Answer]string{{Fate: ferryv1.Fate_FATE_SAVED}: "", refused: "first"} {
		l := newPipeline(new(Client))
		sender := &Sender{calls: l, chains: map[pairName]*chain{}}
		for _, key := range []string{"first", "second", "third"} {
			p, err := sender.Send(t.Context(), Call{To: "bank/echo", Key: key})
			if err != nil {
				t.Fatal(err)
			}
			p.use = keyUnused // as a look-up finds
		}
		flights, _ := l.take()
		l.answer(flights[0], answer)
		l.rewind(nil)
		flights, _ = l.take()
		if second, third := flights[0].message(), flights[1].message(); second.After != want ||
			third.After != "second" {
			t.Errorf("after %v, the client resends %v and %v", answer, second, third)
		}
	}
}

// keyRecords is a gateway on which the keys that it holds have calls.
type keyRecords struct {
	service
	used sync.Map
}

func (g *keyRecords) Lookup(_ context.Context, req *ferryv1.LookupRequest) (*ferryv1.LookupResponse, error) {
	status := &ferryv1.CallStatus{Stage: ferryv1.Stage_STAGE_NOT_FOUND}
	if _, used := g.used.Load(req.Key); used {
		status.Stage, status.Index = ferryv1.Stage_STAGE_SAVED, 1
	}
	return &ferryv1.LookupResponse{Call: status}, nil
}

func TestAKeyThatAnotherProcessSavesDuringBackpressureLetsNoCallPassR8(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &keyRecords{}
		links := []*Link{{GatewayServiceClient: gateway}}
		l := newPipeline(&Client{ctx: t.Context(), patience: time.Minute, links: links})
		l.keys.answered = 1
		sender := &Sender{calls: l, chains: map[pairName]*chain{}}
		for _, key := range []string{"debit", "open", "release"} {
			if _, err := sender.Send(t.Context(), Call{To: "bank/echo", Key: key}); err != nil {
				t.Fatal(err)
			}
		}
		// pass sends what may go out, refuses the first for want of room, and counts the calls sent.
		pass := func() int {
			first, _ := l.take()
			synctest.Wait()
			rest, _ := l.take()
			l.mu.Lock()
			defer l.mu.Unlock()
			l.answer(first[0], &ferryv1.Answer{Fate: ferryv1.Fate_FATE_REFUSED, Failure: &ferryv1.Failure{
				Cause: ferryv1.Cause_CAUSE_BACKPRESSURE, Retry: ferryv1.Retry_RETRY_SAME_KEY,
			}})
			return len(first) + len(rest)
		}
		for i, want := range []int{3, 3, 2} {
			if sent := pass(); sent != want {
				t.Errorf("pass %d sent %d calls, want %d", i+1, sent, want)
			}
			if i == 1 {
				gateway.used.Store("open", true)
			}
			time.Sleep(time.Second) // on synctest's clock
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
