package offer

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestACopyIsHeardWhileItsVoteArrivesW5(t *testing.T) {
	const own, other = "copy:1", "copy:2"
	for name, test := range map[string]struct {
		from, body string
		silent     bool
	}{
		"its own":        {own, "......", false},
		"another's":      {other, "......", true},
		"one that stops": {own, "..", true},
	} {
		t.Run(name, func(t *testing.T) {
			r := besideTheDead(t, 1, true)
			serve := func(path, from string, handle func(*http.Request)) {
				req := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, strings.NewReader(test.body))
				req.RemoteAddr = from
				next := http.HandlerFunc(func(_ http.ResponseWriter, req *http.Request) { handle(req) })
				r.WithArrivals(next).ServeHTTP(httptest.NewRecorder(), req)
			}
			var s *stream
			serve(ferryv1connect.GatewayServiceOffersProcedure, own, func(req *http.Request) {
				s = r.newStream(req.Context(), &registry.Service{Name: r.service},
					&ferryv1.OffersRequest{Concurrency: 1, Shared: true})
			})
			s.crew = r.crew
			defer s.offering.add(s)()
			synctest.Test(t, func(t *testing.T) {
				s.desk.hand(&handed{pair: r.waiting, open: []uint64{1}}, time.Now())
				serve(ferryv1connect.GatewayServiceVoteProcedure, test.from, func(req *http.Request) {
					for range 6 {
						time.Sleep(longestSilence / 2)
						_, _ = req.Body.Read(make([]byte, 1))
					}
				})
				if ops := s.ifSilent(time.Now()); len(ops) > 0 != test.silent {
					t.Errorf("the stream submits %d operations", len(ops))
				}
			})
		})
	}
}
