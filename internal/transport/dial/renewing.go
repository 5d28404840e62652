package dial

import (
	"crypto/tls"
	"net/http"
	"os"
	"sync"
	"time"

	"tidewater.example/ferry/internal/network/identity"
)

const (
	// New requests leave a connection at greatestAge, and at failedAge if its server or one beside it has failed.
	greatestAge = time.Minute
	failedAge   = 5 * time.Second
)

// Renewing returns a transport like the given one whose connections have a greatest age, however busy they are. So it
// follows a name that has moved, and trusts an authority that was added to SSL_CERT_FILE.
func Renewing(model *http.Transport) http.RoundTripper { return &renewing{model: model} }

type renewing struct {
	model *http.Transport

	mu      sync.Mutex
	current *http.Transport
	made    time.Time
	failed  bool
}

func (r *renewing) RoundTrip(request *http.Request) (*http.Response, error) {
	transport := r.pick()
	response, err := transport.RoundTrip(request)
	if err != nil && request.Context().Err() == nil || err == nil && response.StatusCode/100 == 5 {
		r.mu.Lock()
		r.failed = r.failed || transport == r.current
		r.mu.Unlock()
	}
	return response, err
}

func (r *renewing) pick() *http.Transport {
	r.mu.Lock()
	defer r.mu.Unlock()
	if age := time.Since(r.made); age < failedAge || age < greatestAge && !r.failed {
		return r.current
	}
	if r.current != nil {
		go r.current.CloseIdleConnections() // Those that are busy end by the model's IdleConnTimeout.
	}
	r.current, r.made, r.failed = r.model.Clone(), time.Now(), false
	if os.Getenv("SSL_CERT_FILE") != "" {
		if r.current.TLSClientConfig == nil {
			r.current.TLSClientConfig = new(tls.Config)
		}
		r.current.TLSClientConfig.RootCAs, _ = identity.SystemAuthorities() // With none, a handshake gives the error.
	}
	return r.current
}

// CloseIdleConnections is called by http.Client's.
func (r *renewing) CloseIdleConnections() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current != nil {
		r.current.CloseIdleConnections()
	}
}
