package gateway_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// trustGateway is the TLS of a client that has the certificate of port's gateway.
func trustGateway(n *testnet.Net) *tls.Config {
	certificate, err := os.ReadFile(n.Layout.Certificate("port.gateway0"))
	n.Must(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return &tls.Config{RootCAs: roots}
}

func TestHalfSentRequestsAreAnsweredAndClosed(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	// sendHalf returns a function that waits for the answer.
	sendHalf := func(token string) func() string {
		conn, err := tls.Dial("tcp", n.Gateways("port")[0].Address, trustGateway(n))
		n.Must(err)
		t.Cleanup(func() { conn.Close() })
		deadline, _ := n.Ctx.Deadline()
		n.Must(conn.SetDeadline(deadline))
		_, err = fmt.Fprintf(conn,
			"POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Type: "+
				"application/json\r\nContent-Length: 99\r\n\r\n{",
			ferryv1connect.GatewayServiceCallProcedure, token)
		n.Must(err)
		return func() string {
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			n.Must(err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			if n.Must(err); !response.Close {
				t.Errorf("the connection is kept after %s", body)
			}
			return string(body)
		}
	}
	open := func() float64 { return n.Metric("port.gateway0", "ferry_gateway_open_requests") }
	stalled := sendHalf(n.Token("port"))
	n.Until("the request is open", func() bool { return open() == 1 })

	if answer := sendHalf("wrong")(); !strings.Contains(answer, "CAUSE_BAD_TOKEN") || open() != 1 {
		t.Errorf("a bad token must be refused before any deadline has passed: %s", answer)
	}
	_, err := port.Call(n.Ctx, &ferryv1.CallRequest{Call: echo("beside it")})
	n.Must(err)
	if answer := stalled(); !strings.Contains(answer, "did not arrive in time") ||
		!strings.Contains(answer, "RETRY_SAME_KEY") {
		t.Errorf("the stalled request was answered with %s", answer)
	}
	n.Until("the request is over", func() bool { return open() == 0 })
}
