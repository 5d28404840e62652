// Package rpcserver is the serving end of the links that package rpc describes. It is apart from that
// package so that an app, which is only a client, does not build it.
package rpcserver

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
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/listen"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/socket"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	maxStreams     = 4096
	maxHeaderBytes = rpc.MaxTokenBytes + 2<<10
	idleTimeout    = 5 * time.Minute
	shutdownGrace  = 500 * time.Millisecond
	// maxConnections is lowered to half of the process's descriptors, which its store needs too.
	maxConnections = 1 << 16
)

// ServerConfig describes a server.
type ServerConfig struct {
	Key ed25519.PrivateKey
	// Host is the name or IP by which others reach the server. It goes into the certificate.
	Host string
	// Anonymous is for gateways: the server asks for no client certificate, and speaks HTTP/1.1 beside
	// HTTP/2. Other servers speak package mux's format beside HTTP/2.
	Anonymous bool
	// AskCertificate has an anonymous server ask for one all the same. Its handlers must check it.
	AskCertificate bool
	// Streams, if set, is how many requests one HTTP/2 connection may have at once.
	Streams int
	// MaxMessageBytes bounds each request message. Zero means rpc.DefaultMaxMessageBytes.
	MaxMessageBytes int
	// Claim, if set, says what each request may cost. The key is zero if the caller showed none. It must not block.
	Claim func(caller identity.PublicKey, procedure string) Claim
	// Toll, if set, is an anonymous server's charge for a request, which is zero if it knows the caller. It must not
	// block. Below rpc.StreamWindowBytes, the request's body ends when its answer begins, unless Hold comes first.
	Toll func(*http.Request) (bytes int)
	// Options are for HTTP. They follow the standard ones, which allow binary protobuf alone, and so override them.
	Options []connecthttp.Option
	// Choose, if set, may pick another certificate than the key's own, for which it returns nil.
	Choose func(*tls.ClientHelloInfo) *tls.Certificate
	// Wrap, if set, is HTTP middleware round every request.
	Wrap   func(http.Handler) http.Handler
	Logger *slog.Logger
}

// Listen opens a listener whose connections are bounded, and notice a cut network.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	listener, err := listen.All(ctx, socket.ListenConfig(), address)
	if err != nil {
		return nil, err
	}
	return socketListener{listen.Limit(listener, MostConnections())}, nil
}

// Adopt is Listen for sockets that come in another way, of which so many may be idle.
func Adopt(listener net.Listener, idle int) net.Listener {
	return socketListener{listen.LimitIdle(listener, MostConnections(), idle)}
}

// MostConnections is how many a server keeps.
func MostConnections() int { return min(maxConnections, listen.Descriptors()/2) }

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &dozingConn{
		Conn: socket.Tune(conn), wakeAt: socket.LowWaterOf(conn), slot: conn.(*listen.Conn),
	}, nil
}

// Hold keeps a request's connection from being closed to make room for another, until release. An
// anonymous server calls it once it knows the caller, who then owes no Toll. Other servers go by the request's Claim.
func Hold(ctx context.Context) (release func()) {
	waiveToll(ctx)
	conn := dozerOf(ctx)
	if conn == nil {
		return func() {}
	}
	conn.slot.Hold()
	return conn.slot.Release
}

// Serve answers requests for services on listener until ctx ends, which also ends every handler's
// context. It returns once all handlers have, so the caller may then close what they use.
func Serve(ctx context.Context, listener net.Listener, services *connect.Server, config ServerConfig) error {
	defer listener.Close()
	services = wrapped(ctx, services)
	tlsConfig, err := identity.ServerTLS(config.Key, config.Host, !config.Anonymous || config.AskCertificate)
	if err != nil {
		return err
	}
	if applyBar(ctx, tlsConfig); config.Choose != nil {
		own := &tlsConfig.Certificates[0]
		tlsConfig.Certificates = nil
		tlsConfig.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if slices.Contains(hello.SupportedProtos, rpc.PinningProtocol) {
				return own, nil
			}
			return cmp.Or(config.Choose(hello), own), nil
		}
	}
	routes := http.NewServeMux()
	maxBytes, logger := cmp.Or(config.MaxMessageBytes, rpc.DefaultMaxMessageBytes),
		cmp.Or(config.Logger, slog.Default())
	connecthttp.Mount(routes, services, append([]connecthttp.Option{
		connecthttp.WithCompressors(),
		connecthttp.WithReadMaxBytes(maxBytes),
		connecthttp.WithCodecs(&rpc.BinaryCodec{Decode: rpc.DecodeLedgerMessage}),
	}, config.Options...)...)
	var handler http.Handler = routes
	if config.Wrap != nil {
		handler = config.Wrap(handler)
	}
	accounts := &accounts{claim: config.Claim, byKey: map[identity.PublicKey]*account{}}
	accounts.unread.streams = map[string]bool{}
	streams := map[string]bool{}
	for spec := range services.Specs() {
		streams[spec.Procedure] = spec.StreamType&connect.StreamTypeClient != 0
		accounts.unread.streams[spec.Procedure] = spec.StreamType&connect.StreamTypeServer != 0
	}
	handler = withDeadlines(handler, streams)
	if !config.Anonymous {
		handler = accounts.over(handler, streams, accounts.claimOverHTTP)
	} else if config.Toll != nil {
		handler = accounts.over(handler, streams, func(r *http.Request) (identity.PublicKey, Claim) {
			if r.ProtoMajor == 1 {
				return identity.PublicKey{}, Claim{} // It has a connection to itself, and those are bounded.
			}
			return identity.PublicKey{}, Claim{Bytes: config.Toll(r)}
		})
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var handlers sync.RWMutex // held for reading by each running handler
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			wake.Deepen()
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
		ReadHeaderTimeout: rpc.HandshakeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       withConn,
		ErrorLog:          slog.NewLogLogger(serverLog{logger.Handler()}, slog.LevelError),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          cmp.Or(config.Streams, maxStreams),
			MaxReadFrameSize:              rpc.FrameBytes,
			MaxReceiveBufferPerStream:     rpc.StreamWindowBytes,
			MaxReceiveBufferPerConnection: rpc.ConnectionWindowBytes,
			SendPingTimeout:               rpc.ServerPing,
			PingTimeout:                   socket.CutTimeout,
		},
	}
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetHTTP1(config.Anonymous)

	if !config.Anonymous {
		framed := mux.Server{
			Config: mux.Config{
				MaxMessageBytes: maxBytes, Decode: rpc.DecodeLedgerMessage, Ping: rpc.ServerPing,
				PingTimeout: rpc.ServerPing,
			},
			Services: services, Logger: logger,
		}
		tlsConfig.NextProtos = []string{mux.Protocol, "h2"}
		server.TLSConfig = tlsConfig.Clone()
		server.TLSConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if conn, tuned := hello.Conn.(*dozingConn); tuned {
				return socket.BoundHandshake(conn.Conn, tlsConfig), nil
			}
			return tlsConfig, nil
		}
		server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
			mux.Protocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
				if handlers.TryRLock() {
					defer handlers.RUnlock()
					ctx, end := context.WithCancel(withConn(ctx, conn))
					defer end()
					ctx.Value(payerKey{}).(*payer).end = end
					dozerOf(ctx).stopProbing()
					framed, state := framed, conn.ConnectionState()
					framed.Admit = func(procedure string) (mux.Admission, error) {
						caller, claim := accounts.claimOf(&state, procedure)
						return accounts.admit(ctx, caller, claim)
					}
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
