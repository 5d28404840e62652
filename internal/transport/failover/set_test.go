package failover

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/transport/wake"
)

const never = 1000 * time.Hour

// A gateway gives every response after its delay.
type gateway struct {
	Conn
	delay, heardNs, responses atomic.Int64
	// greets says that a proxy before it answers each new stream with some bytes of its own.
	greets bool
}

func (g *gateway) Heard() time.Time { return time.Unix(0, g.heardNs.Load()) }

func (*gateway) Break() {}

func (g *gateway) NewClientStream(ctx context.Context, _ connect.Spec) (connect.ClientStream, error) {
	if g.greets {
		g.heardNs.Store(time.Now().UnixNano())
	}
	return &stream{gateway: g, ctx: ctx}, nil
}

type stream struct {
	connect.ClientStream
	gateway *gateway
	ctx     context.Context
}

func (s *stream) Receive(any) error {
	if wake.Sleep(s.ctx, time.Duration(s.gateway.delay.Load())) {
		s.gateway.heardNs.Store(time.Now().UnixNano())
		s.gateway.responses.Add(1)
	}
	return s.ctx.Err()
}

func (*stream) Send(any) error     { return nil }
func (*stream) SendHeaders() error { return nil }
func (*stream) CloseSend() error   { return nil }
func (*stream) Close() error       { return nil }

func setOf(delays ...time.Duration) (*Set, []*gateway) {
	gateways, links := make([]*gateway, len(delays)), make([]Link, len(delays))
	for i, delay := range delays {
		gateways[i] = &gateway{}
		gateways[i].delay.Store(int64(delay))
		links[i].GatewayServiceClient = ferryv1connect.NewGatewayServiceClient(connect.NewClient(gateways[i]))
		links[i].Conn = gateways[i]
	}
	return NewSet(links...), gateways
}

// work keeps one visit busy for up to so long, and reports whether its gateway was left.
func work(ctx context.Context, s *Set, longest time.Duration) (left bool) {
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	ctx, visit := s.Visit(ctx)
	defer visit.End(nil)
	for wake.Sleep(ctx, 10*time.Millisecond) {
		visit.Busy()
	}
	return errors.Is(context.Cause(ctx), ErrHung)
}

func TestABusyAppLeavesAHungGatewayInAThirdOfASecondForOneThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, gateways := setOf(time.Millisecond, never, time.Millisecond)
		time.AfterFunc(time.Minute, func() { gateways[0].delay.Store(int64(never)) })
		began := time.Now()
		if !work(t.Context(), s, time.Minute+time.Second/3) || time.Since(began) < time.Minute {
			t.Errorf("the gateway hung after a minute, and the visit ended after %v", time.Since(began))
		}
		if work(t.Context(), s, time.Minute) {
			t.Error("the next visit went to a gateway that hangs")
		}
	})
}

func TestNothingMovesUnlessAnotherGatewayIsQuicker(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Second, never} {
		synctest.Test(t, func(t *testing.T) {
			if s, _ := setOf(delay, delay); work(t.Context(), s, time.Minute) {
				t.Errorf("both gateways take %v, and the app moved", delay)
			}
		})
	}
}

// The app's own load makes whichever gateway it uses slow.
func TestMovesCannotFeedAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, gateways := setOf(0, 0)
		moves := 0
		for end := time.Now().Add(time.Minute); ; moves++ {
			gateways[moves%2].delay.Store(int64(3 * time.Second))
			gateways[1-moves%2].delay.Store(int64(time.Millisecond))
			if !work(t.Context(), s, time.Until(end)) {
				break
			}
		}
		if most := mostDoublings + int(time.Minute/forgiveAfter); moves > most {
			t.Errorf("the app moved %d times in a minute, want at most %d", moves, most)
		}
	})
}

func TestAnAppThatIsRefusedForLoadStaysAtASlowGateway(t *testing.T) {
	for cause, want := range map[ferryv1.Cause]bool{
		ferryv1.Cause_CAUSE_GATEWAY_FULL: false, ferryv1.Cause_CAUSE_INVALID: true,
	} {
		synctest.Test(t, func(t *testing.T) {
			s, _ := setOf(time.Second, time.Millisecond)
			s.NoteRefusal(cause)
			if left := work(t.Context(), s, forgiveAfter); left != want {
				t.Errorf("after a refusal for %v, it left: %t", cause, left)
			}
		})
	}
}

func TestAnIdleAppSendsNoProbeUntilItHasWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, gateways := setOf(time.Millisecond, time.Millisecond)
		ctx, visit := s.Visit(t.Context())
		defer visit.End(nil)
		idle := func() (probes int64) {
			for range 30 {
				time.Sleep(pingAfter)
				gateways[0].heardNs.Store(time.Now().UnixNano())
			}
			return gateways[0].responses.Swap(0)
		}
		if idle(); idle() > 0 {
			t.Error("the app still probes after a minute with no work")
		}
		gateways[0].delay.Store(int64(never))
		if visit.Busy(); wake.Sleep(ctx, time.Second/2) {
			t.Error("the app has had work for half a second, and is still at the gateway that hangs")
		}
	})
}

func TestAnIdleAppLeavesAHungGatewayWhoseProxyAnswersForIt(t *testing.T) {
	for _, idle := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			s, gateways := setOf(time.Millisecond, time.Millisecond)
			s.links[0].Fronted, gateways[0].greets = true, true
			ctx, visit := s.Visit(t.Context())
			defer visit.End(nil)
			go func() {
				for wake.Sleep(ctx, 10*time.Millisecond) {
					if time.Since(gateways[0].Heard()) >= pingAfter {
						gateways[0].heardNs.Store(time.Now().UnixNano())
					}
				}
			}()
			if !wake.Sleep(ctx, idle) {
				t.Fatal("the app has left a sound gateway")
			}
			if gateways[0].delay.Store(int64(never)); wake.Sleep(ctx, 2500*time.Millisecond) {
				t.Errorf("after %v without work, the app stays at the gateway that hangs", idle)
			}
		})
	}
}

func TestNoNumberOfMovesKeepsAnAppAtAHungGatewayForOverFourSecondsA16(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := setOf(0, 0)
		s.doublings, s.movedAt = mostDoublings, time.Now()
		if wait := s.wait(time.Millisecond); wait > 4*time.Second {
			t.Errorf("it waits for %v", wait)
		}
	})
}
