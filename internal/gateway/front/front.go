// Package front is a gateway's HTTP server. It has what lets browsers, proxies and plain tools reach the API, and knows
// nothing of ledgers or tokens.
package front

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"net/http"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// MaxRequestBytes bounds a message from an app. It holds 30 of the largest payloads.
const MaxRequestBytes = 8 << 20

// Options say by which names, and from which pages, a gateway is reached.
type Options struct {
	// Host is the name or IP by which apps reach the gateway.
	Host string
	// CertificateFile and CertificateKeyFile, if set, hold an ordinary certificate to serve too, as PEM.
	CertificateFile, CertificateKeyFile string
	// PreferCertificate serves that one at Host and at IP addresses too, so tools that trust its authority can call
	// there. It is off because clients that trust the gateway's own certificate would fail. Turn it on if there are
	// none. See journal/bugs/ordinary-certificate-for-the-gateways-own-name.md.
	PreferCertificate bool
	// Origins are the web sites whose pages may call the gateway.
	Origins []string
	// AskCertificate has clients asked for theirs.
	AskCertificate bool
}

// Server serves one gateway.
type Server struct {
	// Trouble, if set before Serve, says what is wrong with the store of documents, or is "".
	Trouble func() string

	origins  []string
	config   rpcserver.ServerConfig
	standard *standard
	metrics  prometheus.Registerer
}

// MaxStreams is what one HTTP/2 connection may have open. It is all that the gateway's shares allow, so those decide
// who is refused. With fewer, one peer's waits could take them all, and other requests would queue in the client.
const MaxStreams = 1 << 17

// New checks the options, and reads any certificate.
func New(options Options, key ed25519.PrivateKey, log *slog.Logger, metrics prometheus.Registerer) (*Server, error) {
	if err := checkOrigins(options.Origins); err != nil {
		return nil, err
	}
	config := rpcserver.ServerConfig{
		Key: key, Host: options.Host, Anonymous: true, MaxMessageBytes: MaxRequestBytes, Logger: log,
		Options: []connecthttp.Option{content.Codecs()}, Streams: MaxStreams, AskCertificate: options.AskCertificate,
	}
	if options.PreferCertificate && options.CertificateFile == "" {
		return nil, errors.New("--prefer-certificate needs --certificate")
	}
	if options.CertificateFile != "" {
		ordinary := &ordinaryCertificate{
			certificateFile: options.CertificateFile, keyFile: options.CertificateKeyFile, host: options.Host, log: log,
			preferred: options.PreferCertificate,
		}
		if err := ordinary.load(); err != nil {
			return nil, err
		}
		config.Choose = ordinary.choose
	}
	return &Server{origins: options.Origins, config: config, standard: newStandard(), metrics: metrics}, nil
}

// SetServing says what gRPC's health service answers.
func (s *Server) SetServing(serving bool) { s.standard.setServing(serving) }

// Serve answers until ctx ends. toll is as in package rpcserver, and wrap goes round each request for the API.
func (s *Server) Serve(
	ctx context.Context, listener net.Listener, services *connect.Server,
	toll func(*http.Request) int, wrap func(http.Handler) http.Handler,
) error {
	config := s.config
	config.Toll = toll
	config.Wrap = func(api http.Handler) http.Handler {
		api = s.standard.before(wrap(withHelp(services, api)))
		return withExpiry(config.Choose, s.metrics, withTrouble(s.Trouble, withOrigins(s.origins, api)))
	}
	return rpcserver.Serve(ctx, listener, services, config)
}
