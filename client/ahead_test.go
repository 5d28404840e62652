package client_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// submitAhead runs a batch on port whose signer's clock is ahead by as much as the ledger's.
func submitAhead(n *testnet.Net, by time.Duration) {
	skew(n, by)
	key, err := identity.LoadKey(n.Layout.AdminKey("port"))
	n.Must(err)
	port, err := ledger.Dial(ledger.Config{
		Network: n.Network.Name, Name: "port", Key: key, Logger: slog.New(slog.DiscardHandler),
		Nodes: ledger.NodesOf(n.Network.Ledger("port")),
	})
	n.Must(err)
	defer port.Close()
	date := time.Now().Add(by)
	n.Until("block time has jumped", func() bool {
		info, err := port.Info(n.Ctx, &ledgerv1.InfoRequest{})
		return err == nil && info.GetTimeUnixMs() >= date.UnixMilli()
	})
	change := registry.Change{SetKeyWindowS: int64(by.Seconds())}
	batch := txn.Batch{
		Session: txn.NewSession(identity.Public(key), date), Sequence: 1,
		Ops: []txn.Op{{Kind: txn.Admin, Body: change.Encode()}},
	}
	raw := batch.Sign(txn.Target{Network: n.Network.Name, Ledger: "port"}, key)
	_, err = port.Submit(n.Ctx, &ledgerv1.SubmitRequest{Transactions: [][]byte{raw}})
	n.Must(err)
	n.Until("the batch has run", func() bool {
		response, err := port.Registry(n.Ctx, &ledgerv1.RegistryRequest{})
		n.Must(err)
		current, err := registry.Decode(response.GetRegistry())
		return err == nil && current.KeyWindowS == change.SetKeyWindowS
	})
}

func TestGatewaysAndTheAdminReachALedgerThatHasForgottenSessionsOfTheFutureR24(t *testing.T) {
	const days = 72 * time.Hour
	n, _ := start(t)
	submitAhead(n, days)
	submitAhead(n, days+txn.SessionWindow+time.Hour)
	skew(n, 0)

	// One gateway starts afresh, and the other goes on with a session that is behind the horizon.
	n.Revive("port.gateway0")
	for _, gateway := range n.Gateways("port") {
		port, err := client.New(client.Config{Gateways: []client.Gateway{gateway}, Token: n.Token("port")})
		n.Must(err)
		t.Cleanup(port.Close)
		ctx, cancel := context.WithTimeout(n.Ctx, 30*time.Second)
		t.Cleanup(cancel)
		_, err = port.Call(ctx, echo("after"))
		n.Must(err)
	}
	n.Admin("port", registry.Change{SetKeyWindowS: 3600})
}

func TestAnIdleClientReadsTheTimeOfALedgerThatIsAheadAgainR24(t *testing.T) {
	n, port := start(t)
	skew(n, 8*time.Hour)
	_, err := port.Withdraw(n.Ctx, "desk", "own")
	n.Must(err)
	_, err = port.NewKey(n.Ctx)
	n.Must(err)
	skew(n, 0)

	port.Idle(time.Hour, time.Hour/16)
	_, err = port.Call(n.Ctx, echo("later"))
	n.Must(err)
}
