package offer

import (
	"context"
	"io"
	"net/http"
	"time"

	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
)

// A copy's signs of life queue behind a vote on the same connection. Until that vote is whole it names no copy, so its
// bytes count as heard for the streams of its connection (W5).

type connectionKey struct{}

// WithArrivals lets streams hear the votes that are still on their way in.
func (srv *Server) WithArrivals(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case ferryv1connect.GatewayServiceOffersProcedure:
			r = r.WithContext(context.WithValue(r.Context(), connectionKey{}, r.RemoteAddr))
		case ferryv1connect.GatewayServiceVoteProcedure:
			watched := *r
			watched.Body = &arrivingVote{r.Body, &srv.offering, r.RemoteAddr, time.Now()}
			r = &watched
		}
		next.ServeHTTP(w, r)
	})
}

type arrivingVote struct {
	io.ReadCloser
	offering   *offering
	connection string
	began      time.Time
}

// Read leaves a quick vote to speak for its own copy, since a proxy may put several copies on one connection.
func (v *arrivingVote) Read(into []byte) (int, error) {
	n, err := v.ReadCloser.Read(into)
	if n > 0 && time.Since(v.began) >= slowMessage {
		for _, s := range v.offering.sharedOn(v.connection) {
			s.mu.Lock()
			s.desk.hear(time.Now())
			s.mu.Unlock()
		}
	}
	return n, err
}

// sharedOn returns the streams of shared copies that a connection carries.
func (o *offering) sharedOn(connection string) (found []*stream) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, streams := range o.streams {
		for _, s := range streams {
			if s.shared && s.connection == connection {
				found = append(found, s)
			}
		}
	}
	return found
}
