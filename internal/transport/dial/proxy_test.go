package dial

import (
	"bufio"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
)

// proxyThatSays sets a proxy which gives one answer, and returns the request that it gets.
func proxyThatSays(t *testing.T, user, answer string) <-chan *http.Request {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	t.Setenv(ProxyVariable, "http://"+user+listener.Addr().String())
	asked := make(chan *http.Request, 1)
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			request, _ := http.ReadRequest(bufio.NewReader(conn))
			asked <- request
			_, _ = io.WriteString(conn, answer)
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	return asked
}

func TestATunnelIsAskedForByNameAndLosesNoByteOfTheServers(t *testing.T) {
	asked := proxyThatSays(t, "me:a%2Fb@", "HTTP/1.0 200 Connection established\r\nVia: it\r\n\r\nhello")
	conn, err := new(Dialer).DialContext(t.Context(), "tcp", "node.invalid:7000")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	greeting := make([]byte, 5)
	if _, err := io.ReadFull(conn.(*net.TCPConn), greeting); err != nil || string(greeting) != "hello" {
		t.Errorf("read %q, %v", greeting, err)
	}
	if r := <-asked; r.Method != "CONNECT" || r.RequestURI != "node.invalid:7000" ||
		r.Header.Get("Proxy-Authorization") != "Basic bWU6YS9i" {
		t.Errorf("the proxy was asked %+v", r)
	}
}

func TestOnlyAProxyThatTriedSaysThatTheServerIsDown(t *testing.T) {
	for answer, tried := range map[string]bool{
		"HTTP/1.1 503 Unable to connect\r\n\r\n":                   true,
		"HTTP/1.1 407 Who are you\r\n\r\n":                         false,
		"HTTP/1.1 403 Not that port\n\n":                           false,
		"SSH-2.0\r\n\r\n":                                          false,
		"HTTP/1.1 200 OK\r\n" + strings.Repeat("A: b\r\n", 10_000): false,
	} {
		proxyThatSays(t, "me:secret@", answer)
		_, err := new(Dialer).DialContext(t.Context(), "tcp", "node.invalid:7000")
		if failed, is := errors.AsType[*net.OpError](err); !is || failed.Op != "dial" ||
			errors.Is(err, ErrProxy) == tried || errors.Is(err, syscall.ECONNREFUSED) != tried ||
			strings.Contains(err.Error(), "secret") {
			t.Errorf("%.40q gave %v", answer, err)
		}
	}
}

func TestASilentProxyHoldsNobodyPastTheirContext(t *testing.T) {
	asked := proxyThatSays(t, "", "")
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-asked; cancel() }()
	if _, err := new(Dialer).DialContext(ctx, "tcp", "node.invalid:7000"); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestExceptionsAndThisMachineAreDialledDirectly(t *testing.T) {
	t.Setenv(ProxyVariable, "http://proxy.invalid:3128/\r\n")
	t.Setenv(ExceptVariable, ".port.example, 10.0.0.0/8,db:5432,fd00::1,")
	for address, want := range map[string]bool{
		"a.port.example:1": false, "10.1.2.3:1": false, "db:5432": false, "[fd00::1]:1": false, "127.0.0.2:1": false,
		"localhost:1": false, ":1": false, "0.0.0.0:1": false,
		"a.airport.example:1": true, "11.1.2.3:1": true, "db:5433": true, "[fd00::2]:1": true,
	} {
		if Proxied(address) != want {
			t.Errorf("%s is proxied: %t", address, !want)
		}
	}
}

func TestAWrongSettingIsNamedAndNothingIsDialledPastIt(t *testing.T) {
	const right = "http://me:secret@proxy:3128"
	for _, wrong := range [][2]string{
		{"proxy:3128"}, {"https://proxy:3128"}, {"socks5://proxy:1080"}, {"http://proxy"}, {"http://proxy:99999"},
		{"http://me:secret/@proxy:3128"}, {"http://proxy:3128/wpad.dat"},
		{right, "a b"}, {right, "10.0.0.0/33"}, {right, "a;b"}, {right, "http://a"}, {right, "10.*"},
	} {
		t.Setenv(ProxyVariable, wrong[0])
		t.Setenv(ExceptVariable, wrong[1])
		named := ProxyVariable
		if wrong[1] != "" {
			named = ExceptVariable
		}
		_, dialled := new(Dialer).DialContext(t.Context(), "tcp", "127.0.0.1:1")
		for _, err := range []error{CheckProxy(), dialled} {
			if err == nil || !strings.Contains(err.Error(), named) || strings.Contains(err.Error(), "secret") {
				t.Errorf("%q gave %v", wrong, err)
			}
		}
	}
}

func TestAProxysPasswordCannotBeReadOnItsWay(t *testing.T) {
	asked := proxyThatSays(t, "me:secret@", "HTTP/1.1 200 OK\r\n\r\n")
	conn, err := new(Dialer).DialContext(t.Context(), "tcp", "node.invalid:7000")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var wrong error
	if (<-asked).Header.Get("Proxy-Authorization") == "Basic "+base64.StdEncoding.EncodeToString([]byte("me:secret")) {
		wrong = errors.New("it came with no TLS")
	}
	openbug.Shows(t, "A proxy's password goes in the clear", wrong)
}
