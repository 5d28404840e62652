package front

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

const (
	// heartbeatEvery is well within the minute after which proxies commonly close a silent response. Not all count
	// HTTP/2's pings.
	heartbeatEvery = 15 * time.Second
	// A stream that has had no outcome for quietAfter reports only one block in each quietReportEvery. Thousands may be
	// open, and a response costs far more than finding that a block has nothing for one.
	quietAfter       = 10 * time.Second
	quietReportEvery = 5 * time.Second
)

// WithHeartbeats makes each stream that has nothing to say repeat where it stands, neither too seldom nor too often.
func WithHeartbeats(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if spec.StreamType&connect.StreamTypeServer == 0 {
			return next(ctx, spec, stream)
		}
		s := &beatingStream{ServerStream: stream}
		defer s.end()
		return next(ctx, spec, s)
	}
}

type beatingStream struct {
	connect.ServerStream

	// mu is held during each send, so that a heartbeat's cursor is never behind a response before it.
	mu sync.Mutex
	// timer sends next, unless that is nil. There is none until the first response, before which an error must still
	// get its own status.
	timer          *time.Timer
	next           any
	sentAt, newsAt time.Time
}

func (s *beatingStream) Send(response any) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	report, _ := response.(*ferryv1.OutcomesResponse)
	wait := quietReportEvery - time.Since(s.sentAt)
	switch {
	case s.timer == nil:
		s.timer, s.newsAt = time.AfterFunc(heartbeatEvery, s.beat), time.Now()
	case report == nil || len(report.Outcomes) > 0:
		s.newsAt = time.Now()
	case time.Since(s.newsAt) > quietAfter && wait > 0:
		s.next = response
		s.timer.Reset(wait)
		return nil
	}
	return s.send(response)
}

func (s *beatingStream) send(response any) error {
	s.timer.Stop()
	err := s.ServerStream.Send(response)
	s.next, s.sentAt = heartbeatAfter(response), time.Now()
	s.timer.Reset(heartbeatEvery)
	return err
}

func (s *beatingStream) beat() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next != nil {
		_ = s.send(s.next) // A broken stream ends its handler's context too.
	}
}

func (s *beatingStream) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next = nil; s.timer != nil {
		s.timer.Stop()
	}
}

// heartbeatAfter returns a response that is like a stream's first, and so has no news for any client.
func heartbeatAfter(response any) any {
	switch response := response.(type) {
	case *ferryv1.OutcomesResponse:
		return &ferryv1.OutcomesResponse{Cursor: response.Cursor}
	case *ferryv1.VerdictsResponse:
		return &ferryv1.VerdictsResponse{Cursor: response.Cursor}
	case *ferryv1.LogsResponse:
		return &ferryv1.LogsResponse{Cursor: response.Cursor}
	case *ferryv1.OffersResponse:
		return &ferryv1.OffersResponse{}
	case *ferryv1.DownloadResponse:
		return &ferryv1.DownloadResponse{}
	case *ferryv1.EarlyVerdictsResponse:
		return &ferryv1.EarlyVerdictsResponse{}
	case *ferryv1.CallStreamResponse:
		return &ferryv1.CallStreamResponse{}
	}
	panic("gateway: a stream has no heartbeat")
}
