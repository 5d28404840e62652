package quota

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

// Upload is a request's body. It charges the token for each message's bytes from their arrival until the
// message is decoded. With no room it fails, since uploads that waited could each hold what another lacks.
type Upload struct {
	io.ReadCloser
	all *Allowance
	// Began is when the request arrived.
	Began time.Time
	// own is the token's part. It is set only while a message is being received.
	own     *atomic.Int64
	charged int64
	// Refused says that it failed for want of room, and Stalled that its client stopped in a message.
	Refused, Stalled atomic.Bool
	// level is set during each Read and after the last, and moved by each.
	level, moved atomic.Bool
}

type uploadKey struct{}

// WithUploads makes each request's body an Upload.
func WithUploads(all *Allowance, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := &Upload{ReadCloser: r.Body, all: all, Began: time.Now()}
		r = r.WithContext(context.WithValue(r.Context(), uploadKey{}, body))
		r.Body = body
		next.ServeHTTP(w, r)
	})
}

func (u *Upload) Read(into []byte) (int, error) {
	u.level.Store(true)
	n, err := u.ReadCloser.Read(into)
	u.moved.Store(true)
	u.level.Store(err != nil)
	if errors.Is(err, rpcserver.ErrStalled) {
		u.Stalled.Store(true)
	}
	if u.own == nil || n == 0 {
		return n, err
	}
	u.charged += int64(n)
	if !u.all.Take(u.own, int64(n)) {
		u.Refused.Store(true)
		return 0, errUploadsFull
	}
	return n, err
}

// IsHeldBack reports whether the body has been left unread since this was last asked. Its connection then keeps what
// arrives, up to the stream's window.
func (u *Upload) IsHeldBack() bool { return !u.level.Load() && !u.moved.Swap(false) }

// UploadOf returns the body of a request that came through WithUploads.
func UploadOf(ctx context.Context) *Upload { return ctx.Value(uploadKey{}).(*Upload) }

// Meter returns the request's stream, whose messages are now charged to a token's own part.
func (u *Upload) Meter(stream connect.ServerStream, own *atomic.Int64) connect.ServerStream {
	return meteredStream{stream, u, own}
}

// meteredStream charges each message that it receives.
type meteredStream struct {
	connect.ServerStream
	body *Upload
	own  *atomic.Int64
}

func (s meteredStream) Receive(message any) error {
	s.body.own = s.own
	defer func() {
		s.body.all.GiveBack(s.own, s.body.charged)
		s.body.own, s.body.charged = nil, 0
	}()
	return s.ServerStream.Receive(message)
}
