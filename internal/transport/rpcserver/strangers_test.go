package rpcserver

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/wake"
)

func TestAStrangerIsChargedUntilItHasReadItsRefusal(t *testing.T) {
	const charge = AccountBytes / 4
	for name, config := range map[string]ServerConfig{
		"node":    {Claim: func(identity.PublicKey, string) Claim { return Claim{Bytes: charge} }},
		"gateway": {Anonymous: true, Toll: func(*http.Request) int { return charge }},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{t: t}
			listener, err := Listen(t.Context(), "127.0.0.1:0")
			f.must(err)
			config.Key, config.Logger = identity.NewKey(), slog.New(slog.DiscardHandler)
			var serving sync.WaitGroup
			t.Cleanup(serving.Wait)
			serving.Go(func() { _ = Serve(t.Context(), listener, connect.NewServer(), config) })
			ask := f.withNoWindow(listener.Addr().String(), identity.Public(config.Key))
			var got []int
			for range 5 {
				got = append(got, ask())
			}
			if want := []int{404, 404, 404, 404, 503}; !slices.Equal(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		})
	}
}

// withNoWindow returns a function that makes a request on one HTTP/2 connection, and takes only its status.
func (f *fixture) withNoWindow(address string, server identity.PublicKey) (ask func() (status int)) {
	send, status := f.connectWithNoWindow(address, server)
	return func() int { send(); return status() }
}

func (f *fixture) connectWithNoWindow(address string, server identity.PublicKey) (send func(), status func() int) {
	config, err := identity.ClientTLS(nil, server)
	f.must(err)
	config.NextProtos = []string{"h2"}
	conn, err := (&tls.Dialer{Config: config}).DialContext(f.t.Context(), "tcp", address)
	f.must(err)
	f.t.Cleanup(func() { _ = conn.Close() })
	_, err = conn.Write([]byte(http2.ClientPreface))
	f.must(err)
	framer, headers := http2.NewFramer(conn, conn), new(bytes.Buffer)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	f.must(framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	// Nobody answers pings here, so a frame of an unknown type keeps the server from taking the client for dead.
	go func() {
		for alive := http2.NewFramer(conn, nil); alive.WriteRawFrame(0xfe, 0, 0, nil) == nil; {
			if !wake.Sleep(f.t.Context(), time.Second) {
				return
			}
		}
	}()
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":path", "/"}} {
		f.must(hpack.NewEncoder(headers).WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	stream := uint32(1)
	send = func() {
		stream += 2
		f.must(framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID: stream, BlockFragment: headers.Bytes(), EndHeaders: true, EndStream: true,
		}))
	}
	return send, func() int {
		for {
			frame, err := framer.ReadFrame()
			f.must(err)
			if answer, isAnswer := frame.(*http2.MetaHeadersFrame); isAnswer {
				status, _ := strconv.Atoi(answer.PseudoValue("status"))
				return status
			}
		}
	}
}

// certificateOf makes one with so many names, which take far more memory once they are parsed.
func (f *fixture) certificateOf(names int) (tls.Certificate, identity.PublicKey) {
	key := identity.NewKey()
	template := &x509.Certificate{URIs: slices.Repeat([]*url.URL{{Scheme: "a"}}, names)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	f.must(err)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, identity.Public(key)
}

func TestNeitherEndTakesALargeCertificate(t *testing.T) {
	f := &fixture{t: t, newClient: rpc.NewMuxClient}
	f.serve()
	node := f.config
	for names, taken := range map[int]bool{100: true, 1000: false, 60_000: false} {
		certificate, key := f.certificateOf(names)
		config, err := identity.ClientTLS(nil, node.Server)
		f.must(err)
		config.Certificates, config.NextProtos = []tls.Certificate{certificate}, []string{"h2"}
		conn, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", node.Address)
		if err == nil {
			_, err = conn.Read(make([]byte, 1)) // A server that goes on sends its settings.
			_ = conn.Close()
		}
		if (err == nil) != taken {
			t.Errorf("a client with %d names got %v", names, err)
		}

		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		f.must(err)
		f.config = rpc.ClientConfig{Address: listener.Addr().String(), Server: key}
		var calling sync.WaitGroup
		client := f.dial(nil)
		calling.Go(func() { _ = client.CallUnary(t.Context(), whoAmI, new(blob), new(blob)) })
		accepted, err := listener.Accept()
		f.must(err)
		err = tls.Server(accepted, &tls.Config{Certificates: config.Certificates, NextProtos: []string{mux.Protocol}}).
			HandshakeContext(t.Context())
		if (err == nil) != taken {
			t.Errorf("a server with %d names got %v", names, err)
		}
		_, _ = accepted.Close(), listener.Close()
		calling.Wait()
	}
}

func TestAStrangersOneLargeRequestOutlastsAnothersManySmallOnes(t *testing.T) {
	a := &accounts{byKey: map[identity.PublicKey]*account{}}
	connect := func(requests, bytes int) *payer {
		conn, _ := net.Pipe()
		p := &payer{Conn: conn}
		for range requests {
			a.charge(identity.PublicKey{}, p, bytes)
		}
		return p
	}
	for _, requests := range []int{7, 1} {
		clear(a.byKey)
		for range 600 {
			connect(requests, 256<<10)
		}
		honest := connect(1, 2<<20)
		for range 30 {
			connect(requests, 256<<10)
		}
		if honest.evicted {
			t.Errorf("connections with %d requests each closed the honest one", requests)
		}
	}
}

// A gateway may learn of a token only after the request has come.
func TestAStrangerThatBecomesKnownKeepsItsBodyAndOwesNothing(t *testing.T) {
	const charge = rpc.StreamWindowBytes / 2
	f := &fixture{t: t}
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	f.must(err)
	echo := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer Hold(r.Context())()
		_, _ = w.Write([]byte("first, "))
		_ = http.NewResponseController(w).Flush()
		_, _ = io.Copy(w, r.Body)
	})
	config := ServerConfig{
		Key: identity.NewKey(), Anonymous: true, Logger: slog.New(slog.DiscardHandler),
		Toll: func(*http.Request) int { return charge }, Wrap: func(http.Handler) http.Handler { return echo },
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = Serve(t.Context(), listener, connect.NewServer(), config) })
	pinned, err := identity.ClientTLS(nil, identity.Public(config.Key))
	f.must(err)
	web := &http.Transport{TLSClientConfig: pinned, ForceAttemptHTTP2: true}
	address := "https://" + listener.Addr().String()
	defer web.CloseIdleConnections()

	// The streams are all open at once, and are more than the strangers' account holds.
	for range AccountBytes/charge + 1 {
		body, more := io.Pipe()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, address, body)
		f.must(err)
		response, err := web.RoundTrip(request)
		f.must(err)
		defer func() {
			defer response.Body.Close()
			_, _ = more.Write([]byte("second")) // The answer shows whether it arrived.
			_ = more.Close()
			if got, err := io.ReadAll(response.Body); string(got) != "first, second" {
				t.Errorf("status %d, answer %q: %v", response.StatusCode, got, err)
			}
		}()
	}
}
