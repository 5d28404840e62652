package client_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) {
	testnet.Main(m, map[string]contract.Contract{"desk": {
		Send: func(_ contract.Context, call contract.Call) error {
			if string(call.Payload) == "decline" {
				return errors.New("declined")
			}
			return nil
		},
	}})
}

// start runs the ledgers port and bank, with two gateways each.
func start(t testing.TB, adjust ...func(*netfile.LedgerPlan)) (*testnet.Net, *client.Client) {
	t.Helper()
	var plans []netfile.LedgerPlan
	for _, name := range []string{"port", "bank"} {
		plan := testnet.Ledger(name, [2]string{"desk", "desk"}, [2]string{"clerk", "worker"})
		plan.GatewayCount = 2
		for _, change := range adjust {
			change(&plan)
		}
		plans = append(plans, plan)
	}
	n := testnet.Start(t, plans...)
	return n, n.Client("port")
}

func echo(payload string) client.Call {
	return client.Call{From: "desk", To: "bank/echo", Payload: []byte(payload)}
}

func wantRefusal(t *testing.T, err error, cause ferryv1.Cause) {
	t.Helper()
	if refusal, ok := errors.AsType[*client.Refusal](err); !ok || refusal.Cause != cause ||
		errors.Is(err, client.ErrUnknown) {
		t.Errorf("got %v, want a refusal for %v", err, cause)
	}
}

func TestConcurrentCallsEachGetTheirOwnOutcome(t *testing.T) {
	n, port := start(t)
	var calls sync.WaitGroup
	for i := range 200 {
		calls.Go(func() {
			status, err := port.Call(n.Ctx, echo(strconv.Itoa(i)))
			if err != nil || status.Verdict != ferryv1.Verdict_VERDICT_EXECUTED ||
				string(status.Result) != strconv.Itoa(i) {
				t.Errorf("call %d: %v, %v", i, status, err)
			}
		})
	}
	calls.Wait()
}

// sendInOrder sends numbered calls in waves, with a fault after each, while it follows their outcomes.
func sendInOrder(t *testing.T, n *testnet.Net, port *client.Client, wave int, faults ...func()) {
	total := wave * len(faults)
	followed := make(chan error, 1)
	go func() {
		index := 0
		for res, err := range port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{}) {
			for _, o := range res.GetOutcomes() {
				if index++; o.Index != uint64(index) || string(o.Result) != strconv.Itoa(index) {
					err = fmt.Errorf("outcome %d is %v", index, o)
				}
			}
			if err != nil || index == total {
				followed <- err
				return
			}
		}
	}()
	sender := port.NewSender()
	var pending []*client.Pending
	for _, fault := range faults {
		for range wave {
			p, err := sender.Send(n.Ctx, echo(strconv.Itoa(len(pending)+1)))
			n.Must(err)
			pending = append(pending, p)
		}
		_, err := pending[max(len(pending)-wave-1, 0)].Wait(n.Ctx)
		n.Must(err)
		fault()
	}
	for i, p := range pending {
		if saved, err := p.Wait(n.Ctx); err != nil || saved.Index != uint64(i+1) {
			t.Fatalf("call %d: %+v, %v", i+1, saved, err)
		}
	}
	n.Must(<-followed)
}

func TestOrderAndStreamsSurviveFailoverR7(t *testing.T) {
	n, port := start(t)
	signal := func(name string, signal syscall.Signal) func() {
		return func() { n.Must(n.Process(name).Signal(signal)) }
	}
	sendInOrder(t, n, port, 500,
		func() { n.Process("port.gateway0").Kill() },
		func() { n.Revive("port.gateway0") },
		signal("port.gateway1", syscall.SIGSTOP),
		func() {},
		// It wakes with old attempts to submit.
		signal("port.gateway1", syscall.SIGCONT),
		func() { n.Revive("port.node0") },
		func() { n.Revive("port.gateway0"); n.Revive("port.gateway1") },
	)
}

func TestOrderSurvivesBackpressureR8(t *testing.T) {
	t.Run("pair", func(t *testing.T) {
		n, port := start(t, func(l *netfile.LedgerPlan) { l.Terms.PairCalls = 100 })
		sendInOrder(t, n, port, 200, func() {}, func() {})
	})
	t.Run("gateway", func(t *testing.T) {
		n, port := start(t, func(l *netfile.LedgerPlan) { l.BlockSteps, l.BlockMS = 200, 200 })
		sendInOrder(t, n, port, 1800, func() {})
	})
}

func TestSenderStopsAPairAtItsFirstFailure(t *testing.T) {
	n, port := start(t)
	sender := port.NewSender()
	var pending []*client.Pending
	send := func(call client.Call) {
		p, err := sender.Send(n.Ctx, call)
		n.Must(err)
		pending = append(pending, p)
	}
	wait := func(i int) error { _, err := pending[i].Wait(n.Ctx); return err }
	send(echo("first"))
	send(echo("decline"))
	send(echo("in flight behind it"))
	n.Must(wait(0))
	wantRefusal(t, wait(1), ferryv1.Cause_CAUSE_CONTRACT)
	wantRefusal(t, wait(2), ferryv1.Cause_CAUSE_OUT_OF_ORDER)
	send(echo("later"))
	wantRefusal(t, wait(3), ferryv1.Cause_CAUSE_OUT_OF_ORDER)
	otherLane := echo("other lane")
	otherLane.Lane = 1
	send(otherLane)
	n.Must(wait(4))
}

func TestACallOutOfOrderKeepsItsKeyAndClaimsNothingR7(t *testing.T) {
	n, port := start(t)
	first, second := echo("first"), echo("second")
	first.Key, second.Key, second.After = "1", "2", "1"
	if _, err := port.Send(n.Ctx, second); !errors.Is(err, client.ErrUnknown) || !errors.As(err, new(*client.Refusal)) {
		t.Errorf("got %v, though an earlier process's attempt could still be saved", err)
	}
	for i, call := range []client.Call{first, second} {
		if saved, err := port.Send(n.Ctx, call); err != nil || saved.Index != uint64(i+1) {
			t.Errorf("call %s: %+v, %v", call.Key, saved, err)
		}
	}
}

func TestRefusalAfterAnUnansweredAttemptWithdrawsTheKeyR7(t *testing.T) {
	n, port := start(t)
	stage := func(key string) ferryv1.Stage {
		status, err := port.Lookup(n.Ctx, "desk", key)
		n.Must(err)
		return status.Stage
	}
	call := echo("decline")
	refused := func() (key string) {
		_, err := port.Send(n.Ctx, call)
		wantRefusal(t, err, ferryv1.Cause_CAUSE_CONTRACT)
		failed, _ := errors.AsType[*client.CallError](err)
		return failed.Key
	}
	if got := stage(refused()); got != ferryv1.Stage_STAGE_NOT_FOUND {
		t.Errorf("a key with no attempt in doubt is %v", got)
	}
	call.Key = "the app's own"
	if got := stage(refused()); got != ferryv1.Stage_STAGE_WITHDRAWN {
		t.Errorf("a key that an earlier process may have sent is %v", got)
	}

	// The gateway is paused, so the attempt that goes out on the open stream is never answered.
	n.Pause(n.Process("port.gateway0"))
	call.Key = ""
	if got := stage(refused()); got != ferryv1.Stage_STAGE_WITHDRAWN {
		t.Errorf("a key with an attempt in doubt is %v", got)
	}

	// An earlier process saved this one, so the gateway's refusal of the resend is not the last word.
	call = echo("fine")
	call.Key = "earlier"
	first, err := port.Send(n.Ctx, call)
	n.Must(err)
	call.Timeout = 30 * 24 * time.Hour
	if again, err := port.Send(n.Ctx, call); err != nil || again.Index != first.Index || !again.Duplicate {
		t.Errorf("resend: %+v, %v", again, err)
	}

	// The same refusal must not pass another call under that key off as this one.
	call.Payload = []byte("other")
	_, err = port.Send(n.Ctx, call)
	wantRefusal(t, err, ferryv1.Cause_CAUSE_CONFLICT)

	// No attempt can have saved a call under this key, so there is nothing in doubt.
	call.Key = strings.Repeat("k", 129)
	_, err = port.Send(n.Ctx, call)
	wantRefusal(t, err, ferryv1.Cause_CAUSE_INVALID)
}

func TestGivingUpWithAnAttemptOutIsUnknown(t *testing.T) {
	n, port := start(t)
	control := n.Control("port")
	_, err := port.Send(n.Ctx, echo("opens the stream"))
	n.Must(err)
	_, err = control.Halt(n.Ctx, &simv1.HaltRequest{Halted: true})
	n.Must(err)
	call := echo("in doubt")
	call.Key = "k"
	p, err := port.NewSender().Send(n.Ctx, call)
	n.Must(err)
	// Calls go out in order, so this refusal shows that the first has gone.
	_, err = port.Send(n.Ctx, client.Call{From: "desk", To: "nonsense"})
	wantRefusal(t, err, ferryv1.Cause_CAUSE_INVALID)
	port.Close()
	if _, err := p.Wait(n.Ctx); !errors.Is(err, client.ErrUnknown) || !errors.Is(err, client.ErrClosed) {
		t.Errorf("closing gave %v", err)
	}
	if _, err := port.Send(n.Ctx, echo("never sent")); errors.Is(err, client.ErrUnknown) ||
		!errors.Is(err, client.ErrClosed) {
		t.Errorf("a closed client gave %v", err)
	}

	_, err = control.Halt(n.Ctx, &simv1.HaltRequest{})
	n.Must(err)
	if saved, err := n.Client("port").Send(n.Ctx, call); err != nil || saved.Index != 2 {
		t.Errorf("resend: %+v, %v", saved, err)
	}
}

func TestWrongTokenOrKeySavesNothing(t *testing.T) {
	n, _ := start(t)
	gateways := n.Gateways("port")
	stranger, err := client.New(client.Config{Gateways: gateways, Token: "wrong"})
	n.Must(err)
	defer stranger.Close()
	for range 2 {
		_, err = stranger.Send(n.Ctx, echo("a"))
		wantRefusal(t, err, ferryv1.Cause_CAUSE_BAD_TOKEN)
	}
	for _, err := range stranger.Outcomes(n.Ctx, nil) {
		wantRefusal(t, err, ferryv1.Cause_CAUSE_BAD_TOKEN)
	}

	misled, err := client.New(client.Config{
		Gateways: []client.Gateway{{Address: gateways[0].Address, Key: gateways[1].Key}}, Token: n.Token("port"),
	})
	n.Must(err)
	defer misled.Close()
	ctx, cancel := context.WithTimeout(n.Ctx, 300*time.Millisecond)
	defer cancel()
	if _, err := misled.Send(ctx, echo("a")); !errors.Is(err, context.DeadlineExceeded) ||
		errors.Is(err, client.ErrUnknown) {
		t.Errorf("a gateway with another key gave %v", err)
	}
}

// A restarted app that works out its timeout from a deadline which has passed must not hear "not saved".
// Nor may an invalid call stay unknown, since the app would then send it again for ever.
func TestLocalRefusalOfAResentCallIsSettledByItsKeyR7(t *testing.T) {
	n, port := start(t)
	call := echo("fine")
	call.Key = "earlier"
	first, err := port.Send(n.Ctx, call)
	n.Must(err)
	call.Timeout = -time.Second
	if again, err := port.Send(n.Ctx, call); err != nil || again.Index != first.Index || !again.Duplicate {
		t.Errorf("the resend of a saved call gave %v, %v", again, err)
	}

	call.Timeout, call.Payload = 0, make([]byte, 2<<20)
	for key, cause := range map[string]ferryv1.Cause{
		"earlier": ferryv1.Cause_CAUSE_CONFLICT, "unused": ferryv1.Cause_CAUSE_INVALID,
	} {
		call.Key = key
		_, err = port.NewSender().Send(n.Ctx, call)
		wantRefusal(t, err, cause)
	}
}

func TestACallIsFoundByItsIndex(t *testing.T) {
	n, port := start(t)
	sent, err := port.Call(n.Ctx, echo("tea"))
	n.Must(err)
	found, err := port.LookupIndex(n.Ctx, sent.Pair, sent.Index)
	n.Must(err)
	if found.Key != sent.Key || string(found.Result) != "tea" {
		t.Errorf("index %d is %v, want %v", sent.Index, found, sent)
	}
	info, err := port.Info(n.Ctx)
	n.Must(err)
	if info.Ledger != "port" || info.Height < sent.SettledHeight {
		t.Errorf("after a call settled at height %d, the gateway says %v", sent.SettledHeight, info)
	}
}

func TestAnOversizedAfterFailsOnlyItsOwnCall(t *testing.T) {
	n, port := start(t)
	_, err := n.Control("port").Halt(n.Ctx, &simv1.HaltRequest{Halted: true})
	n.Must(err)
	neighbour, err := port.NewSender().Send(n.Ctx, echo("shares the stream"))
	n.Must(err)
	call := echo("bad")
	call.After = strings.Repeat("k", 9<<20)
	_, err = port.Send(n.Ctx, call)
	wantRefusal(t, err, ferryv1.Cause_CAUSE_INVALID)
	_, err = n.Control("port").Halt(n.Ctx, &simv1.HaltRequest{})
	n.Must(err)
	_, err = neighbour.Wait(n.Ctx)
	n.Must(err)
}
