package front

import (
	"crypto/tls"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/health/grpc_health_v1"

	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/registry"
)

// A certificate is expiring in the last fifth of its life, by when any renewal is overdue, but for no longer than this.
const expiryNotice = 14 * 24 * time.Hour

// withExpiry tells doctor and the metrics when the ordinary certificate nears its end. choose is nil if there is none.
func withExpiry(
	choose func(*tls.ClientHelloInfo) *tls.Certificate, metrics prometheus.Registerer, next http.Handler,
) http.Handler {
	expiring := func() (end time.Time, near bool) {
		if choose == nil {
			return time.Time{}, false
		}
		leaf := choose(new(tls.ClientHelloInfo)).Leaf // what a client without Ed25519 gets
		return leaf.NotAfter, time.Until(leaf.NotAfter) < min(expiryNotice, leaf.NotAfter.Sub(leaf.NotBefore)/5)
	}
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ferry_gateway_certificate_expiring", Help: "1 while the ordinary certificate is near or past its end.",
	}, func() float64 {
		if _, near := expiring(); near {
			return 1
		}
		return 0
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == grpc_health_v1.Health_Check_FullMethodName {
			w.Header().Set(rpc.RulesHeader, strconv.Itoa(registry.NewestRules))
			if end, near := expiring(); near {
				w.Header().Set(rpc.ExpiryHeader, end.UTC().Format(time.RFC3339))
			}
		}
		next.ServeHTTP(w, r)
	})
}
