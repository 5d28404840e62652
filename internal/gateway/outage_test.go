package gateway_test

import (
	"fmt"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

func TestOnlyACallThatTheLedgerWouldSaveWaitsForADeadPeerP5(t *testing.T) {
	t.Parallel()
	n, link := start(t)
	patient := func(key string) *ferryv1.Call {
		call := echo(key)
		call.TimeoutMs = 55_000
		return call
	}
	send := func(calls ...*ferryv1.Call) []*ferryv1.Answer {
		res, err := link.CallBatch(n.Ctx, &ferryv1.CallBatchRequest{Calls: calls})
		n.Must(err)
		return res.Answers
	}
	n.Process("bank.node0").Kill()
	send(append(echoes("open", 20), patient("saved"))...)
	_, err := link.Withdraw(n.Ctx, &ferryv1.WithdrawRequest{Service: "echo", Key: "withdrawn"})
	n.Must(err)

	// A batch with several callees is answered, though one of them is down.
	batches := 0
	n.Until("bank has no room", func() bool {
		batches++
		nowhere := &ferryv1.Call{From: "echo", To: "nowhere/echo", Key: "stray"}
		failure := send(patient(fmt.Sprint("tied", batches)), nowhere)[0].Failure
		if failure != nil && failure.Cause != ferryv1.Cause_CAUSE_BACKPRESSURE {
			t.Fatalf("the call for bank gets %v", failure)
		}
		return failure != nil
	})

	other, stranger := patient("saved"), patient("stranger")
	other.Payload, stranger.From = []byte("other"), "nobody"
	// One call a second goes to a silent peer in any case, so these stand behind more than a request outlasts.
	many := func(prefix string) (calls []*ferryv1.Call) {
		for i := range 100 {
			calls = append(calls, patient(fmt.Sprint(prefix, i)))
		}
		return calls
	}
	conflicts := many("other")
	for _, call := range conflicts {
		call.Key = "saved"
	}
	answers := send(append(conflicts, patient("saved"), other, patient("withdrawn"), stranger)...)[len(conflicts):]
	if !answers[0].Duplicate {
		t.Errorf("a resend gets %v", answers[0])
	}
	for i, want := range []ferryv1.Cause{
		ferryv1.Cause_CAUSE_CONFLICT, ferryv1.Cause_CAUSE_WITHDRAWN, ferryv1.Cause_CAUSE_NOT_FOUND,
	} {
		if got := answers[i+1].Failure; got.GetCause() != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	n.OK("admin", "peer", "suspend", "port", "bank")
	for _, answer := range send(many("late")...) {
		if answer.Failure.GetCause() != ferryv1.Cause_CAUSE_CLOSED {
			t.Fatalf("a call to a suspended peer gets %v", answer)
		}
	}
}
