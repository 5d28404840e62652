package archive

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// mostErrorBytes is far above the size of a store's error.
const mostErrorBytes = 64 << 10

// stallLimit ends a transfer that has stopped. One that is only slow may take as long as it needs. Tests shorten it.
var stallLimit = 20 * time.Second

// transport carries requests to a store, past whatever stands in front of it.
type transport struct{ http.RoundTripper }

func newTransport(secure bool) (http.RoundTripper, error) {
	plain, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	dial, limit := plain.DialContext, stallLimit
	plain.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, limit}, nil
	}
	return transport{plain}, nil
}

// RoundTrip reports a 404 that is not the store's own as a bad gateway. A router answers so while it has no
// backend, and the library would take that for a missing object.
func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusNotFound {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, mostErrorBytes))
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	if !bytes.Contains(body, []byte("<Code>")) {
		response.StatusCode = http.StatusBadGateway
	}
	return response, nil
}

// watchedConn fails once nothing has moved either way for a time.
type watchedConn struct {
	net.Conn
	limit time.Duration
}

func (c watchedConn) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.limit)) // It fails only on a closed connection, as the read then does.
	return c.Conn.Read(buffer)
}

func (c watchedConn) Write(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.limit))
	return c.Conn.Write(buffer)
}
