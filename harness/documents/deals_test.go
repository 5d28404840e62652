package documents_test

import (
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

func TestEveryAnswerOfADealsSourceShowsItsLegsDocuments(t *testing.T) {
	t.Parallel()
	w := start(t, nil, plan("bank"))
	bill := w.upload(w.port, random(100))
	status := w.expectEnd(client.Call{From: "echo", Key: "d", Legs: []client.Leg{
		{To: "bank/echo"}, {To: "customs/echo", Attachments: bill},
	}}, 0, "")
	shown := map[string]*ferryv1.Deal{"Call": status.Deal}
	for res, err := range w.port.Outcomes(w.Ctx, &ferryv1.OutcomesRequest{}) {
		if w.Must(err); len(res.Outcomes) > 0 {
			shown["Outcomes"] = res.Outcomes[0].Deal
			break
		}
	}
	page, err := w.port.ListCalls(w.Ctx, &ferryv1.ListCallsRequest{Service: "echo"})
	w.Must(err)
	for _, call := range page.Calls {
		shown["ListCalls"] = call.Deal
	}
	for _, method := range []string{"Call", "Outcomes", "ListCalls"} {
		legs := shown[method].GetLegs()
		if len(legs) != 2 || len(legs[0].Attachments) != 0 || len(legs[1].Attachments) != 1 ||
			legs[1].Attachments[0].Id != bill[0].Id {
			t.Errorf("%s shows the legs %v, and only the second has %v", method, legs, bill)
		}
	}
}
