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

func TestOnlyAClientsFirstRequestToASlowLedgerIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := failover.Link{GatewayServiceClient: slowlyFinal{}}
		c := &Client{ctx: t.Context(), patience: defaultPatience, gateways: failover.NewSet(link)}
		var took time.Duration
		for range 2 {
			began := time.Now()
			if _, err := c.Withdraw(t.Context(), "", "k"); err != nil {
				t.Fatal(err)
			}
			took = time.Since(began)
		}
		if took != time.Hour {
			t.Errorf("the ledger takes an hour, and the second request took %v", took)
		}
	})
}
