package offer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

// copyFor is a lone copy that lives between two times. Its gateway dies with it.
func (m model) copyFor(hands int, from, until time.Duration) func(context.Context) {
	return func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, until)
		defer cancel()
		wake.Sleep(ctx, from)
		(&modelWorker{hands: hands, modelCalls: m.modelCalls}).work(ctx, m.modelLedger, rand.New(rand.NewPCG(0, 0)), 0)
	}
}

const forGood = 24 * time.Hour

// expectOnlyBadCallsToStall also wants each of those to hold its pair for under so many limits.
func expectOnlyBadCallsToStall(t *testing.T, calls map[[2]uint64]*modelCall, limits time.Duration) {
	t.Helper()
	for place, call := range calls {
		bad := call.payload == hungCall || call.payload == hiddenCall
		if bad != (call.reason == contract.Stalled) || bad && call.took > limits*modelLimit {
			t.Errorf("call %v has ended as %+v", place, *call)
		}
	}
}

// The first call's stall voids the vote on the second, and the read that would offer that again is slow.
func TestACallDoesNotStallWhileItsGatewayReadsItW6(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, []string{hiddenCall, "10ms"})
		slow := sync.OnceFunc(func() { time.Sleep(2 * modelLimit) })
		m.beforeRead = func() {
			select {
			case <-m.calls[[2]uint64{0, 1}].decided:
				slow()
			default:
			}
		}
		expectOnlyBadCallsToStall(t, m.play(calm, nil, m.copyFor(1, 0, forGood)), 2)
	})
}

// A second copy takes the baton during the first one's slow call, and dies. The first leaves it time for that call.
func TestAStandbyThatWaitsItsTurnIsNotAbsentW6(t *testing.T) {
	for born := 22500 * time.Millisecond; born < 28*time.Second; born += time.Second {
		t.Run(fmt.Sprint("second copy at ", born), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, []string{"10ms", "28s"}, []string{"10ms", "10ms"})
				calls := m.play(calm, nil, m.copyFor(1, 0, forGood), m.copyFor(2, born, born+time.Second))
				expectOnlyBadCallsToStall(t, calls, 0)
			})
		})
	}
}

// The first copy dies while the second stands by.
func TestAStandbyHasAWholeLimitForACallAndNoMoreW6(t *testing.T) {
	for _, last := range []string{"28s", hungCall, hiddenCall} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, []string{"10ms", "20s", last})
			calls := m.play(calm, nil, m.copyFor(1, 0, 30*time.Second), m.copyFor(1, 10*time.Second, forGood))
			expectOnlyBadCallsToStall(t, calls, 3)
		})
	}
}

// A gateway refuses a vote with documents for as long as its store is down.
func TestACallWhoseVoteIsAlwaysRefusedFreesItsPairW6(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, []string{"10ms"})
		m.refuses = func(op *txn.Op) *ferryv1.Failure {
			if op.Kind != txn.Ballot {
				return nil
			}
			return cause.Unavailable("the store is down")
		}
		if call := m.play(calm, nil, m.copyFor(1, 0, forGood))[[2]uint64{0, 1}]; call.took > 5*modelLimit {
			t.Errorf("the call has ended as %+v", *call)
		}
	})
}
