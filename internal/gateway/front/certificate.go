package front

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/network/identity"
)

// certificateAge is how long a certificate is served before its files are read again.
const certificateAge = 10 * time.Second

// ordinaryCertificate is one from a certificate authority, which the gateway serves beside that of its
// own key. Browsers need one: they cannot pin a key, and do not accept Ed25519.
type ordinaryCertificate struct {
	certificateFile, keyFile string
	// host is the gateway's in the network file, by which the clients that trust its own certificate come.
	host string
	// preferred is Options.PreferCertificate.
	preferred bool
	log       *slog.Logger

	current atomic.Pointer[tls.Certificate]
	// mu guards read, and is held while the files are. No other handshake waits for that, since their disk may hang.
	mu   sync.Mutex
	read time.Time
}

func (c *ordinaryCertificate) load() error {
	c.read = time.Now()
	loaded, err := identity.LoadCertificate(c.certificateFile, c.keyFile)
	if err != nil {
		return err
	}
	if former := c.current.Load(); former == nil || !former.Leaf.Equal(loaded.Leaf) {
		if names := c.withheld(loaded.Leaf); len(names) > 0 {
			c.log.Warn("tools that come by these names get the gateway's own certificate, and not the --certificate",
				"names", strings.Join(names, ","),
				"next", "add --prefer-certificate if no client trusts the gateway's own, or give tools another name")
		}
	}
	c.current.Store(&loaded)
	return nil
}

// withheld lists the certificate's names at which the gateway serves its own. A client does not say which it trusts,
// and one that comes by an IP address says no name.
func (c *ordinaryCertificate) withheld(leaf *x509.Certificate) (names []string) {
	if c.preferred {
		return nil
	}
	for _, ip := range leaf.IPAddresses {
		names = append(names, ip.String())
	}
	if net.ParseIP(c.host) == nil && leaf.VerifyHostname(c.host) == nil {
		names = append(names, c.host)
	}
	return names
}

// choose returns the certificate for a client that cannot use the gateway's own, or that asks for one
// of this one's names that is not withheld. Other clients get nil.
func (c *ordinaryCertificate) choose(hello *tls.ClientHelloInfo) *tls.Certificate {
	c.refresh()
	if c.servedAt(hello.ServerName) || !slices.Contains(hello.SignatureSchemes, tls.Ed25519) {
		return c.current.Load()
	}
	return nil
}

func (c *ordinaryCertificate) refresh() {
	if !c.mu.TryLock() {
		return
	}
	defer c.mu.Unlock()
	if time.Since(c.read) > certificateAge {
		if err := c.load(); err != nil {
			c.log.Warn("cannot read the certificate again; serving the last one", "error", err)
		}
	}
}

func (c *ordinaryCertificate) servedAt(name string) bool {
	if name == "" {
		return c.preferred && len(c.current.Load().Leaf.IPAddresses) > 0
	}
	return (c.preferred || !strings.EqualFold(name, c.host)) && c.current.Load().Leaf.VerifyHostname(name) == nil
}
