package gateway_test

import (
	"fmt"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// callAfterRevoking revokes a token while the gateway hears nothing from its ledger, and then sends a call under it.
// The gateway hears again once that call has been refused or signed.
func callAfterRevoking(n *testnet.Net) error {
	n.Expect("admin token create port leaked --services echo", 0)
	token, err := identity.LoadToken(n.Layout.Token("port", "leaked"))
	n.Must(err)
	link := behindNarrowLink(n)
	leaked, err := client.Dial(link.gateway, token)
	n.Must(err)
	defer leaked.Close()
	n.Until("the gateway serves", func() bool { return errorOf(leaked.Info(n.Ctx, &ferryv1.InfoRequest{})) == nil })

	link.deaf.Lock()
	hear := sync.OnceFunc(link.deaf.Unlock)
	defer hear()
	n.Expect("admin token remove port leaked", 0)
	answer := make(chan error, 1)
	go func() { answer <- errorOf(leaked.Call(n.Ctx, &ferryv1.CallRequest{Call: echo("k")})) }()
	n.Until("the call is refused or signed", func() bool { return len(answer) > 0 || link.batchesSigned(n) > 0 })
	hear()

	port, err := client.Dial(link.gateway, n.Token("port"))
	n.Must(err)
	defer port.Close()
	n.Until("the key is withdrawn", func() bool {
		res, err := port.Withdraw(n.Ctx, &ferryv1.WithdrawRequest{Service: "echo", Key: "k"})
		if err == nil && res.Call.Stage != ferryv1.Stage_STAGE_WITHDRAWN {
			n.Fatalf("the revoked token's call is %v", res.Call)
		}
		return err == nil
	})
	return <-answer
}

func (l *narrowLink) batchesSigned(n *testnet.Net) float64 {
	families, err := l.metrics.Gather()
	n.Must(err)
	for _, family := range families {
		if family.GetName() == "ferry_gateway_batches_total" {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	n.Fatal("the gateway does not count its batches")
	return 0
}

func TestARevokedTokenSavesNoCallAtAGatewayThatHasNotHeardR25(t *testing.T) {
	t.Parallel()
	for _, rules := range []uint32{broker.OldestRules, broker.NewestRules} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			t.Parallel()
			n, _ := start(t, func(plan *netfile.LedgerPlan) { plan.Rules = rules })
			err := callAfterRevoking(n)
			if code := connect.CodeOf(err); code != connect.CodeUnavailable && code != connect.CodeUnauthenticated {
				t.Errorf("the app heard %v", err)
			}
		})
	}
}
