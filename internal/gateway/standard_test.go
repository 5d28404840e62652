package gateway_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestHealthWatchersKeepOutNeitherProbesNorApps(t *testing.T) {
	t.Parallel()
	const connections, each, places = 6, 200, 1024
	n := testnet.Start(t, testnet.Ledger("port"))
	answers := map[codes.Code]int{}
	var health healthv1.HealthClient
	for range connections {
		conn, err := grpc.NewClient(n.Gateways("port")[0].Address,
			grpc.WithTransportCredentials(credentials.NewTLS(trustGateway(n))))
		n.Must(err)
		t.Cleanup(func() { _ = conn.Close() })
		health = healthv1.NewHealthClient(conn)
		for range each {
			watch, err := health.Watch(n.Ctx, &healthv1.HealthCheckRequest{})
			n.Must(err)
			_, err = watch.Recv()
			answers[status.Code(err)]++
		}
	}
	if answers[codes.OK] != places || answers[codes.Unimplemented] != connections*each-places {
		t.Errorf("the watchers heard %v", answers)
	}
	if _, err := health.Check(n.Ctx, &healthv1.HealthCheckRequest{}); err != nil {
		t.Errorf("a probe: %v", err)
	}
}
