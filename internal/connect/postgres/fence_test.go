package postgres_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	connectrpc "connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/connect/postgres"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// A hoard is a gateway that takes calls, and neither submits nor answers them.
type hoard struct {
	ferryv1connect.UnimplementedGatewayServiceHandler
	first atomic.Pointer[ferryv1.Call]
}

func (h *hoard) CallStream(_ context.Context, stream ferryv1connect.GatewayServiceCallStreamServerStream) error {
	err := stream.Send(new(ferryv1.CallStreamResponse))
	for err == nil {
		var request *ferryv1.CallStreamRequest
		if request, err = stream.Receive(); len(request.GetCalls()) > 0 {
			h.first.CompareAndSwap(nil, request.Calls[0])
		}
	}
	return err
}

// holdUp runs a copy of the connector until it has sent a hoard the call that a statement makes. release gives that
// call to the ledger.
func (b *bank) holdUp(statement string) (release func() ferryv1.Fate) {
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(b.Ctx)
	defer func() { stop(); running.Wait() }()
	listener, err := rpcserver.Listen(ctx, "127.0.0.1:0")
	b.Must(err)
	h, key, server := new(hoard), identity.NewKey(), connectrpc.NewServer()
	ferryv1connect.RegisterGatewayServiceHandler(server, h)
	running.Go(func() { _ = rpcserver.Serve(ctx, listener, server, rpcserver.ServerConfig{Key: key, Anonymous: true}) })

	// A copy opens one client for its reads, and later ones for its calls.
	next := client.Config{Gateways: b.Gateways(b.name), Token: b.Token(b.name)}
	open := func() (*client.Client, error) {
		c, err := client.New(next)
		next.Gateways = []client.Gateway{{Address: listener.Addr().String(), Key: key.Public().(ed25519.PublicKey)}}
		return c, err
	}
	cfg := postgres.Config{Database: b.server.Database(), Serve: "bank", Config: connect.Config{
		Service: b.name + "/bank", Open: open, Connections: 4, Logger: slog.New(slog.DiscardHandler),
		Ready: func(bool) {},
	}}
	running.Go(func() {
		if err := postgres.Run(ctx, cfg); err != nil {
			b.Error(err)
		}
	})
	b.becomes(surveyed, "true")
	b.exec(statement)
	b.Until("the call has left", func() bool { return h.first.Load() != nil })
	return func() ferryv1.Fate {
		batch := &ferryv1.CallBatchRequest{Calls: []*ferryv1.Call{h.first.Load()}}
		res, err := b.Link(b.name, b.Token(b.name)).CallBatch(b.Ctx, batch)
		b.Must(err)
		return res.Answers[0].Fate
	}
}

// closeFences does what the starts of other copies would.
func (b *bank) closeFences(count int) {
	c := b.Client(b.name)
	for number := range count {
		_, err := c.Withdraw(b.Ctx, "bank", fmt.Sprint("ferry.fence.", number))
		b.Must(err)
	}
}

// loseAHeldCall is holdUp, and then loses the call's row.
func (b *bank) loseAHeldCall(statement string) (release func() ferryv1.Fate) {
	b.connect().Kill()
	b.exec("DELETE FROM ferry.copies")
	backup := b.server.Backup()
	b.closeFences(6)
	release = b.holdUp(statement)
	b.fallBack(backup)
	return release
}

func TestACallThatIsHeldUpThroughAFailoverIsNeverSaved(t *testing.T) {
	b := south(t)
	release := b.loseAHeldCall(draw("north/bank"))
	b.connect()
	b.exec(draw("north/echo"))
	b.becomes("SELECT outcome"+drawn, "executed")
	if fate := release(); fate != ferryv1.Fate_FATE_REFUSED {
		t.Fatalf("the lost call is %v after its repeat was executed", fate)
	}
}

func TestALostPaymentThatIsHeldUpCannotFollowACallThatTookItsMoney(t *testing.T) {
	b := south(t)
	release := b.loseAHeldCall("SELECT bank.pay('ann', 'north/echo', '', 1000)")
	b.connect()
	b.send(payment(0, "ann", -1000))("executed")
	if fate := release(); fate != ferryv1.Fate_FATE_REFUSED {
		t.Fatalf("the lost payment is %v after its money was spent", fate)
	}
}

// The copy of a database that is lost has accepted a call on each of two lanes, and a newcomer gets only one of them.
func TestNoVoteOfALostDatabaseCountsAfterTheCheck(t *testing.T) {
	b := south(t)
	var ends []func(string)
	release := b.HoldVotes("south", "bank", func(lane uint8) {
		if lane == 2 {
			b.send(payment(2, "ann", 0))("rolled_back refused")
		} else {
			ends = append(ends, b.send(payment(lane, "ann", -2000)))
		}
	})
	b.connect()
	b.becomes("SELECT checked FROM ferry.copies", "true")
	release()
	for _, end := range ends {
		end(uncovered)
	}
}

func TestAHeldCallThatComesBeforeItsFenceIsClosedRaisesADoubt(t *testing.T) {
	b := south(t)
	if fate := b.loseAHeldCall(draw("north/bank"))(); fate != ferryv1.Fate_FATE_SAVED {
		t.Fatalf("the lost call is %v", fate)
	}
	b.connect()
	b.exec(draw("north/echo"))
	b.keepsBack("", "whose row is lost")
}

func TestARowWhoseCallIsSavedAsACopyConnectsGetsItsIndex(t *testing.T) {
	b := south(t)
	release := b.holdUp(draw("north/bank"))
	b.exec("DELETE FROM ferry.copies; DELETE FROM ferry.cleared") // As after a crash of the server.
	b.halt("south", true)
	var releasing sync.WaitGroup
	defer releasing.Wait()
	releasing.Go(func() { release() })
	b.connect()
	b.exec(ageSurveys)
	b.keepsBack("", "waits for its ledger")
	b.halt("south", false)
	b.becomes("SELECT index"+drawn, "1")
	b.becomes(surveyed, "true")
}

func TestRowsKeepTheirOrderPastAFenceThatAnotherCopyHasClosed(t *testing.T) {
	b := south(t)
	p := b.connect()
	b.becomes(surveyed, "true")
	b.closeFences(6)
	b.exec(insert(strings.Repeat("x", 128)) + draw("north/echo") + insert(strings.Repeat("y", 100)) +
		"INSERT INTO ferry.calls (destination) VALUES ('north/echo');" + insert("last"))
	b.becomes("SELECT length(key) FROM ferry.calls WHERE outcome = 'executed' ORDER BY index", "128, 44, 100, 44, 4")
	if log := readFile(t, p.Log); strings.Contains(log, "needs unused") {
		t.Errorf("the closed fence was taken for a problem:\n%s", log)
	}
}

func TestACopyGoesBackToAFenceThatARestoredLedgerHasOpen(t *testing.T) {
	t.Parallel()
	b := &bank{Net: testnet.Start(t, ledger("north"), ledger("south")), name: "south"}
	b.closeFences(3)
	if fence, err := postgres.PickFence(b.Ctx, b.Client("south"), "south/bank", 5); fence != "ferry.fence.3" {
		t.Errorf("its calls name %q, with the error %v", fence, err)
	}
}

func TestACompletionPassesAFenceThatAnotherCopyHasClosed(t *testing.T) {
	b := south(t)
	b.prefix("reserve", "RETURN ferry.defer();")
	b.connect()
	b.becomes(surveyed, "true")
	b.closeFences(6)
	call := payment(0, "nobody", 1)
	call.Long = true
	ends := b.send(call)
	b.becomes("SELECT ferry.complete(id, ferry.refuse('no')) FROM ferry.incoming", "true")
	ends("rolled_back")
	b.becomes(problems, "")
}
