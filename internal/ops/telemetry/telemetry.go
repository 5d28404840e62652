// Package telemetry serves a process's metrics, health, readiness and profiles over plain HTTP.
//
// It answers without authentication, so it holds no secrets and no call's content. Profiles, which
// cost CPU to take, are served only by a listener on loopback.
package telemetry

import (
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewater.example/ferry/internal/transport/listen"
)

// Server answers /metrics, /healthz, /readyz and /debug/pprof/.
type Server struct {
	// Registry starts with the Go runtime's and the process's metrics.
	Registry *prometheus.Registry

	ready               atomic.Bool
	reason, stuck, halt atomic.Value
	address             string
	server              *http.Server
	serving             sync.WaitGroup
}

// Start serves on address until Close. The server starts out not ready.
func Start(address string) (*Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("serve metrics: %w", err)
	}
	s := &Server{Registry: prometheus.NewRegistry(), address: listener.Addr().String()}
	s.Registry.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	mux := http.NewServeMux()
	mux.Handle("GET /metrics",
		promhttp.HandlerFor(s.Registry, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: 4}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.serveReadiness)
	if listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	s.server, listener = listen.Pages(listener, mux)
	s.serving.Go(func() { _ = s.server.Serve(listener) }) // only Close ends it
	return s, nil
}

func (s *Server) serveReadiness(w http.ResponseWriter, _ *http.Request) {
	stuck, _ := s.stuck.Load().(string)
	reason, _ := s.reason.Load().(string)
	halt, _ := s.halt.Load().(string)
	switch {
	case stuck != "":
		http.Error(w, "not ready: a handler has not returned: "+stuck, http.StatusServiceUnavailable)
	case !s.ready.Load():
		http.Error(w, strings.TrimSuffix("not ready: "+reason, ": "), http.StatusServiceUnavailable)
	case halt != "":
		http.Error(w, "not ready: "+halt, http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ready")
	}
}

// Address is the host and port that the server listens on.
func (s *Server) Address() string { return s.address }

// SetReady sets the answer of /readyz.
func (s *Server) SetReady(ready bool) { s.ready.Store(ready) }

// SetReason adds to the answer of /readyz while the process is not ready.
func (s *Server) SetReason(reason string) { s.reason.Store(reason) }

// SetStuck makes /readyz fail and name a run of a handler, unless that is empty.
func (s *Server) SetStuck(run string) { s.stuck.Store(run) }

// SetHalt makes /readyz fail with a sentence although the process serves, unless that is empty.
func (s *Server) SetHalt(sentence string) { s.halt.Store(sentence) }

// Close stops the server.
func (s *Server) Close() error {
	defer s.serving.Wait()
	return s.server.Close()
}
