package front

import (
	"context"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
)

// The standard services need no token, so their requests are few, small and short.
const (
	maxStandardRequests = 256
	maxHealthWatchers   = 1024 // half of what the strangers' account holds
	maxStandardBytes    = 64 << 10
	standardLife        = 10 * time.Minute
)

// standard serves gRPC's own services, health and reflection, for probes and for tools such as grpcurl.
type standard struct {
	*grpc.Server
	health *health.Server
	// Each kind of request has its own places, so that long streams take none from probes.
	probes, watchers, reflections chan struct{}
}

func newStandard() *standard {
	s := &standard{
		Server: grpc.NewServer(), health: health.NewServer(), probes: make(chan struct{}, maxStandardRequests),
		watchers: make(chan struct{}, maxHealthWatchers), reflections: make(chan struct{}, maxStandardRequests),
	}
	grpc_health_v1.RegisterHealthServer(s, s.health)
	reflection.Register(s)
	s.setServing(false)
	return s
}

// GetServiceInfo adds the API, which another library serves, to what reflection lists.
func (s *standard) GetServiceInfo() map[string]grpc.ServiceInfo {
	services := maps.Clone(s.Server.GetServiceInfo())
	services[ferryv1connect.GatewayServiceName] = grpc.ServiceInfo{}
	services[ferryv1connect.DocumentServiceName] = grpc.ServiceInfo{}
	return services
}

func (s *standard) setServing(serving bool) {
	status := grpc_health_v1.HealthCheckResponse_NOT_SERVING
	if serving {
		status = grpc_health_v1.HealthCheckResponse_SERVING
	}
	s.health.SetServingStatus("", status)
	s.health.SetServingStatus(ferryv1connect.GatewayServiceName, status)
}

// before serves the requests for gRPC's own services, and passes the others on.
func (s *standard) before(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/grpc.") {
			next.ServeHTTP(w, r)
			return
		}
		places, refusal := s.reflections, connect.CodeResourceExhausted
		switch r.URL.Path {
		case grpc_health_v1.Health_Check_FullMethodName:
			places = s.probes
		case grpc_health_v1.Health_Watch_FullMethodName:
			// On this answer alone, gRPC's clients use the connection without watching it.
			places, refusal = s.watchers, connect.CodeUnimplemented
		}
		select {
		case places <- struct{}{}:
			defer func() { <-places }()
		default:
			_ = errorWriter.Write(w, r, connect.Errorf(refusal, "%d such requests are in progress", cap(places)))
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), standardLife)
		defer cancel()
		r = r.WithContext(ctx)
		r.Body = closableBody{http.MaxBytesReader(w, r.Body, maxStandardBytes), w}
		s.ServeHTTP(w, r)
	})
}

// closableBody ends a Read in progress when it is closed, which gRPC's server counts on.
type closableBody struct {
	io.Reader
	response http.ResponseWriter
}

func (b closableBody) Close() error {
	return http.NewResponseController(b.response).SetReadDeadline(time.Unix(1, 0))
}
