package gateway_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/netfile"
)

// paced applies one callback in each half of a second.
var paced = contract.Contract{Callback: func(ctx contract.Context, _ contract.Outcome) error {
	turn := strconv.FormatInt(ctx.Now().UnixMilli()/500, 10)
	if string(ctx.Get("turn")) == turn {
		return contract.ErrNotReady
	}
	ctx.Set("turn", []byte(turn))
	return nil
}}

func TestOutcomesThatTrickleThroughAnOutageAreNoOverloadP5(t *testing.T) {
	t.Parallel()
	const slowCalls = 160
	n, port := start(t, func(l *netfile.LedgerPlan) {
		l.Services = append(l.Services, netfile.Service{Name: "paced", Contract: "paced"})
	})
	send := func(calls []*ferryv1.Call) (answers []*ferryv1.Answer) {
		res, _ := port.CallBatch(n.Ctx, &ferryv1.CallBatchRequest{Calls: calls})
		return res.GetAnswers()
	}
	status := func() *ferryv1.PairStatus {
		res, err := port.Pairs(n.Ctx, &ferryv1.PairsRequest{Pairs: []*ferryv1.Pair{{From: "paced", To: "bank/echo"}}})
		if err != nil {
			return nil
		}
		return res.Pairs[0]
	}
	slow := echoes("slow", slowCalls)
	for _, call := range slow {
		call.From = "paced"
	}
	n.Until("the slow calls are saved", func() bool { send(slow); return status().GetOutbound() == slowCalls })
	n.Until("their receipts have come", func() bool { return status().GetReceived() == slowCalls })
	n.Process("relay-0").Kill()

	for i := 0; status().GetCallback() < slowCalls; i++ {
		n.Must(n.Ctx.Err())
		for _, answer := range send(echoes(fmt.Sprint(i, "-"), 10)) {
			if why := answer.GetFailure().GetMessage(); strings.Contains(why, "more slowly") {
				t.Fatal(why)
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
}
