package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/content"
)

// batchSender sends the largest batch of empty calls, which is small until it is decoded.
type batchSender struct {
	*app
	gate *content.Gate
}

func (s batchSender) Receive(message any) error {
	err := s.gate.Enter(2*maxBatchCalls, maxBatchCalls)
	if err == nil {
		message.(*ferryv1.CallBatchRequest).Calls = make([]*ferryv1.Call, maxBatchCalls)
	}
	return err
}

func TestATokensLargeBatchesAreDecodedInTurnAndChargedUntilAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := new(gateway)
		g.memory.Limit = maxHeldBytes
		var decoded, open, served, refused atomic.Int32
		serve := g.withMemory(withReceiving(func(ctx context.Context, _ connect.Spec, s connect.ServerStream) error {
			if err := s.Receive(new(ferryv1.CallBatchRequest)); err != nil {
				return err
			}
			defer open.Add(-1)
			if now, all := decoded.Add(1), open.Add(1); now > 1 || all*maxBatchCalls*answerBytes > maxHeldBytes/2 {
				t.Errorf("%d batches are in hand, and %d await their answers", now, all)
			}
			time.Sleep(time.Millisecond)
			decoded.Add(-1)
			noteSubmitted(ctx)
			time.Sleep(readWait / 2)
			return nil
		}))
		send := func(token context.Context) error {
			ctx := content.WithGate(context.WithValue(token, wireKey{}, wire{}))
			spec := connect.Spec{Procedure: ferryv1connect.GatewayServiceCallBatchProcedure}
			return serve(ctx, spec, batchSender{gate: content.GateOf(ctx)})
		}
		greedy := asAnyService(t, g)
		var sending sync.WaitGroup
		for range 50 {
			sending.Go(func() {
				if err := send(greedy); err == nil {
					served.Add(1)
				} else if cause.Of(err).GetCause() == ferryv1.Cause_CAUSE_GATEWAY_FULL {
					refused.Add(1)
				}
			})
		}
		if sending.Wait(); served.Load() < 4 || served.Load()+refused.Load() != 50 || send(greedy) != nil {
			t.Errorf("of 50 batches %d were served and %d refused, or the next was not", served.Load(), refused.Load())
		}
	})
}
