package client_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func sendAndWait(ctx context.Context, sender *client.Sender, call client.Call) error {
	p, err := sender.Send(ctx, call)
	if err == nil {
		_, err = p.Wait(ctx)
	}
	return err
}

func TestSenderStopsAPairAtACallThatItRefusesItself(t *testing.T) {
	n, port := start(t)
	for lane, spoil := range []func(*client.Call){
		func(c *client.Call) { c.Payload = make([]byte, 2<<20) },
		func(c *client.Call) { c.Key, c.Timeout = "the app's own", -time.Second },
		func(c *client.Call) { c.Key = strings.Repeat("k", 129) },
	} {
		sender, good := port.NewSender(), echo("good")
		good.Lane = uint8(lane)
		before, err := sender.Send(n.Ctx, good)
		n.Must(err)
		bad := good
		spoil(&bad)
		wantRefusal(t, sendAndWait(n.Ctx, sender, bad), ferryv1.Cause_CAUSE_INVALID)
		wantRefusal(t, sendAndWait(n.Ctx, sender, good), ferryv1.Cause_CAUSE_OUT_OF_ORDER)
		if saved, err := before.Wait(n.Ctx); err != nil || saved.Index != 1 {
			t.Errorf("lane %d, the call before the refused one: %+v, %v", lane, saved, err)
		}
	}
}

func TestSenderWaitsOutBackpressureAfterAConflictR8(t *testing.T) {
	n, port := start(t, func(l *netfile.LedgerPlan) { l.Terms.PairCalls = 4 })
	sender, call := port.NewSender(), echo("first")
	call.Key = "used twice"
	n.Must(sendAndWait(n.Ctx, sender, call))
	call.Payload = []byte("second")
	wantRefusal(t, sendAndWait(n.Ctx, sender, call), ferryv1.Cause_CAUSE_CONFLICT)

	var pending []*client.Pending
	for range 24 {
		p, err := sender.Send(n.Ctx, echo("later"))
		n.Must(err)
		pending = append(pending, p)
	}
	for i, p := range pending {
		if saved, err := p.Wait(n.Ctx); err != nil || saved.Index != uint64(i+2) {
			t.Fatalf("call %d after the conflict: %+v, %v", i+1, saved, err)
		}
	}
}

func TestADeadLedgerBlocksOnlyItsOwnPairsP5(t *testing.T) {
	dead := testnet.Ledger("dead")
	dead.Terms.PairCalls = 4
	n := testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("bank"), dead)
	n.Process("dead.node0").Kill()
	port := n.Client("port")
	sender, payload := port.NewSender(), make([]byte, 200<<10)
	for lane := range uint8(3) {
		for full := false; !full; {
			ctx, cancel := context.WithTimeout(n.Ctx, 200*time.Millisecond)
			_, err := sender.Send(ctx, client.Call{From: "echo", To: "dead/echo", Lane: lane, Payload: payload})
			full = err != nil
			cancel()
		}
	}
	for i := range 3 {
		status, err := port.Call(n.Ctx,
			client.Call{From: "echo", To: "bank/echo", Key: fmt.Sprint(i), Payload: payload})
		if err != nil || status.Verdict != ferryv1.Verdict_VERDICT_EXECUTED {
			t.Fatalf("a call to a healthy ledger: %v, %v", status.GetVerdict(), err)
		}
	}
}

// A ledger refuses each call to a stranger as it does those to a suspended peer, without looking at its after.
func TestOnlyTheCallInTurnHasItsKeyBarredR7(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	sender := port.NewSender()
	var pending []*client.Pending
	for i := range 40 {
		p, err := sender.Send(n.Ctx, client.Call{From: "desk", To: "stranger/echo", Key: fmt.Sprint(i)})
		n.Must(err)
		pending = append(pending, p)
	}
	for i, p := range pending {
		_, refused := p.Wait(n.Ctx)
		status, err := port.Lookup(n.Ctx, "desk", p.Key())
		if n.Must(err); refused == nil || (status.Stage == ferryv1.Stage_STAGE_WITHDRAWN) != (i == 0) {
			t.Fatalf("the key of call %d is %v after %v", i, status.Stage, refused)
		}
	}
}
