package dial

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/net/http/httpproxy"
)

// ProxyVariable names a proxy for every connection, and ExceptVariable the hosts that are dialled without it.
// HTTPS_PROXY will not do: machines have it set for other programs, and it would take in their validators' own links.
const (
	ProxyVariable  = "FERRY_PROXY"
	ExceptVariable = "FERRY_NO_PROXY"
)

const (
	// tunnelWait leaves the proxy time to look the name up and to connect.
	tunnelWait      = 10 * time.Second
	mostAnswerBytes = 16 << 10
)

// ErrProxy is in the error of a dial that says nothing about the server, since the proxy is down or would not try it.
var ErrProxy = errors.New("the proxy of $" + ProxyVariable)

var domainPattern = regexp.MustCompile(`^(\*?\.)?[\w-]+(\.[\w-]+)*$`)

// CheckProxy returns an error that names a wrong setting.
func CheckProxy() error {
	_, err := proxyFor("localhost:1")
	return err
}

// Proxied reports whether a host:port is dialled through the proxy, which then looks its name up.
func Proxied(address string) bool {
	proxy, err := proxyFor(address)
	return proxy != nil || err != nil
}

// proxyFor returns nil for an address that is dialled directly, as this machine's own always are.
func proxyFor(address string) (*url.URL, error) {
	setting, except := strings.TrimSpace(os.Getenv(ProxyVariable)), os.Getenv(ExceptVariable)
	if setting == "" {
		return nil, nil
	}
	// The setting may hold a password, so no error repeats it.
	if proxy, err := url.Parse(setting); err != nil || proxy.Scheme != "http" || proxy.Hostname() == "" ||
		!isPort(proxy.Port()) || strings.Trim(proxy.Path, "/")+proxy.RawQuery+proxy.Fragment != "" {
		return nil, fmt.Errorf("$%s must be http://HOST:PORT, or http://USER:PASSWORD@HOST:PORT with signs such as "+
			"/ and # written as %%2F and %%23", ProxyVariable)
	}
	for entry := range strings.SplitSeq(except, ",") {
		if entry = strings.TrimSpace(entry); entry != "" && entry != "*" && !isException(entry) {
			return nil, fmt.Errorf("$%s has %.80q: want names, .domains, IPs and networks such as 10.0.0.0/8, with "+
				"commas between them", ExceptVariable, entry)
		}
	}
	if host, _, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() {
		return nil, nil
	}
	config := httpproxy.Config{HTTPSProxy: setting, NoProxy: except}
	return config.ProxyFunc()(&url.URL{Scheme: "https", Host: address})
}

func isPort(text string) bool {
	number, err := strconv.ParseUint(text, 10, 16)
	return err == nil && number > 0
}

// isException is false of an entry that the library would pass over in silence.
func isException(entry string) bool {
	if _, err := netip.ParsePrefix(entry); err == nil {
		return true
	}
	if host, port, err := net.SplitHostPort(entry); err == nil && isPort(port) {
		entry = host
	}
	return net.ParseIP(entry) != nil || domainPattern.MatchString(entry)
}

// tunnel returns the proxy's own socket, so that it can be tuned like any other.
func (d *Dialer) tunnel(ctx context.Context, proxy *url.URL, address string) (net.Conn, time.Duration, error) {
	conn, _, err := d.direct(ctx, proxy.Host)
	if err != nil {
		return nil, 0, fmt.Errorf("%w cannot be reached: %w", ErrProxy, err)
	}
	began := time.Now()
	_ = conn.SetDeadline(began.Add(tunnelWait)) // It fails only on a closed connection, as the exchange then does.
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err = askForTunnel(conn, proxy, address); !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = conn.Close()
		return nil, 0, err
	}
	_ = conn.SetDeadline(time.Time{})
	return conn, time.Since(began), nil
}

func askForTunnel(conn net.Conn, proxy *url.URL, address string) error {
	request := &http.Request{
		Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address,
		Header: http.Header{"User-Agent": {"ferry"}},
	}
	if proxy.User != nil {
		password, _ := proxy.User.Password()
		request.Header.Set("Proxy-Authorization",
			"Basic "+base64.StdEncoding.EncodeToString([]byte(proxy.User.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return fmt.Errorf("%w at %s: %w", ErrProxy, proxy.Host, err)
	}
	head, err := readHead(conn)
	var answer *http.Response
	if err == nil {
		//nolint:bodyclose // It has none.
		answer, err = http.ReadResponse(bufio.NewReader(bytes.NewReader(head)), request)
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return fmt.Errorf("the proxy at %s has not reached %s: %w", proxy.Host, address, os.ErrDeadlineExceeded)
	case err != nil:
		return fmt.Errorf("%w at %s does not answer as a proxy: %.200s", ErrProxy, proxy.Host, err.Error())
	case answer.StatusCode/100 == 2:
		return nil
	case answer.StatusCode/100 == 5:
		return unreached(fmt.Sprintf("the proxy at %s cannot reach %s: %.80q", proxy.Host, address, answer.Status))
	}
	return fmt.Errorf("%w at %s refuses %s: %.80q", ErrProxy, proxy.Host, address, answer.Status)
}

// readHead takes a byte at a time, since whatever follows the empty line is the server's.
func readHead(conn net.Conn) (head []byte, _ error) {
	for next := make([]byte, 1); len(head) < mostAnswerBytes; {
		if _, err := io.ReadFull(conn, next); err != nil {
			return nil, err
		}
		head = append(head, next[0])
		if bytes.HasSuffix(head, []byte("\n\r\n")) || bytes.HasSuffix(head, []byte("\n\n")) {
			return head, nil
		}
	}
	return nil, fmt.Errorf("its answer has over %d bytes of headers", mostAnswerBytes)
}

// unreached is how a refused connection looks from behind a proxy.
type unreached string

func (u unreached) Error() string { return string(u) }

func (unreached) Is(target error) bool { return target == syscall.ECONNREFUSED }
