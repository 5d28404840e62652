package gateway_test

import (
	"fmt"
	"syscall"
	"testing"

	"connectrpc.com/connect/v2"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// sendThrough streams a wave of calls before each fault. The app never resends and sets no `after`, so
// it is the gateway alone that gets each call saved once and in order.
func sendThrough(t *testing.T, n *testnet.Net, port *client.Link, faults ...func()) {
	const wave = 200
	stream, err := port.CallStream(n.Ctx)
	n.Must(err)
	answered := 0
	await := func(count int) {
		for answered < count {
			res, err := stream.Receive()
			n.Must(err)
			for _, a := range res.Answers {
				if answered++; a.Fate != ferryv1.Fate_FATE_SAVED || a.Duplicate || a.Index != uint64(answered) ||
					a.Position+1 != a.Index {
					t.Fatalf("answer %d: %v", answered, a)
				}
			}
		}
	}
	for i, fault := range faults {
		n.Must(stream.Send(&ferryv1.CallStreamRequest{Calls: echoes(fmt.Sprint(i, "-"), wave)}))
		fault()
		await(i * wave)
	}
	await(len(faults) * wave)
}

func TestBatchesSurviveDropsReorgsAndRestarts(t *testing.T) {
	t.Parallel()
	n, port := start(t, func(l *netfile.LedgerPlan) { l.FinalityMS = 200 })
	control := n.Control("port")
	var faults []func()
	for seed := range uint64(4) {
		drop := func() {
			_, err := control.DropTransactions(n.Ctx, &simv1.DropTransactionsRequest{Share: 0.5})
			n.Must(err)
		}
		reorg := func() {
			n.Until("a reorg loses a batch", func() bool { return reorgDrops(n, port, seed) > 0 })
		}
		faults = append(faults, drop, reorg, func() { n.Revive("port.node0") })
	}
	sendThrough(t, n, port, faults...)
}

// reorgDrops puts a withdrawal into each of a few blocks, then loses all that is not final.
func reorgDrops(n *testnet.Net, port *client.Link, seed uint64) uint32 {
	blocks, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Live: true})
	n.Must(err)
	defer blocks.Close()
	for range 4 {
		_, err := blocks.Receive()
		n.Must(err)
		go func() { _, _ = port.Withdraw(n.Ctx, &ferryv1.WithdrawRequest{Service: "desk", Key: "unused"}) }()
	}
	res, err := n.Control("port").Reorg(n.Ctx, &simv1.ReorgRequest{Depth: 10, Drop: 1, Seed: seed})
	n.Must(err)
	return res.DroppedTransactions
}

func TestBatchesSurviveTheLossOfEachValidatorInTurn(t *testing.T) {
	t.Parallel()
	plan := testnet.Ledger("port")
	plan.Engine, plan.BlockMS = netfile.Comet, 100
	n := testnet.Start(t, plan, testnet.Ledger("bank"))
	port := n.Link("port", n.Token("port"))
	n.Until("the ledger serves", func() bool {
		_, err := port.Withdraw(n.Ctx, &ferryv1.WithdrawRequest{Service: "echo", Key: "unused"})
		return err == nil
	})
	var faults []func()
	for _, node := range n.Network.Ledger("port").Nodes {
		faults = append(faults, func() {
			n.Process(node.Name).Kill()
		}, func() {}, func() { n.Revive(node.Name) }, func() {})
	}
	sendThrough(t, n, port, faults...)
}

func TestReadsAreNeverOlderThanAnswers(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	_, err := n.Control("port").StaleReads(n.Ctx, &simv1.StaleReadsRequest{Share: 0.6, Blocks: 5})
	n.Must(err)
	for _, call := range echoes("k", 12) {
		_, err := port.Call(n.Ctx, &ferryv1.CallRequest{Call: call})
		n.Must(err)
		res, err := port.Lookup(n.Ctx, &ferryv1.LookupRequest{Service: "echo", Key: call.Key})
		if err != nil || res.Call.Index == 0 {
			t.Fatalf("look-up of a saved call: %v, %v", res, err)
		}
	}
}

func TestAQueryIsNotRefusedOnAnOlderStateThanAnswers(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	_, err := n.Control("port").StaleReads(n.Ctx, &simv1.StaleReadsRequest{Share: 0.5, Blocks: 5})
	n.Must(err)
	for _, call := range echoes("k", 12) {
		call.From = "desk"
		_, err := port.Call(n.Ctx, &ferryv1.CallRequest{Call: call})
		n.Must(err)
		// A new client has heard of no block, and so leaves the whole matter to the gateway.
		if _, err := n.Client("port").Query(n.Ctx, "desk", []byte("last is "+call.Key)); err != nil {
			t.Fatalf("after %s was saved: %v", call.Key, err)
		}
	}
}

func TestFloodLeavesRoomForOthersR8(t *testing.T) {
	t.Parallel()
	n, port := start(t, func(l *netfile.LedgerPlan) { l.BlockSteps, l.BlockMS = 400, 200 })
	control := n.Control("port")
	_, err := control.Halt(n.Ctx, &simv1.HaltRequest{Halted: true})
	n.Must(err)
	stream, err := port.CallStream(n.Ctx)
	n.Must(err)
	const flood = 20_000
	calls := append(echoes("k", flood), &ferryv1.Call{From: "desk", To: "bank/echo", Key: "quiet"})
	n.Must(stream.Send(&ferryv1.CallStreamRequest{Calls: calls}))

	saved, refused := 0, 0
	for saved+refused < len(calls) {
		res, err := stream.Receive()
		n.Must(err)
		for _, a := range res.Answers {
			if a.Fate == ferryv1.Fate_FATE_SAVED {
				saved++
				continue
			}
			f := a.Failure
			if a.Position == flood || a.Fate != ferryv1.Fate_FATE_REFUSED ||
				f.Cause != ferryv1.Cause_CAUSE_GATEWAY_FULL || f.Retry != ferryv1.Retry_RETRY_SAME_KEY ||
				f.RetryAfterMs == 0 {
				t.Fatalf("answer %v", a)
			}
			// Refusals come while the ledger makes no block.
			if refused++; a.Position == flood-1 {
				_, err = control.Halt(n.Ctx, &simv1.HaltRequest{})
				n.Must(err)
			}
		}
	}
	res, err := port.Call(n.Ctx, &ferryv1.CallRequest{Call: calls[flood-1]})
	if err != nil || res.Duplicate || res.Index != uint64(saved) {
		t.Errorf("a refused call, sent again after %d were saved: %v, %v", saved, res, err)
	}
}

func TestUnknownIsNeverReportedAsRefused(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	stream, err := port.CallStream(n.Ctx)
	n.Must(err)
	_, err = stream.Receive()
	n.Must(err)
	outcomes, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Live: true})
	n.Must(err)
	_, err = outcomes.Receive()
	n.Must(err)
	n.Process("port.node0").Kill()

	// Calls are accepted at first. Once the outage is plain, new ones are refused and the rest stay open.
	refusals := make(chan *ferryv1.Answer, 1)
	ended := make(chan error)
	go func() {
		ended <- drain(func() (any, error) {
			res, err := stream.Receive()
			if len(res.GetAnswers()) > 0 && len(refusals) == 0 {
				refusals <- res.Answers[0]
			}
			return nil, err
		})
	}()
	sent := 0
	n.Until("the gateway refuses", func() bool {
		sent++
		n.Must(stream.Send(&ferryv1.CallStreamRequest{Calls: echoes(fmt.Sprint(sent, "-"), 1)}))
		return len(refusals) > 0
	})
	if a := <-refusals; a.Position == 0 || a.Fate != ferryv1.Fate_FATE_REFUSED ||
		a.Failure.Cause != ferryv1.Cause_CAUSE_UNAVAILABLE {
		t.Errorf("first answer: %v", a)
	}
	// A stream that can get no more blocks ends, so that its app tries another gateway.
	wantFailure(t, drain(outcomes.Receive), connect.CodeUnavailable, ferryv1.Cause_CAUSE_UNAVAILABLE,
		ferryv1.Retry_RETRY_SAME_KEY)
	n.Must(n.Process("port.gateway0").Stop())
	wantFailure(t, <-ended, connect.CodeUnavailable, ferryv1.Cause_CAUSE_UNANSWERED, ferryv1.Retry_RETRY_SAME_KEY)
}

func TestGatewayServesAgainWhenItsLedgerReturns(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	outcomes, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Live: true})
	n.Must(err)
	_, err = outcomes.Receive()
	n.Must(err)
	n.Pause(n.Process("port.node0"))
	wantFailure(t, drain(outcomes.Receive), connect.CodeUnavailable, ferryv1.Cause_CAUSE_UNAVAILABLE,
		ferryv1.Retry_RETRY_SAME_KEY)
	n.Must(n.Process("port.node0").Signal(syscall.SIGCONT))
	if status, err := n.Client("port").Call(n.Ctx, client.Call{From: "echo", To: "bank/echo"}); err != nil ||
		status.Index != 1 {
		t.Errorf("after the pause: %v, %v", status, err)
	}
}
