package rpc

import (
	"cmp"
	"context"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/proto"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/dial"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/transport/socket"
)

// PinningProtocol is never chosen. A client offers it to say that only the server's own key will do.
const PinningProtocol = "ferry-pinned"

// ClientConfig describes a link to one server.
type ClientConfig struct {
	// Address is host:port.
	Address string
	// Server is the key that the server must hold.
	Server identity.PublicKey
	// AnyServer takes the place of Server in a mux client whose caller checks the answers in another way.
	AnyServer bool
	// ByAuthority has an HTTP client check the server's name in place of its key.
	ByAuthority bool
	Authorities *x509.CertPool
	// Certificate, if set, gives an HTTP client's for each connection.
	Certificate func(*tls.CertificateRequestInfo) (*tls.Certificate, error)
	// Key is who the client is. It is nil for apps, which show a token.
	Key crypto.Signer
	// Ping is the silence after which the server's process is probed; one that stays silent as long
	// again is dropped, over HTTP after 5 s at most. Zero means 10 s, which suits a process with many links.
	Ping time.Duration
	// Unprobed, if set, is asked at each dial of a mux client whether nothing is awaited on the connection unasked. The
	// kernel then sends no probes, so a cut shows only when the client next sends or pings.
	Unprobed func() bool
	// Silent and Late are as in mux.Config.
	Silent, Late func()
	// MaxMessageBytes bounds each response message. Zero means DefaultMaxMessageBytes.
	MaxMessageBytes int
	// AnswerBytes has lower bounds for a mux client, by procedure.
	AnswerBytes  map[string]int
	Interceptors []connect.ClientInterceptor
	// Options are for HTTP. They follow the standard ones, and so override them.
	Options []connecthttp.Option
}

// Client is a link to one server, for the constructor of a generated service client. It connects
// when first used, and again when used after a failure. It is safe for concurrent use.
type Client struct {
	*connect.Client
	// Mux is nil over HTTP.
	Mux   *mux.Transport
	close func()
	// conns is nil unless the client speaks HTTP.
	conns *connections
}

// Close breaks the client's connections, which fails its calls in progress, and makes no more.
func (c *Client) Close() { c.close() }

// Heard returns when the server of an HTTP client last sent a byte.
func (c *Client) Heard() time.Time { return c.conns.made.Add(time.Duration(c.conns.heard.Load())) }

// Break is Close for an HTTP client that may connect again.
func (c *Client) Break() { c.conns.drop(false) }

// NewMuxClient returns a client of a ledger that speaks package mux's format. It does no I/O.
func NewMuxClient(config ClientConfig) (*Client, error) {
	tlsConfig, err := identity.ClientTLS(config.Key, config.Server)
	if err != nil {
		return nil, err
	}
	tlsConfig.NextProtos = []string{mux.Protocol}
	if config.AnyServer {
		tlsConfig.VerifyConnection = nil
	}
	var transport *mux.Transport
	connectTo := func(ctx context.Context) (net.Conn, error) {
		raw, took, err := dialer.Timed(ctx, config.Address)
		if err != nil {
			return nil, err
		}
		transport.Connected(took)
		if config.Unprobed != nil && config.Unprobed() {
			_ = raw.(*net.TCPConn).SetKeepAlive(false) // a failure costs only packets
		}
		ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
		defer cancel()
		tuned := socket.Tune(raw)
		secure := tls.Client(tuned, socket.BoundHandshake(tuned, tlsConfig))
		if err := secure.HandshakeContext(ctx); err != nil {
			_ = raw.Close()
			return nil, fmt.Errorf("TLS handshake with %s: %w", config.Address, err)
		}
		return secure, nil
	}
	ping := cmp.Or(config.Ping, defaultPing)
	transport = mux.NewTransport(connectTo, mux.Config{
		MaxMessageBytes: cmp.Or(config.MaxMessageBytes, DefaultMaxMessageBytes), Decode: DecodeLedgerMessage,
		AnswerBytes: config.AnswerBytes, Ping: ping, PingTimeout: ping, Silent: config.Silent, Late: config.Late,
	})
	return &Client{connect.NewClient(transport, config.Interceptors...), transport, transport.Close, nil}, nil
}

// NewClient returns a client that speaks HTTP/2. It does no I/O.
func NewClient(config ClientConfig) (*Client, error) {
	tlsConfig, err := identity.ClientTLS(config.Key, config.Server)
	if err = cmp.Or(err, dial.CheckProxy()); err != nil {
		return nil, err
	}
	tlsConfig.NextProtos, tlsConfig.GetClientCertificate = []string{"h2", PinningProtocol}, config.Certificate
	if config.ByAuthority {
		tlsConfig.NextProtos, tlsConfig.RootCAs = []string{"h2"}, config.Authorities
		tlsConfig.InsecureSkipVerify, tlsConfig.VerifyConnection = false, nil
	}
	ping := cmp.Or(config.Ping, defaultPing)
	conns := &connections{
		open: map[*clientConn]struct{}{}, silence: ping + min(ping, socket.CutTimeout), made: time.Now(),
	}
	transport := &http.Transport{
		DialContext:         conns.dial,
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: HandshakeTimeout,
		DisableCompression:  true,
		// Otherwise each request that finds no connection dials its own, and a server that is slow to shake
		// hands gets thousands. One whose streams are all taken stops counting, so another may follow it.
		MaxConnsPerHost: 1,
		Protocols:       new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxReadFrameSize:          FrameBytes,
			MaxReceiveBufferPerStream: StreamWindowBytes,
			SendPingTimeout:           ping,
			// On a slow link the answer waits behind data, so it is clientConn.Read that judges silence.
			PingTimeout: time.Hour,
		},
	}
	transport.Protocols.SetHTTP2(true)
	options := append([]connecthttp.Option{
		connecthttp.WithCompressors(),
		connecthttp.WithCodecs(&BinaryCodec{Decode: proto.Unmarshal}, connectproto.NewJSONCodec()),
		connecthttp.WithReadMaxBytes(cmp.Or(config.MaxMessageBytes, DefaultMaxMessageBytes)),
	}, config.Options...)
	calls := connecthttp.NewTransport(direct{transport}, "https://"+config.Address, options...)
	return &Client{
		connect.NewClient(calls, config.Interceptors...), nil, func() { conns.drop(true) }, conns,
	}, nil
}

var dialer = dial.Dialer{Timeout: dialTimeout, KeepAliveConfig: socket.KeepAlive, Control: socket.BoundSilence}

// connections tracks those of an HTTP client, because a transport can close only its idle ones.
type connections struct {
	// silence is how long a server may send nothing.
	silence time.Duration
	// heard is the time from made to the last byte.
	made  time.Time
	heard atomic.Int64

	mu     sync.Mutex
	open   map[*clientConn]struct{}
	closed bool
}

func (c *connections) drop(forGood bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = c.closed || forGood
	for conn := range c.open {
		_ = conn.Conn.Close()
	}
	clear(c.open)
}

func (c *connections) dial(ctx context.Context, network, address string) (net.Conn, error) {
	raw, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		_ = raw.Close()
		return nil, net.ErrClosed
	}
	conn := &clientConn{Conn: socket.Tune(raw), owner: c}
	c.open[conn] = struct{}{}
	return conn, nil
}

type clientConn struct {
	net.Conn
	owner *connections
	heard bool
}

// ErrSilent ends the requests on a connection whose server has been silent for too long.
var ErrSilent = errors.New("has sent nothing")

// silentLooks divide a silence. They are counted, so that a pause of this process does not pass for one.
const silentLooks = 8

// Read fails once the server has been silent for too long. The wait for its first byte is the handshake's to bound.
func (c *clientConn) Read(into []byte) (int, error) {
	for range silentLooks {
		if c.heard {
			_ = c.SetReadDeadline(time.Now().Add(c.owner.silence / silentLooks)) // Read reports a closed connection.
		}
		if n, err := c.Conn.Read(into); !errors.Is(err, os.ErrDeadlineExceeded) {
			if c.heard = true; n > 0 {
				c.owner.heard.Store(int64(time.Since(c.owner.made)))
			}
			return n, err
		}
	}
	return 0, fmt.Errorf("%s %w for %v", c.RemoteAddr(), ErrSilent, c.owner.silence)
}

func (c *clientConn) Close() error {
	c.owner.mu.Lock()
	delete(c.owner.open, c)
	c.owner.mu.Unlock()
	return c.Conn.Close()
}

// direct sends requests without http.Client, which would follow redirects and copy every header.
type direct struct{ http.RoundTripper }

// Do also closes a streaming request's body when its context ends. The transport does not look at the
// context while it waits for more of the body, so Receive would otherwise block for ever.
func (d direct) Do(request *http.Request) (*http.Response, error) {
	if request.Body == nil || request.GetBody != nil {
		return d.RoundTrip(request)
	}
	stop := context.AfterFunc(request.Context(), func() { _ = request.Body.Close() })
	response, err := d.RoundTrip(request)
	if err != nil {
		stop()
		return nil, err
	}
	response.Body = watchedBody{response.Body, stop}
	return response, nil
}

type watchedBody struct {
	io.ReadCloser
	stop func() bool
}

func (b watchedBody) Close() error {
	b.stop()
	return b.ReadCloser.Close()
}
