package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/connect"
)

// A gateway passes over call 1 and offers call 2. It fails before the pass counts, and the pair goes to another copy.
func TestACallThatWasPassedOverIsNotOfferedLateByAnotherCopy(t *testing.T) {
	offered := make(chan uint64, 4)
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct{ Data data }
		_ = json.NewDecoder(r.Body).Decode(&request)
		offered <- request.Data.Index
		fmt.Fprint(w, `{"vote": "accept"}`)
	}))
	defer service.Close()
	cfg := &Config{URL: service.URL, Config: connect.Config{Connections: 1}}
	e, err := newEndpoint(cfg)
	if err != nil {
		t.Fatal(err)
	}
	offer := func(k *connector, lasts time.Duration, index, passed uint64) {
		ctx, cancel := context.WithTimeout(t.Context(), lasts)
		defer cancel()
		run := &ferryv1.Run{Pair: new(ferryv1.Pair), Offers: []*ferryv1.Offer{{Index: index, Passed: passed}}}
		_, _ = k.vote(ctx, run, &connect.Setback{Retries: connect.NewRetries(1)})
	}
	second := &connector{Config: cfg, ctx: t.Context(), endpoint: e}
	offer(&connector{Config: cfg, ctx: t.Context(), endpoint: e}, 10*behindPause, 2, 1)
	offer(second, time.Minute, 1, 0)
	offer(second, time.Minute, 2, 0)
	go second.pair("").decided.Store(3)
	offer(second, time.Minute, 4, 3)
	var order []uint64
	for len(offered) > 0 {
		order = append(order, <-offered)
	}
	if !slices.Equal(order, []uint64{1, 2, 4}) {
		t.Errorf("the service was offered the calls %v", order)
	}
}
