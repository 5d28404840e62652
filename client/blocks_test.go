package client

import (
	"context"
	"fmt"
	"sync"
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

// A blockwise gateway answers each call when the next block is made.
type blockwise struct {
	began    time.Time
	interval time.Duration
	streams  atomic.Int64
}

func (g *blockwise) NewClientStream(ctx context.Context, _ connect.Spec) (connect.ClientStream, error) {
	g.streams.Add(1)
	s := &blockwiseStream{fitfulStream: fitfulStream{ctx: ctx, responses: make(chan []*ferryv1.Answer, 1)}}
	s.responses <- nil
	go func() {
		for wake.Sleep(ctx, g.interval-time.Since(g.began)%g.interval) {
			height := uint64(time.Since(g.began) / g.interval)
			for sent := s.sent.Load(); s.position < sent; s.position++ {
				answer := &ferryv1.Answer{Position: s.position, Fate: ferryv1.Fate_FATE_SAVED, Height: height}
				select {
				case s.responses <- []*ferryv1.Answer{answer}:
				case <-ctx.Done():
				}
			}
		}
	}()
	return s, nil
}

type blockwiseStream struct {
	fitfulStream
	sent atomic.Uint64
}

func (s *blockwiseStream) Send(message any) error {
	s.sent.Add(uint64(len(message.(*ferryv1.CallStreamRequest).Calls)))
	return nil
}

// The call that only just makes its block is answered at once, however far apart the blocks are.
func TestLongBlocksKeepThePatienceThatTheyNeed(t *testing.T) {
	for interval, want := range map[time.Duration]int64{12 * time.Second: 2, 45 * time.Second: 4} {
		synctest.Test(t, func(t *testing.T) {
			gateway := &blockwise{began: time.Now(), interval: interval}
			api := ferryv1connect.NewGatewayServiceClient(connect.NewClient(gateway))
			link := failover.Link{GatewayServiceClient: api}
			c := &Client{ctx: t.Context(), patience: defaultPatience, gateways: failover.NewSet(link)}
			c.calls = newPipeline(c)
			go c.calls.run()
			var senders sync.WaitGroup
			time.Sleep(time.Second / 2)
			for i := range 600 {
				senders.Go(func() {
					if _, err := c.Send(t.Context(), Call{To: "bank/echo", Key: fmt.Sprint("k", i)}); err != nil {
						t.Error(err)
					}
				})
				time.Sleep(time.Second)
			}
			senders.Wait()
			if streams := gateway.streams.Load(); streams != want {
				t.Errorf("with blocks of %v, ten minutes of calls took %d streams, want %d", interval, streams, want)
			}
		})
	}
}
