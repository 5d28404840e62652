package webhook

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestACallThatWasPassedOverIsNotOfferedLateByAnotherCopy(t *testing.T) {
	offered := make(chan uint64, 2)
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct{ Data data }
		_ = json.NewDecoder(r.Body).Decode(&request)
		offered <- request.Data.Index
		fmt.Fprint(w, `{"vote": "accept"}`)
	}))
	defer service.Close()
	cfg := &Config{URL: service.URL, Config: connect.Config{Connections: 1}}
	for _, index := range []uint64{2, 1} {
		e, err := newEndpoint(cfg)
		if err == nil {
			k := &connector{Config: cfg, ctx: t.Context(), endpoint: e}
			run := &ferryv1.Run{Pair: new(ferryv1.Pair), Offers: []*ferryv1.Offer{{Index: index}}}
			_, err = k.vote(t.Context(), run, &connect.Setback{Retries: connect.NewRetries(1)})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	var wrong error
	if len(offered) == 2 {
		wrong = fmt.Errorf("call %d was offered before call %d", <-offered, <-offered)
	}
	openbug.Shows(t, "A webhook's offers can come out of order when its pair changes copies", wrong)
}
