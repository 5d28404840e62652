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

// failing is a gateway at which every invocation and completion ends with one error.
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
		for _, err := range []error{invoked, completed} {
			if errors.Is(err, ErrUnknown) != test.unknown || !hasCause(err, ferryv1.Cause_CAUSE_CONTRACT) {
				t.Errorf("if the first gateway %s, the error is %v", name, err)
			}
		}
	}
}
