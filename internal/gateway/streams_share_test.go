package gateway_test

import (
	"crypto/tls"
	"net/http"
	"testing"
)

// Many clients make only one connection, and queue what it has no stream for.
func TestP5AConnectionHasStreamsBeyondOnePeersWaits(t *testing.T) {
	t.Parallel()
	const onePeersWaits = 1 << 15
	n, _ := start(t)
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP2(true)
	address := n.Gateways("port")[0].Address
	conn, err := transport.NewClientConn(n.Ctx, "https", address)
	n.Must(err)
	defer conn.Close()
	// The server's settings come before any answer.
	req, err := http.NewRequestWithContext(n.Ctx, http.MethodGet, "https://"+address, nil)
	n.Must(err)
	res, err := conn.RoundTrip(req)
	n.Must(err)
	n.Must(res.Body.Close())
	if free := conn.Available(); free < 2*onePeersWaits {
		t.Errorf("it has %d streams", free)
	}
}
