package rpc

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tidewater.example/ferry/internal/identity"
	"tidewater.example/ferry/internal/rpc/mux"
)

const (
	maxStreams     = 4096
	maxHeaderBytes = 16 << 10
	idleTimeout    = 5 * time.Minute
	shutdownGrace  = 500 * time.Millisecond
)

// ServerConfig describes a server.
type ServerConfig struct {
	Key ed25519.PrivateKey
	// Host is the name or IP by which others reach the server. It goes into the certificate.
	Host string
	// Anonymous is for gateways: the server asks for no client certificate, and speaks HTTP/1.1 beside
	// HTTP/2. Other servers speak package mux's format beside HTTP/2.
	Anonymous bool
	// MaxMessageBytes bounds each request message. Zero means DefaultMaxMessageBytes.
	MaxMessageBytes int
	// Options are for HTTP. They follow the standard ones, which allow binary protobuf alone, and so override them.
	Options []connecthttp.Option
	// Wrap, if set, is HTTP middleware round every request.
	Wrap   func(http.Handler) http.Handler
	Logger *slog.Logger
}

// Listen opens a listener whose connections notice a cut network.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: keepAlive, Control: boundSilence}
	config.SetMultipathTCP(false) // its sockets do not take the user timeout
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return socketListener{listener}, nil
}

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &dozingConn{Conn: gather(quieten(conn)), wakeAt: lowWaterOf(conn)}, nil
}

// Serve answers requests for services on listener until ctx ends, which also ends every handler's
// context. It returns once all handlers have, so the caller may then close what they use.
func Serve(ctx context.Context, listener net.Listener, services *connect.Server, config ServerConfig) error {
	defer listener.Close()
	tlsConfig, err := identity.ServerTLS(config.Key, config.Host, !config.Anonymous)
	if err != nil {
		return err
	}
	routes := http.NewServeMux()
	maxBytes, logger := cmp.Or(config.MaxMessageBytes, DefaultMaxMessageBytes), cmp.Or(config.Logger, slog.Default())
	connecthttp.Mount(routes, services, append([]connecthttp.Option{
		connecthttp.WithCompressors(),
		connecthttp.WithReadMaxBytes(maxBytes),
		connecthttp.WithCodecs(&BinaryCodec{Decode: decodeLedgerMessage}),
	}, config.Options...)...)
	var handler http.Handler = routes
	if config.Wrap != nil {
		handler = config.Wrap(handler)
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var handlers sync.RWMutex // held for reading by each running handler
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !handlers.TryRLock() {
				http.Error(w, "shutting down", http.StatusServiceUnavailable)
				return
			}
			defer handlers.RUnlock()
			dozerOf(r.Context()).requested()
			handler.ServeHTTP(w, r)
		}),
		TLSConfig:         tlsConfig,
		Protocols:         new(http.Protocols),
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       withDozer,
		ErrorLog:          slog.NewLogLogger(serverLog{logger.Handler()}, slog.LevelError),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxStreams,
			MaxReadFrameSize:              frameBytes,
			MaxReceiveBufferPerStream:     streamWindowBytes,
			MaxReceiveBufferPerConnection: connectionWindowBytes,
			SendPingTimeout:               serverPing,
			PingTimeout:                   cutTimeout,
		},
	}
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetHTTP1(config.Anonymous)

	if !config.Anonymous {
		framed := mux.Server{
			Config:   mux.Config{MaxMessageBytes: maxBytes, Decode: decodeLedgerMessage, Ping: serverPing, PingTimeout: cutTimeout},
			Services: services, Logger: logger,
		}
		tlsConfig.NextProtos = []string{mux.Protocol}
		server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
			mux.Protocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
				if handlers.TryRLock() {
					defer handlers.RUnlock()
					framed.Serve(ctx, conn)
				}
			},
		}
	}

	served := make(chan error, 1)
	go func() {
		served <- server.ServeTLS(listener, "", "")
		cancel()
	}()
	<-ctx.Done()
	// Handlers get a moment to send their last answer. Those that wait to receive end with the connection.
	grace, stop := context.WithTimeout(context.WithoutCancel(ctx), shutdownGrace)
	defer stop()
	_ = server.Shutdown(grace)
	_ = server.Close()
	handlers.Lock()
	if err := <-served; !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve on %s: %w", listener.Addr(), err)
	}
	return nil
}

// Caller returns the key that the client of a handler's request proved it holds.
func Caller(ctx context.Context) (identity.PublicKey, bool) {
	if call, ok := connect.CallInfoForServerContext(ctx); ok {
		if conn, framed := call.TransportInfo.(*tls.Conn); framed {
			state := conn.ConnectionState()
			return identity.PeerKey(&state)
		}
	}
	info, ok := connecthttp.ServerInfoForContext(ctx)
	if !ok {
		return identity.PublicKey{}, false
	}
	return identity.PeerKey(info.TLS())
}
