package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestDoctorAndTheMetricsWarnOfACertificateThatEndsWithinTheHour(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port"))
	in, err := inspect.Open(n.Network, n.Layout)
	n.Must(err)
	defer in.Close()
	troubles := func() []inspect.Finding { return in.Snapshot(n.Ctx).Ledger("port").Troubles }
	if found := troubles(); len(found) > 0 {
		t.Fatalf("with no ordinary certificate it finds %v", found)
	}

	end := serveOrdinarily(t, n, "https://app.example.com").NotAfter.UTC().Format(time.RFC3339)
	n.Until("the certificate is named", func() bool {
		found := troubles()
		return len(found) == 1 && found[0].Kind == inspect.ExpiringCertificate && found[0].Subject == "port.gateway0" &&
			strings.Contains(found[0].Problem, end)
	})
	response, err := http.Get("http://" + n.Process("port.gateway0").Telemetry() + "/metrics")
	n.Must(err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	n.Must(err)
	if !strings.Contains(string(metrics), "\nferry_gateway_certificate_expiring 1\n") {
		t.Error("the metrics do not say that it is expiring")
	}
}
