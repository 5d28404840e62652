package dial

import (
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
)

// get makes a request after the transport's connections have grown older.
func get(t *testing.T, transport http.RoundTripper, older time.Duration, url string) error {
	r := transport.(*renewing)
	r.made = r.made.Add(-older)
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	response, err := r.RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestABusyConnectionIsLeftAtItsAgeAndSoonAfterAFailure(t *testing.T) {
	var made atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/fail" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			made.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	transport := Renewing(new(http.Transport))
	for i, step := range []struct {
		older time.Duration
		path  string
		want  int64
	}{{0, "", 1}, {failedAge, "", 1}, {greatestAge, "/fail", 2}, {0, "", 2}, {failedAge, "", 3}, {failedAge, "", 3}} {
		if err := get(t, transport, step.older, server.URL+step.path); err != nil || made.Load() != step.want {
			t.Errorf("after step %d there were %d connections: %v", i, made.Load(), err)
		}
	}
}

func TestAnAuthorityThatIsAddedLaterIsTrusted(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	file := filepath.Join(t.TempDir(), "authorities.pem")
	t.Setenv("SSL_CERT_FILE", file)
	transport := Renewing(new(http.Transport))
	if get(t, transport, 0, server.URL) == nil {
		t.Fatal("an unknown authority was trusted")
	}
	added := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	if err := os.WriteFile(file, added, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := get(t, transport, failedAge, server.URL); err != nil {
		t.Error(err)
	}
}
