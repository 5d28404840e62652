package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func haltLedger(n *testnet.Net, ledger string, halted bool) {
	_, err := n.Control(ledger).Halt(n.Ctx, &simv1.HaltRequest{Halted: halted})
	n.Must(err)
}

// The source makes no block from before the call is decided until each way of asking has its answer.
func TestAVerdictIsHeardBeforeTheSourceHasABlockForIt(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	streamed := make(chan *ferryv1.EarlyVerdict, 1000)
	go func() {
		for verdict, err := range port.EarlyVerdicts(n.Ctx, "desk") {
			if err == nil {
				streamed <- verdict
			}
		}
	}()
	n.Until("the stream is open", func() bool {
		_, err := port.Call(n.Ctx, echo("first"))
		n.Must(err)
		return len(streamed) > 0
	})

	haltLedger(n, "bank", true)
	call := echo("wheat")
	call.Key = "early"
	saved, err := port.Send(n.Ctx, call)
	n.Must(err)
	link, heard := n.Link("port", n.Token("port")), make(chan *ferryv1.EarlyVerdict, 2)
	busy := func() float64 { return n.Metric("port.gateway0", "ferry_gateway_open_requests") }
	idle := busy()
	go func() {
		verdict, _ := port.AwaitVerdict(n.Ctx, "desk", saved)
		heard <- verdict
	}()
	go func() {
		other := &ferryv1.Call{From: "desk", To: "bank/echo", Key: "other", Text: "rye"}
		res, _ := link.Call(n.Ctx, &ferryv1.CallRequest{Call: other, Wait: true, EarlyVerdict: true})
		heard <- res.GetEarlyVerdict()
	}()
	n.Until("both requests wait", func() bool {
		status, err := port.Lookup(n.Ctx, "desk", "other")
		return err == nil && status.Stage == ferryv1.Stage_STAGE_SAVED && busy() >= idle+2
	})
	haltLedger(n, "port", true)
	haltLedger(n, "bank", false)

	var got []string
	for len(got) < 4 {
		var v *ferryv1.EarlyVerdict
		select {
		case v = <-heard:
		case v = <-streamed:
		case <-n.Ctx.Done():
			t.Fatalf("only %q were heard", got)
		}
		if string(v.GetResult()) != "first" {
			got = append(got, fmt.Sprintf("%s %v %s %s", v.GetKey(), v.GetVerdict(), v.GetResult(), v.GetText()))
		}
	}
	slices.Sort(got)
	want := []string{
		"early VERDICT_EXECUTED wheat ", "early VERDICT_EXECUTED wheat ", "other VERDICT_EXECUTED  rye",
		"other VERDICT_EXECUTED rye ",
	}
	status, err := port.Lookup(n.Ctx, "desk", "early")
	if n.Must(err); !slices.Equal(got, want) || status.Stage != ferryv1.Stage_STAGE_SAVED {
		t.Errorf("the verdicts are %q, and the call is %v", got, status.Stage)
	}

	haltLedger(n, "port", false)
	_, err = port.Await(n.Ctx, "desk", saved)
	n.Must(err)
	late, err := port.AwaitVerdict(n.Ctx, "desk", saved)
	if n.Must(err); string(late.Result) != "wheat" {
		t.Errorf("once it has settled, the verdict is %v", late)
	}
	n.Expect("call port/desk bank/echo oats --verdict", 0, "verdict executed", "oats", "may not be applied")
	n.Expect("call port/desk bank/absent --verdict", 1, "unknown service")
	n.Expect("call port/desk bank/echo --verdict --detach", 2)
}

// Calls begin at random moments, beside enough others that both ledgers keep their pace.
func BenchmarkEarlyVerdict(b *testing.B) {
	n, port := start(b, func(l *netfile.LedgerPlan) { l.Engine, l.BlockMS, l.FinalityMS = netfile.Comet, 250, 0 })
	type times struct{ verdict, outcome time.Duration }
	measure := func(ctx context.Context, lane uint8) (took times, err error) {
		began, call := time.Now(), client.Call{From: "desk", To: "bank/echo", Lane: lane, Payload: make([]byte, 2000)}
		saved, err := port.Send(ctx, call)
		if err == nil {
			_, err = port.AwaitVerdict(ctx, "desk", saved)
		}
		if took.verdict = time.Since(began); err == nil {
			_, err = port.Await(ctx, "desk", saved)
		}
		took.outcome = time.Since(began)
		return took, err
	}
	results, count := make(chan times), 0
	for tick := time.Tick(7 * time.Millisecond); b.Loop(); count++ {
		<-tick
		go func(lane uint8) {
			took, err := measure(n.Ctx, lane)
			if err != nil {
				b.Error(err)
			}
			results <- took
		}(uint8(count))
	}
	var verdicts, outcomes []time.Duration
	for range count {
		took := <-results
		verdicts, outcomes = append(verdicts, took.verdict), append(outcomes, took.outcome)
	}
	for name, waits := range map[string][]time.Duration{"verdict": verdicts, "outcome": outcomes} {
		slices.Sort(waits)
		b.ReportMetric(float64(waits[count/2].Milliseconds()), name+"-p50-ms")
		b.ReportMetric(float64(waits[count*99/100].Milliseconds()), name+"-p99-ms")
	}
}
