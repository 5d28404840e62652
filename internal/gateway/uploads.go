package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/transport/rpcserver"
)

var errUploadsFull = errors.New("no room for the upload")

// upload is a request's body. It charges the token for each message's bytes from their arrival until the
// message is decoded. With no room it fails, since uploads that waited could each hold what another lacks.
type upload struct {
	io.ReadCloser
	all   *allowance
	began time.Time
	// own is the token's part. It is set only while a message is being received.
	own     *atomic.Int64
	charged int64
	// refused says that it failed for want of room, and stalled that its client stopped in a message.
	refused, stalled atomic.Bool
}

type uploadKey struct{}

func (g *gateway) withUpload(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := &upload{ReadCloser: r.Body, all: &g.uploads, began: time.Now()}
		r = r.WithContext(context.WithValue(r.Context(), uploadKey{}, body))
		r.Body = body
		next.ServeHTTP(w, r)
	})
}

func (u *upload) Read(into []byte) (int, error) {
	n, err := u.ReadCloser.Read(into)
	if errors.Is(err, rpcserver.ErrStalled) {
		u.stalled.Store(true)
	}
	if u.own == nil || n == 0 {
		return n, err
	}
	u.charged += int64(n)
	if !u.all.take(u.own, int64(n)) {
		u.refused.Store(true)
		return 0, errUploadsFull
	}
	return n, err
}

// meteredStream charges each message that it receives.
type meteredStream struct {
	connect.ServerStream
	body *upload
	own  *atomic.Int64
}

func (s meteredStream) Receive(message any) error {
	s.body.own = s.own
	defer func() {
		s.body.all.giveBack(s.own, s.body.charged)
		s.body.own, s.body.charged = nil, 0
	}()
	return s.ServerStream.Receive(message)
}
