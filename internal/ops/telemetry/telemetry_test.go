package telemetry_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/ops/telemetry"
)

func TestEndpoints(t *testing.T) {
	server, err := telemetry.Start("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	expect := func(path string, status int, text string) {
		t.Helper()
		response, err := http.Get("http://" + server.Address() + path)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != status ||
			!strings.Contains(string(body), text) {
			t.Errorf("%s: %d %.80q, want %d with %q", path, response.StatusCode, body, status, text)
		}
	}
	expect("/healthz", http.StatusOK, "ok")
	expect("/readyz", http.StatusServiceUnavailable, "not ready")
	server.SetReady(true)
	server.SetHalt("no block")
	expect("/readyz", http.StatusServiceUnavailable, "not ready: no block")
	server.SetHalt("")
	expect("/readyz", http.StatusOK, "ready")
	expect("/metrics", http.StatusOK, "go_goroutines")
	expect("/debug/pprof/goroutine?debug=1", http.StatusOK, "goroutine profile")
	if err := server.Close(); err != nil {
		t.Error(err)
	}
}
