package query

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Each asker asks again as soon as it has its answer, so it is ready before those that were woken.
func TestQueriesRunInTheOrderInWhichTheyCame(t *testing.T) {
	const askers, rounds, run = 12, 10, 200 * time.Millisecond
	for _, inputs := range []int{1, askers} {
		synctest.Test(t, func(t *testing.T) {
			q := &Runner{lanes: map[string]*queryLane{}}
			var asking sync.WaitGroup
			waits := make([]time.Duration, askers)
			for asker := range askers {
				id := queryID{byte(asker % inputs)}
				asking.Go(func() {
					for range rounds {
						began := time.Now()
						if err := q.enter(t.Context(), "desk", id); err != nil {
							t.Error(err)
						}
						waits[asker] = max(waits[asker], time.Since(began))
						time.Sleep(run)
						q.change("desk", func(overdue map[queryID]bool) { delete(overdue, id) })
					}
				})
				synctest.Wait()
			}
			asking.Wait()
			if longest := slices.Max(waits); longest > askers*run/time.Duration(min(inputs, queriesAtOnce)) {
				t.Errorf("with %d inputs, a query waited for %v", inputs, longest)
			}
		})
	}
}

func TestAQueryThatWaitsForItsInputOrHasGoneHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Runner{lanes: map[string]*queryLane{}}
		if err := q.enter(t.Context(), "desk", queryID{1}); err != nil {
			t.Fatal(err)
		}
		ctx, leave := context.WithCancel(t.Context())
		go func() { _ = q.enter(ctx, "desk", queryID{1}) }()
		synctest.Wait()
		if err := q.enter(t.Context(), "desk", queryID{2}); err != nil {
			t.Fatal(err)
		}
		leave()
		synctest.Wait()
		q.change("desk", func(overdue map[queryID]bool) { delete(overdue, queryID{1}) })
		if err := q.enter(t.Context(), "desk", queryID{3}); err != nil {
			t.Fatal(err)
		}
	})
}

// overloadQueries wants nearly every run's answer to be in time for a gateway that is so far away.
func overloadQueries(t *testing.T, roundTrip time.Duration) (wrong error) {
	const askers, lasts, gatewayWaits = 64, time.Minute, 3 * time.Second
	for _, run := range []time.Duration{110 * time.Millisecond, 700 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			q, began := &Runner{lanes: map[string]*queryLane{}}, time.Now()
			var asking sync.WaitGroup
			var answered atomic.Int64
			for asker := range byte(askers) {
				asking.Go(func() {
					for time.Since(began) < lasts {
						ctx, cancel := context.WithTimeout(t.Context(), gatewayWaits)
						if q.enter(ctx, "desk", queryID{asker}) == nil {
							deadline, _ := ctx.Deadline()
							if time.Sleep(run); time.Until(deadline) > roundTrip {
								answered.Add(1)
							}
							q.change("desk", func(overdue map[queryID]bool) { delete(overdue, queryID{asker}) })
						}
						cancel()
					}
				})
				time.Sleep(gatewayWaits / askers)
			}
			asking.Wait()
			if most := int64(queriesAtOnce * lasts / run); answered.Load() < most*9/10 {
				wrong = fmt.Errorf("with runs of %v, %d of the %d queries that fit were answered", run, answered.Load(),
					most)
			}
		})
	}
	return wrong
}

func TestALongQueueOfQueriesIsNotRunForCallersThatAreAboutToGo(t *testing.T) {
	if err := overloadQueries(t, 0); err != nil {
		t.Error(err)
	}
}

func TestALongQueueOfQueriesLeavesTimeToReachADistantGateway(t *testing.T) {
	if err := overloadQueries(t, 600*time.Millisecond); err != nil {
		t.Error(err)
	}
}

func TestALongQueueOfQueriesLeavesTimeForARoundTripOfTwoSeconds(t *testing.T) {
	if err := overloadQueries(t, 2*time.Second); err != nil {
		t.Error(err)
	}
}
