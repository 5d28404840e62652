package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/failover"
	"tidewater.example/ferry/internal/transport/wake"
)

// slowlyFinal is a gateway of a ledger with the longest finality that a network file allows.
type slowlyFinal struct{ service }

func (slowlyFinal) Withdraw(ctx context.Context, _ *ferryv1.WithdrawRequest) (*ferryv1.WithdrawResponse, error) {
	wake.Sleep(ctx, time.Hour)
	return &ferryv1.WithdrawResponse{}, ctx.Err()
}

func TestPatienceGrowsToAnyLedgersFinality(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := failover.Link{GatewayServiceClient: slowlyFinal{}}
		c := &Client{ctx: t.Context(), patience: defaultPatience, gateways: failover.NewSet(link)}
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Hour)
		defer cancel()
		if _, err := c.Withdraw(ctx, "", "k"); err != nil {
			t.Error(err)
		}
	})
}
