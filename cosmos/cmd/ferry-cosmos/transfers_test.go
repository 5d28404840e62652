package main

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/example/payment"
	"tidewater.example/ferry/cosmos/link"
)

// The payee is on the source of each transfer, and the recipient on its destination.
var payee, recipient = sdk.AccAddress("payee..............."), sdk.AccAddress("recipient...........")

// transfers sends coins from one chain to another on ordered pairs, and records what the app is told.
type transfers struct {
	*network
	from, to string
	sender   *client.Sender
	// lanes is how many pairs take the calls in turn.
	lanes int

	// sent is in the order of sending. It belongs to the goroutine that sends.
	sent []transfer

	mu       sync.Mutex
	outcomes []*ferryv1.Outcome
	heard    []time.Time
}

type transfer struct {
	*client.Pending
	amount uint64
	at     time.Time
}

func (n *network) transfers(from, to string) *transfers {
	gateway := n.client(from)
	t := &transfers{network: n, from: from, to: to, sender: gateway.NewSender(), lanes: 1}
	ctx, stop := context.WithCancel(n.ctx)
	var listening sync.WaitGroup
	n.Cleanup(func() { stop(); listening.Wait() })
	listening.Go(func() {
		for block, err := range gateway.Outcomes(ctx, &ferryv1.OutcomesRequest{Services: []string{payment.Name}}) {
			if err != nil && ctx.Err() == nil {
				n.Errorf("the outcomes of %s: %v", from, err)
			}
			now := time.Now()
			t.mu.Lock()
			for _, outcome := range block.GetOutcomes() {
				t.outcomes, t.heard = append(t.outcomes, outcome), append(t.heard, now)
			}
			t.mu.Unlock()
		}
	})
	return t
}

func (t *transfers) send(amount uint64, to string, timeout time.Duration) {
	payload, _ := json.Marshal(payment.Order{Amount: amount, Payee: payee.String(), Recipient: to})
	call := client.Call{From: payment.Name, To: t.to + "/" + payment.Name, Payload: payload, Timeout: timeout}
	call.Lane = uint8(len(t.sent) % t.lanes)
	pending, err := t.sender.Send(t.ctx, call)
	if err != nil {
		t.Errorf("send from %s: %v", t.from, err)
		return
	}
	t.sent = append(t.sent, transfer{pending, amount, time.Now()})
}

func (t *transfers) settled() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.outcomes)
}

// finish waits for every outcome. It sees that each call was saved once and ended once, in the order of
// sending on its lane, and returns the reasons for rollbacks and the coins that were paid.
func (t *transfers) finish() (reasons map[ferryv1.Reason]int, paid int64) {
	for i, sent := range t.sent {
		if saved, err := sent.Wait(t.ctx); err != nil || saved.Index != uint64(i/t.lanes+1) {
			t.Fatalf("call %d from %s was saved as %+v: %v", i+1, t.from, saved, err)
		}
	}
	t.await("the outcomes on "+t.from, func() bool { return t.settled() >= len(t.sent) })
	t.mu.Lock()
	defer t.mu.Unlock()
	reasons = map[ferryv1.Reason]int{}
	ended := make([]int, t.lanes)
	for n, outcome := range t.outcomes {
		lane := int(outcome.GetPair().GetLane())
		i := ended[lane]*t.lanes + lane
		ended[lane]++
		if i >= len(t.sent) || outcome.GetIndex() != uint64(ended[lane]) || outcome.GetKey() != t.sent[i].Key() {
			t.Fatalf("outcome %d of %d on %s is %v", n+1, len(t.sent), t.from, outcome)
		}
		reasons[outcome.GetReason()]++
		if outcome.GetVerdict() == ferryv1.Verdict_VERDICT_EXECUTED {
			paid += int64(t.sent[i].amount)
		}
	}
	return reasons, paid
}

// checkCoins compares a chain's bank with what the apps were told. The four accounts are all that transfers touch.
func (n *network) checkCoins(node *link.Node, paidOut, paidIn int64) {
	// This node may be a block behind the one that the app heard from, and ends with an empty escrow.
	n.await("an empty escrow", func() bool {
		held, err := local.Coins(n.ctx, node, payment.Escrow)
		return err == nil && held == 0
	})
	for name, want := range map[string]struct {
		account sdk.AccAddress
		coins   int64
	}{
		"payee": {payee, paidOut}, "recipient": {recipient, paidIn},
		"till": {payment.Till, local.Funds - paidOut - paidIn},
	} {
		if held, err := local.Coins(n.ctx, node, want.account); err != nil || held != want.coins {
			n.Errorf("the %s holds %d coins, want %d: %v", name, held, want.coins, err)
		}
	}
}
