package gateway_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// serveOrdinarily starts port's gateway again, with an ECDSA certificate for loopback and one allowed origin.
func serveOrdinarily(t *testing.T, n *testnet.Net, origin string, flags ...string) *x509.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	n.Must(err)
	template := &x509.Certificate{
		DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotAfter: time.Now().Add(time.Hour),
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	n.Must(err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	n.Must(err)
	write := func(kind string, der []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		n.Must(os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
		return path
	}
	old := n.Process("port.gateway0")
	n.Must(old.Stop())
	spec := old.Spec
	spec.Args = append(spec.Args, "--certificate", write("CERTIFICATE", certificateDER),
		"--certificate-key", write("PRIVATE KEY", keyDER), "--allow-origin", origin)
	spec.Args = append(spec.Args, flags...)
	started, err := n.Group.Start(spec)
	n.Must(err)
	n.Must(started.WaitReady(n.Ctx))
	certificate, err := x509.ParseCertificate(certificateDER)
	n.Must(err)
	return certificate
}

// byName is the address of port's gateway under the ordinary certificate's name.
func byName(n *testnet.Net) string {
	_, port, err := net.SplitHostPort(n.Gateways("port")[0].Address)
	n.Must(err)
	return "localhost:" + port
}

func TestEachClientGetsTheCertificateThatItTrusts(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port"))
	authority := x509.NewCertPool()
	authority.AddCert(serveOrdinarily(t, n, "https://app.example.com"))
	gateway := n.Gateways("port")[0]
	for address, trust := range map[string]*tls.Config{
		gateway.Address: trustGateway(n), byName(n): {RootCAs: authority},
	} {
		conn, err := tls.Dial("tcp", address, trust)
		n.Must(err)
		n.Must(conn.Close())
	}
	pinning, err := client.Dial(client.Gateway{Address: byName(n), Key: gateway.Key}, n.Token("port"))
	n.Must(err)
	defer pinning.Close()
	_, err = pinning.Info(n.Ctx, &ferryv1.InfoRequest{})
	n.Must(err)
}

func TestAPreferredCertificateIsServedAtTheGatewaysHostToAllButFerrysClients(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port"))
	authority := x509.NewCertPool()
	authority.AddCert(serveOrdinarily(t, n, "https://app.example.com", "--prefer-certificate"))
	gateway := n.Gateways("port")[0]
	conn, err := tls.Dial("tcp", gateway.Address, &tls.Config{RootCAs: authority})
	n.Must(err)
	n.Must(conn.Close())
	pinning, err := client.Dial(client.Gateway{Address: gateway.Address, Key: gateway.Key}, n.Token("port"))
	n.Must(err)
	defer pinning.Close()
	_, err = pinning.Info(n.Ctx, &ferryv1.InfoRequest{})
	n.Must(err)
}

// callFromAPage makes a call as gRPC-Web, and leaves the answer or the error in the page's title.
const callFromAPage = `<!doctype html><script>
const message = new TextEncoder().encode(
		'{"call": {"from": "echo", "to": "bank/echo", "key": "k", "text": "tea"}, "wait": true}');
fetch("https://%s/ferry.v1.GatewayService/Call", {
	method: "POST",
	headers: {"Authorization": "Bearer %s", "Content-Type": "application/grpc-web+json", "X-Grpc-Web": "1"},
	body: new Uint8Array([0, 0, 0, 0, message.length, ...message]),
}).then(response => response.text()).then(text => document.title = text, error => document.title = error.name);
</script>`

func TestABrowserCallsFromAnAllowedOriginOnly(t *testing.T) {
	t.Parallel()
	chromium := need.Program(t, "chromium")
	n, _ := start(t)
	page := fmt.Sprintf(callFromAPage, byName(n), n.Token("port"))
	serve := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, page) })
	allowed, stranger := httptest.NewServer(serve), httptest.NewServer(serve)
	defer allowed.Close()
	defer stranger.Close()
	trusted := sha256.Sum256(serveOrdinarily(t, n, allowed.URL).RawSubjectPublicKeyInfo)

	ctx, stop := chromedp.NewExecAllocator(n.Ctx,
		append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium),
			chromedp.Flag("disable-component-update", true),
			chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(trusted[:])))...)
	defer stop()
	ctx, stop = chromedp.NewContext(ctx)
	defer stop()
	for url, want := range map[string]string{allowed.URL: "VERDICT_EXECUTED", stranger.URL: "TypeError"} {
		n.Must(chromedp.Do(ctx, chromedp.Navigate(url)))
		var title string
		n.Until("the page has its answer", func() bool {
			var err error
			title, err = chromedp.Run(ctx, chromedp.Evaluate[string]("document.title"))
			return err == nil && title != ""
		})
		if !strings.Contains(title, want) {
			t.Errorf("the page got %q, want %s", title, want)
		}
	}
}
