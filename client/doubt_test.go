package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/transport/failover"
)

// failing is a gateway at which every invocation, completion and cancel ends with one error.
type failing struct {
	lagging
	err error
}

func (g failing) Invoke(context.Context, *ferryv1.InvokeRequest) (*ferryv1.InvokeResponse, error) {
	return nil, g.err
}

func (g failing) Complete(context.Context, *ferryv1.CompleteRequest) (*ferryv1.CompleteResponse, error) {
	return nil, g.err
}

func (g failing) Cancel(context.Context, *ferryv1.CancelRequest) (*ferryv1.CancelResponse, error) {
	return nil, g.err
}

func TestOnlyAGatewaysOwnTroubleMovesTheClientOn(t *testing.T) {
	for why, moves := range map[ferryv1.Cause]bool{
		ferryv1.Cause_CAUSE_NOT_SETTLED: false, ferryv1.Cause_CAUSE_BACKPRESSURE: false,
		ferryv1.Cause_CAUSE_UNAVAILABLE: true, ferryv1.Cause_CAUSE_GATEWAY_FULL: true,
	} {
		c := &Client{ctx: t.Context(), patience: time.Minute, gateways: laggingAt(1, 2)}
		var tried []service
		err := c.retry(t.Context(), func(_ context.Context, a *attempt) error {
			if tried = append(tried, a.GatewayServiceClient); len(tried) == 1 {
				return cause.Error(cause.Retryable(why, 0, "not now"))
			}
			return nil
		})
		if err != nil || (tried[0] != tried[1]) != moves {
			t.Errorf("after %v, the client has tried %v: %v", why, tried, err)
		}
	}
}

func TestAnErrorAfterAnUnansweredAttemptIsUnknownL5(t *testing.T) {
	failingWith := func(err error) failover.Link {
		return failover.Link{GatewayServiceClient: failing{err: err}, Conn: talkative{}}
	}
	down, err := failover.Dial(ports.Reserve(t), make([]byte, ed25519.PublicKeySize), "token")
	if err != nil {
		t.Fatal(err)
	}
	defer down.Close()
	refusing := failingWith(cause.Error(cause.Final(ferryv1.Cause_CAUSE_CONTRACT, "no funds")))
	for name, test := range map[string]struct {
		first   failover.Link
		unknown bool
	}{
		"dies":           {failingWith(io.ErrUnexpectedEOF), true},
		"loses track":    {failingWith(cause.Error(cause.Unanswered("the ledger is silent"))), true},
		"submits no ops": {failingWith(cause.Error(cause.Unavailable("the ledger is down"))), false},
		"is down":        {down, false},
		"refuses":        {refusing, false},
	} {
		fresh := func() *Client {
			return &Client{ctx: t.Context(), patience: time.Minute, gateways: failover.NewSet(
				failover.Link{GatewayServiceClient: test.first, Conn: talkative{}}, refusing)}
		}
		_, invoked := fresh().Invoke(t.Context(), "desk", "key", nil)
		_, completed := fresh().Complete(t.Context(), &ferryv1.CompleteRequest{})
		_, cancelled := fresh().Cancel(t.Context(), "desk", "key")
		for _, err := range []error{invoked, completed, cancelled} {
			if errors.Is(err, ErrUnknown) != test.unknown || !hasCause(err, ferryv1.Cause_CAUSE_CONTRACT) {
				t.Errorf("if the first gateway %s, the error is %v", name, err)
			}
		}
	}
}
