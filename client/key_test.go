package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/txn"
)

func skew(n *testnet.Net, by time.Duration) {
	for _, name := range []string{"port", "bank"} {
		_, err := n.Control(name).SkewClock(n.Ctx, &simv1.SkewClockRequest{OffsetMs: by.Milliseconds()})
		n.Must(err)
	}
}

func TestAForgottenKeyRunsNothingAndItsCallIsStillFoundR7(t *testing.T) {
	n, port := start(t, func(plan *netfile.LedgerPlan) { plan.KeyWindowS = 60 })
	unsent, err := port.NewKey(n.Ctx)
	n.Must(err)
	call := echo("once")
	first, err := port.Call(n.Ctx, call)
	n.Must(err)
	if call.Key = first.Key; !strings.HasPrefix(call.Key, "~t") {
		t.Fatalf("the client made the key %q", call.Key)
	}

	skew(n, 5*time.Minute)
	link := n.Link("port", n.Token("port"))
	resend := &ferryv1.CallBatchRequest{Calls: []*ferryv1.Call{{
		From: call.From, To: call.To, Key: call.Key, Payload: call.Payload,
	}}}
	n.Until("the key is forgotten", func() bool {
		response, err := link.CallBatch(n.Ctx, resend)
		n.Must(err)
		answer := response.Answers[0]
		if !answer.Duplicate &&
			(answer.Fate != ferryv1.Fate_FATE_UNKNOWN || answer.Failure.Cause != ferryv1.Cause_CAUSE_FORGOTTEN) {
			t.Fatalf("a resend got %v", answer)
		}
		return !answer.Duplicate
	})

	if saved, err := port.Send(n.Ctx, call); err != nil || !saved.Duplicate || saved.Index != first.Index {
		t.Errorf("the client's resend got %+v, %v", saved, err)
	}
	byKey, err := port.Lookup(n.Ctx, "desk", call.Key)
	n.Must(err)
	byIndex, err := port.LookupIndex(n.Ctx, first.Pair, first.Index)
	n.Must(err)
	if byKey.String() != first.String() || byIndex.String() != first.String() {
		t.Errorf("the call was %v, and is %v by key and %v by index", first, byKey, byIndex)
	}
	_, err = port.Prove(n.Ctx, "desk", call.Key)
	n.Must(err)

	call.Key = unsent
	_, sendErr := port.Send(n.Ctx, call)
	_, withdrawErr := port.Withdraw(n.Ctx, "desk", unsent)
	if !errors.Is(sendErr, client.ErrUnknown) || !errors.Is(withdrawErr, client.ErrUnknown) {
		t.Errorf("a key with no call gives %v, and withdrawn %v: want both unknown", sendErr, withdrawErr)
	}
	pairs, err := port.Pairs(n.Ctx, first.Pair)
	if n.Must(err); pairs[0].Outbound != 1 {
		t.Errorf("the pair has %d calls", pairs[0].Outbound)
	}
}

func TestKeysTakeTheirDateFromTheLedgersClockR7(t *testing.T) {
	n, port := start(t)
	skew(n, 48*time.Hour)
	// The gateway has then seen a block of the new time.
	_, err := port.Withdraw(n.Ctx, "desk", "own")
	n.Must(err)
	status, err := port.Call(n.Ctx, echo("later"))
	n.Must(err)
	if dateMs, _ := txn.KeyDate(status.Key); dateMs > status.SavedUnixMs+1000 || dateMs < status.SavedUnixMs-30_000 {
		t.Errorf("the key %q was saved at %d", status.Key, status.SavedUnixMs)
	}
}
