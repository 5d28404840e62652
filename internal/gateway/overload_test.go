package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/network/netfile"
)

func TestALedgerThatCannotKeepUpRefusesAndRecoversR8(t *testing.T) {
	t.Parallel()
	// The fixed limits are those of 76 blocks, and are never met.
	n, port := start(t, func(l *netfile.LedgerPlan) {
		l.BlockSteps, l.Services = 2000, append(l.Services, netfile.Service{Name: "bulk", Contract: "echo"})
	})
	stream, err := port.CallStream(n.Ctx)
	n.Must(err)
	const round = 1500
	var refusal *ferryv1.Failure
	// A block holds little over a round, which takes the ledger far longer than a block should. Four rounds are sent
	// for each response, so the queue grows. Slow runs past their service's limit get BACKPRESSURE.
	for sent := 0; refusal == nil; sent++ {
		calls := echoes(fmt.Sprint(sent, "-"), 4*round)
		for i, call := range calls {
			call.From = "bulk"
			if i%(round/10) == 0 {
				call.From, call.Payload = "desk", []byte("slow")
			}
		}
		n.Must(stream.Send(&ferryv1.CallStreamRequest{Calls: calls}))
		res, err := stream.Receive()
		n.Must(err)
		for _, a := range res.Answers {
			slowService := a.Position%(round/10) == 0 && a.Failure.GetCause() == ferryv1.Cause_CAUSE_BACKPRESSURE &&
				strings.Contains(a.Failure.Message, "Send handler is slow")
			switch {
			case a.Failure == nil || slowService:
			case a.Failure.Cause == ferryv1.Cause_CAUSE_GATEWAY_FULL:
				refusal = a.Failure
			default:
				t.Fatalf("call %d failed with %v", a.Position, a.Failure)
			}
		}
	}
	if refusal.Cause != ferryv1.Cause_CAUSE_GATEWAY_FULL || refusal.RetryAfterMs == 0 ||
		!strings.Contains(refusal.Message, "overloaded") {
		t.Fatalf("the refusal is %v", refusal)
	}
	_, err = port.Call(n.Ctx, &ferryv1.CallRequest{Call: echo("quiet"), Wait: true})
	n.Must(err)

	tries := 0
	n.Until("a large batch is saved whole", func() bool {
		tries++
		res, err := port.CallBatch(n.Ctx,
			&ferryv1.CallBatchRequest{Calls: echoes(fmt.Sprint("again", tries, "-"), 4*round)})
		n.Must(err)
		return res.Answers[4*round-1].Fate == ferryv1.Fate_FATE_SAVED
	})
}
