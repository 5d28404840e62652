package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/transport/failover"
	"tidewater.example/ferry/internal/transport/wake"
)

// A fitful gateway saves each call after a delay, or leaves it unanswered while it has silences left.
type fitful struct {
	delay    time.Duration
	silences atomic.Int64
}

func (g *fitful) NewClientStream(ctx context.Context, _ connect.Spec) (connect.ClientStream, error) {
	s := &fitfulStream{gateway: g, ctx: ctx, responses: make(chan []*ferryv1.Answer, 1)}
	s.responses <- nil
	return s, nil
}

type fitfulStream struct {
	connect.ClientStream
	gateway   *fitful
	ctx       context.Context
	position  uint64
	responses chan []*ferryv1.Answer
}

func (s *fitfulStream) Send(any) error {
	if s.gateway.silences.Add(-1) < 0 && wake.Sleep(s.ctx, s.gateway.delay) {
		s.responses <- []*ferryv1.Answer{{Position: s.position, Fate: ferryv1.Fate_FATE_SAVED, Height: 1}}
	}
	s.position++
	return nil
}

func (s *fitfulStream) Receive(message any) error {
	select {
	case message.(*ferryv1.CallStreamResponse).Answers = <-s.responses:
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

func (*fitfulStream) SendHeaders() error { return nil }

func (*fitfulStream) Close() error { return nil }

// waitsFor returns the time that each call takes, when gateways are silent for so many of its attempts.
func waitsFor(t *testing.T, delay time.Duration, silences ...int64) (waits []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &fitful{delay: delay}
		link := failover.Link{GatewayServiceClient: ferryv1connect.NewGatewayServiceClient(connect.NewClient(gateway))}
		c := &Client{ctx: t.Context(), patience: defaultPatience, gateways: failover.NewSet(link)}
		c.calls = newPipeline(c)
		go c.calls.run()
		for _, count := range silences {
			gateway.silences.Store(count)
			began := time.Now()
			if _, err := c.Send(t.Context(), Call{To: "bank/echo", Key: "k"}); err != nil {
				t.Fatal(err)
			}
			waits = append(waits, time.Since(began).Truncate(time.Second))
		}
	})
	return waits
}

func TestQuickAnswersBringPatienceBack(t *testing.T) {
	want := []time.Duration{defaultPatience, defaultPatience, 7 * defaultPatience, defaultPatience}
	if waits := waitsFor(t, 100*time.Millisecond, 1, 1, 3, 1); !slices.Equal(waits, want) {
		t.Errorf("the calls took %v, want %v", waits, want)
	}
}

func TestASlowLedgerKeepsThePatienceThatItNeeds(t *testing.T) {
	if waits := waitsFor(t, time.Minute, 0, 0, 0); waits[1] != time.Minute || waits[2] != time.Minute {
		t.Errorf("with finality of a minute, the calls took %v", waits)
	}
}
