package login_test

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/logintest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func named(names ...string) x509.Certificate { return x509.Certificate{DNSNames: names} }

func infoAs(n *testnet.Net, c *logintest.Certificate, token string) (*ferryv1.InfoResponse, error) {
	link, err := client.Config{Token: token, Certificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &c.Certificate, nil
	}}.Dial(n.Gateways("port")[0])
	n.Must(err)
	defer link.Close()
	return link.Info(n.Ctx, &ferryv1.InfoRequest{})
}

func withAuthority(t *testing.T) (*testnet.Net, *logintest.Certificate) {
	t.Parallel()
	authority := logintest.NewAuthority(t)
	served := authority.Server()
	n := start(t, "--client-authority", authority.File,
		"--certificate", served.File, "--certificate-key", served.KeyFile)
	n.OK("admin", "token", "create", "port", "pay", "--services", "echo", "--certificate-name", "DNS:pay.example.com")
	return n, authority
}

func TestOnlyTheAuthoritysCertificateWithTheNameIsTaken(t *testing.T) {
	n, authority := withAuthority(t)
	n.OK("admin", "token", "create", "port", "desk", "--services", "clerk", "--certificate-name", "URI:spiffe://port/a")
	uris := []*url.URL{{Scheme: "spiffe", Host: "port", Path: "/a"}}
	branch := authority.Issue(x509.Certificate{
		Subject: pkix.Name{CommonName: "branch"}, IsCA: true, BasicConstraintsValid: true,
	})
	pay := authority.Issue(named("other.example.com", "pay.example.com"))
	for _, c := range []struct {
		certificate     *logintest.Certificate
		token, services string
	}{
		{pay, "", "echo"}, {branch.Issue(x509.Certificate{URIs: uris}), "", "clerk"},
		{pay, n.Token("port"), "clerk echo"},
	} {
		if info, err := infoAs(n, c.certificate, c.token); strings.Join(info.GetServices(), " ") != c.services {
			t.Errorf("got %v, %v, want %s", info, err, c.services)
		}
	}
	forServers, both := named("pay.example.com"), named("pay.example.com")
	forServers.ExtKeyUsage, both.URIs = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, uris
	for certificate, text := range map[*logintest.Certificate]string{
		logintest.NewAuthority(t).Issue(named("pay.example.com")):                            "unknown authority",
		authority.Issue(named("a.example.com")).Issue(named("pay.example.com")):              "is not good",
		authority.Issue(named("*.example.com")):                                              "DNS:*.example.com",
		authority.Issue(x509.Certificate{Subject: pkix.Name{CommonName: "pay.example.com"}}): "CN:pay.example.com",
		authority.Issue(forServers):                                                          "key usage",
		authority.Issue(both):                                                                "several tokens",
	} {
		_, err := infoAs(n, certificate, "")
		wantBadToken(t, err, text)
	}
	_, err := infoAs(n, pay, "wrong")
	wantBadToken(t, err, "not registered")

	_, port, _ := net.SplitHostPort(n.Gateways("port")[0].Address)
	call := "call port/echo bank/echo --client-certificate " + pay.File + " --client-key " + pay.KeyFile
	n.Expect(call, 0, "executed")
	call += " --gateway localhost:" + port
	n.Expect(call+" --authority "+authority.File, 0, "executed")
	n.Expect(call+" --authority "+logintest.NewAuthority(t).File, 1, "unknown authority")

	next := logintest.NewAuthority(t)
	n.Must(os.Rename(next.File, authority.File))
	n.Until("the old authority is no longer trusted", func() bool { _, err := infoAs(n, pay, ""); return err != nil })
	_, err = infoAs(n, next.Issue(named("pay.example.com")), "")
	n.Must(err)
}

func TestCallsOutlastTheirCertificates(t *testing.T) {
	n, authority := withAuthority(t)
	var handshakes atomic.Int64
	c := open(n, "port", client.Config{
		Gateways: n.Gateways("port")[:1],
		Certificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			handshakes.Add(1)
			template := named("pay.example.com")
			template.NotAfter = time.Now().Add(3 * time.Second)
			return &authority.Issue(template).Certificate, nil
		},
	})
	callUntil(n, c, "bank/echo", func() bool { return handshakes.Load() > 2 })
}

func TestACertificateThatItsAuthorityHasRevokedIsRefused(t *testing.T) {
	n, root := withAuthority(t)
	branch := root.Issue(x509.Certificate{
		Subject: pkix.Name{CommonName: "branch"}, IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	})
	template := named("pay.example.com")
	template.SerialNumber = big.NewInt(7)
	list, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(1), ThisUpdate: time.Now(), NextUpdate: time.Now().Add(time.Hour),
		RevokedCertificateEntries: []x509.RevocationListEntry{
			{SerialNumber: template.SerialNumber, RevocationTime: time.Now()},
		},
	}, branch.Leaf, branch.PrivateKey.(crypto.Signer))
	n.Must(err)
	lists := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(list) }))
	defer lists.Close()
	template.CRLDistributionPoints = []string{lists.URL}
	_, err = infoAs(n, branch.Issue(named("pay.example.com")), "")
	n.Must(err)
	var wrong error
	if _, err := infoAs(n, branch.Issue(template), ""); err == nil {
		wrong = errors.New("it is taken, though the list that it names has it")
	}
	openbug.Shows(t, "Gateways read no revocation lists", wrong)
}
