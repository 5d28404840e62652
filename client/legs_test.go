package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/txn"
)

// books saves calls as a ledger does, which checks an after on a deal's first pair alone (R7).
type books struct {
	saved map[string]*ferryv1.Call
	// order has the keys on each pair.
	order map[string][]string
}

func destinations(call *ferryv1.Call) (to []string) {
	for _, leg := range call.Legs {
		to = append(to, leg.To)
	}
	if to == nil {
		return []string{call.To}
	}
	return to
}

func refusedFor(cause ferryv1.Cause, retry ferryv1.Retry) *ferryv1.Answer {
	return &ferryv1.Answer{Fate: ferryv1.Fate_FATE_REFUSED, Failure: &ferryv1.Failure{Cause: cause, Retry: retry}}
}

func (b *books) take(call *ferryv1.Call, barred string, full bool) *ferryv1.Answer {
	key, itsAfter, strict := txn.CutStrictAfter(call.After)
	if !strict {
		key = call.After
	}
	before := b.saved[key]
	met := before != nil && destinations(before)[0] == destinations(call)[0] &&
		(!strict || txn.DigestAfter(before.After) == itsAfter)
	switch {
	case b.saved[call.Key] != nil:
		return &ferryv1.Answer{Fate: ferryv1.Fate_FATE_SAVED, Duplicate: true}
	case call.Key == barred:
		return refusedFor(ferryv1.Cause_CAUSE_WITHDRAWN, ferryv1.Retry_RETRY_NEW_KEY)
	case call.After != "" && !met:
		return refusedFor(ferryv1.Cause_CAUSE_OUT_OF_ORDER, ferryv1.Retry_RETRY_SAME_KEY)
	case full:
		return refusedFor(ferryv1.Cause_CAUSE_BACKPRESSURE, ferryv1.Retry_RETRY_SAME_KEY)
	}
	b.saved[call.Key] = call
	for _, to := range destinations(call) {
		b.order[to] = append(b.order[to], call.Key)
	}
	return &ferryv1.Answer{Fate: ferryv1.Fate_FATE_SAVED}
}

func callTo(key string, ledgers ...int) Call {
	call := Call{Key: key}
	for _, ledger := range ledgers {
		call.Legs = append(call.Legs, Leg{To: fmt.Sprint("l", ledger, "/desk")})
	}
	if len(ledgers) == 1 {
		call.To, call.Legs = call.Legs[0].To, nil
	}
	return call
}

// Attempts reach the ledger in any order, some meet backpressure, streams break, and one key may be barred.
func TestASenderKeepsItsOrderOnEveryLegsPairR7(t *testing.T) {
	const calls = 20
	for seed := range uint64(300) {
		synctest.Test(t, func(t *testing.T) {
			random, l := rand.New(rand.NewPCG(seed, 0)), newPipeline(new(Client))
			sender, barred := &Sender{calls: l, chains: map[pairName]*chain{}}, fmt.Sprint(random.IntN(2*calls))
			want, stopped := map[string][]string{}, map[string]bool{}
			var planned [calls]Call
			for i := range planned {
				planned[i] = callTo(fmt.Sprint(i), random.Perm(3)[:1+random.IntN(2)]...)
				p, _ := newPending(planned[i], true)
				pairs := destinations(p.call)
				fails := p.Key() == barred || slices.ContainsFunc(pairs, func(to string) bool { return stopped[to] })
				for _, to := range pairs {
					if stopped[to] = fails; !fails {
						want[to] = append(want[to], p.Key())
					}
				}
			}
			go func() {
				for _, call := range planned {
					if _, err := sender.Send(t.Context(), call); err != nil {
						t.Error(err)
					}
				}
			}()
			synctest.Wait()
			ledger := books{map[string]*ferryv1.Call{}, map[string][]string{}}
			var out []flight
			for step := 0; len(l.chains) > 0 || len(out) > 0; step++ {
				taken, _ := l.take()
				if out = append(out, taken...); len(out) == 0 || step > 100_000 {
					t.Fatalf("seed %d: the sender is stuck at %v", seed, ledger.order)
				}
				next := random.IntN(len(out))
				l.mu.Lock()
				l.answer(out[next], ledger.take(out[next].message(), barred, random.IntN(8) == 0))
				l.mu.Unlock()
				if out = slices.Delete(out, next, next+1); random.IntN(50) == 0 {
					l.rewind(nil)
				}
				time.Sleep(time.Second) // on synctest's clock
				synctest.Wait()
			}
			if fmt.Sprint(ledger.order) != fmt.Sprint(want) {
				t.Fatalf("seed %d: the pairs have %v, want %v", seed, ledger.order, want)
			}
		})
	}
}

func TestDealsWithOneFirstPairGoOutTogetherR7(t *testing.T) {
	l := newPipeline(new(Client))
	sender := &Sender{calls: l, chains: map[pairName]*chain{}}
	// The gateway must get the last one too, to refuse it.
	for i, ledgers := range [][]int{{0, 1}, {0, 1, 2}, {0}, {0, 0, 2, 2}} {
		if _, err := sender.Send(t.Context(), callTo(fmt.Sprint(i), ledgers...)); err != nil {
			t.Fatal(err)
		}
	}
	if flights, _ := l.take(); len(flights) != 4 {
		t.Errorf("%d go out at once", len(flights))
	}
}

func TestStuckDealsTakeNoRoomFromTheCallsOfTheirFirstLegP5(t *testing.T) {
	l := newPipeline(new(Client))
	var shares []*share
	for _, ledgers := range [][]int{{0, 1}, {1, 0}, {0}} {
		p, err := l.add(t.Context(), callTo("key", ledgers...), nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		shares = append(shares, p.share)
	}
	if shares[0] != shares[1] || shares[0].ledger == shares[2].ledger {
		t.Errorf("two deals have %v and %v, and a call has %v", shares[0].pair, shares[1].pair, shares[2].pair)
	}
}

func TestASenderQueuesOnlyAFewDealsThatMustWaitR7(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newPipeline(new(Client))
		sender := &Sender{calls: l, chains: map[pairName]*chain{}}
		send := func(ledgers ...int) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := sender.Send(ctx, callTo(fmt.Sprint(rand.Int()), ledgers...))
			return err
		}
		for range maxHandovers {
			if err := errors.Join(send(1), send(0, 1), send(0, 2), send(0, 2)); err != nil {
				t.Fatal(err)
			}
		}
		if late, other := send(0, 1), send(0, 2); !errors.Is(late, context.DeadlineExceeded) || other != nil {
			t.Fatalf("one more deal gets %v, and a deal on other pairs %v", late, other)
		}
		for range 2 {
			flights, _ := l.take()
			l.answer(flights[0], &ferryv1.Answer{Fate: ferryv1.Fate_FATE_SAVED})
		}
		if err := send(0, 1); err != nil {
			t.Errorf("once the first deal is saved, one more gets %v", err)
		}
	})
}

func TestASenderKeepsACallsOwnAfterR7(t *testing.T) {
	for after, saved := range map[string]bool{"first": true, "second": true, "unsent": false} {
		l := newPipeline(new(Client))
		sender := &Sender{calls: l, chains: map[pairName]*chain{}}
		for _, call := range []Call{{Key: "first"}, {Key: "second"}, {Key: "guarded", After: after}} {
			if _, err := sender.Send(t.Context(), call); err != nil {
				t.Fatal(err)
			}
		}
		ledger := books{map[string]*ferryv1.Call{}, map[string][]string{}}
		for flights, _ := l.take(); len(flights) > 0; flights, _ = l.take() {
			for _, f := range flights {
				l.answer(f, ledger.take(f.message(), "", false))
			}
		}
		if (ledger.saved["guarded"] != nil) != saved || len(l.chains) > 0 {
			t.Errorf("with an after of %q, the ledger has %v, and %d chains wait", after, ledger.order, len(l.chains))
		}
	}
}
