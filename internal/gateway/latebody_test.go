package gateway_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestALookupWhoseBodyComesAfterItsTokenIsRevokedIsRefused(t *testing.T) {
	t.Parallel()
	const body, proceed = `{"key": "k"}`, "HTTP/1.1 100 Continue\r\n\r\n"
	n, _ := start(t)
	setToken(n, "leaked", "echo")
	conn, err := tls.Dial("tcp", n.Gateways("port")[0].Address, trustGateway(n))
	n.Must(err)
	defer conn.Close()
	deadline, _ := n.Ctx.Deadline()
	n.Must(conn.SetDeadline(deadline))
	_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer leaked\r\n"+
		"Content-Type: application/json\r\nContent-Length: %d\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n",
		ferryv1connect.GatewayServiceLookupProcedure, len(body))
	n.Must(err)
	// The gateway asks for the body once it has accepted the token.
	asked := make([]byte, len(proceed))
	if _, err := io.ReadFull(conn, asked); string(asked) != proceed {
		t.Fatalf("the gateway says %q: %v", asked, err)
	}

	n.Admin("port", registry.Change{RemoveToken: "leaked"})
	leaked := n.Link("port", "leaked")
	n.Until("the gateway refuses the token", func() bool {
		return connect.CodeOf(errorOf(leaked.Info(n.Ctx, &ferryv1.InfoRequest{}))) == connect.CodeUnauthenticated
	})
	_, err = io.WriteString(conn, body)
	n.Must(err)
	if answer, err := io.ReadAll(conn); !strings.Contains(string(answer), "the token has been revoked") {
		t.Errorf("the answer is %q: %v", answer, err)
	}
}
