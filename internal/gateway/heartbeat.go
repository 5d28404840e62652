package gateway

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// heartbeatEvery is how often a stream is looked at. It is then silent for twice as long at most, which is a third
// of the minute after which proxies commonly close a response. Not all count HTTP/2's pings.
const heartbeatEvery = 10 * time.Second

// withHeartbeats makes each stream that has nothing to say repeat where it stands.
func withHeartbeats(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if spec.StreamType&connect.StreamTypeServer == 0 {
			return next(ctx, spec, stream)
		}
		s := &beatingStream{ServerStream: stream}
		done := make(chan struct{})
		var beating sync.WaitGroup
		beating.Go(func() { s.beatUntil(done) })
		defer beating.Wait()
		defer close(done)
		return next(ctx, spec, s)
	}
}

type beatingStream struct {
	connect.ServerStream

	// mu is held during each send, so that a heartbeat's cursor is never behind a response before it.
	mu sync.Mutex
	// heartbeat is nil until the first response, before which an error must still get its own status.
	heartbeat any
	// spoke says that there was a response since the last look.
	spoke bool
}

func (s *beatingStream) Send(response any) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heartbeat, s.spoke = heartbeatAfter(response), true
	return s.ServerStream.Send(response)
}

// heartbeatAfter returns a response that is like a stream's first, and so has no news for any client.
func heartbeatAfter(response any) any {
	switch response := response.(type) {
	case *ferryv1.OutcomesResponse:
		return &ferryv1.OutcomesResponse{Cursor: response.Cursor}
	case *ferryv1.VerdictsResponse:
		return &ferryv1.VerdictsResponse{Cursor: response.Cursor}
	case *ferryv1.OffersResponse:
		return &ferryv1.OffersResponse{}
	case *ferryv1.CallStreamResponse:
		return &ferryv1.CallStreamResponse{}
	}
	panic("gateway: a stream has no heartbeat")
}

func (s *beatingStream) beatUntil(done <-chan struct{}) {
	looks := time.NewTicker(heartbeatEvery)
	defer looks.Stop()
	for {
		select {
		case <-done:
			return
		case <-looks.C:
			s.beatIfQuiet()
		}
	}
}

func (s *beatingStream) beatIfQuiet() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.spoke && s.heartbeat != nil {
		_ = s.ServerStream.Send(s.heartbeat) // A broken stream ends its handler's context too.
	}
	s.spoke = false
}
