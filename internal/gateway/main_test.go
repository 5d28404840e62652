package gateway_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestMain(m *testing.M) {
	contracts := map[string]contract.Contract{"forwarder": forwarder, "paced": paced, "big": sprawling, "desk": {
		Send: func(ctx contract.Context, call contract.Call) error {
			if string(call.Payload) == "decline" {
				return errors.New("declined \xff")
			}
			if string(call.Payload) == "slow" {
				time.Sleep(1500 * time.Millisecond)
			}
			ctx.Set("last", call.Payload)
			return nil
		},
		Execute: func(contract.Context, contract.Call) ([]byte, error) { return nil, contract.ErrNotReady },
		Query: func(state contract.Reader, input []byte) ([]byte, error) {
			if want, asked := strings.CutPrefix(string(input), "last is "); asked && want != string(state.Get("last")) {
				return nil, errors.New("it is not")
			}
			return state.Get(string(input)), nil
		},
	}}
	contracts["scribe"] = scribe
	testnet.Main(m, contracts)
}

// start runs the ledgers port and bank. Their desk declines to send "decline", is slow to send "slow", and is never
// ready.
func start(t testing.TB, adjust ...func(*netfile.LedgerPlan)) (*testnet.Net, *client.Link) {
	t.Helper()
	var plans []netfile.LedgerPlan
	for _, name := range []string{"port", "bank"} {
		plan := testnet.Ledger(name, [2]string{"desk", "desk"}, [2]string{"clerk", "worker"})
		for _, change := range adjust {
			change(&plan)
		}
		plans = append(plans, plan)
	}
	n := testnet.Start(t, plans...)
	return n, n.Link("port", n.Token("port"))
}

func echo(key string) *ferryv1.Call {
	return &ferryv1.Call{From: "echo", To: "bank/echo", Key: key, Payload: []byte(key)}
}

func echoes(prefix string, count int) []*ferryv1.Call {
	calls := make([]*ferryv1.Call, count)
	for i := range calls {
		calls[i] = echo(fmt.Sprint(prefix, i))
	}
	return calls
}

// setToken registers a token at port, and returns when its gateway has seen that.
func setToken(n *testnet.Net, token string, services ...string) {
	height := n.Admin("port",
		registry.Change{SetToken: &registry.Token{
			Name: token, Hash: registry.Key(identity.HashToken(token)), Services: services,
		}})
	link := n.Link("port", token)
	n.Until("the gateway knows the token", func() bool {
		info, err := link.Info(n.Ctx, &ferryv1.InfoRequest{})
		return err == nil && info.Height >= height
	})
}

func wantFailure(
	t *testing.T, err error, code connect.Code, cause ferryv1.Cause, retry ferryv1.Retry,
) *ferryv1.Failure {
	t.Helper()
	rpcErr, ok := errors.AsType[*connect.Error](err)
	if !ok || rpcErr.Code() != code || len(rpcErr.Details()) != 1 {
		t.Fatalf("got %v, want %v with one detail", err, code)
	}
	message, err := connectproto.UnmarshalErrorDetail(rpcErr.Details()[0])
	failure, _ := message.(*ferryv1.Failure)
	if failure.GetCause() != cause || failure.GetRetry() != retry || failure.GetMessage() == "" {
		t.Fatalf("got detail %v (%v), want %v and %v", failure, err, cause, retry)
	}
	return failure
}

// drain returns the error that ends a stream.
func drain[Response any](receive func() (Response, error)) error {
	for {
		if _, err := receive(); err != nil {
			return err
		}
	}
}
