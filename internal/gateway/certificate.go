package gateway

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"
)

// certificateAge is how long a certificate is served before its files are read again.
const certificateAge = 10 * time.Second

// ordinaryCertificate is one from a certificate authority, which the gateway serves beside that of its
// own key. Browsers need one: they cannot pin a key, and do not accept Ed25519.
type ordinaryCertificate struct {
	certificateFile, keyFile string
	// host is the gateway's in the network file, by which the clients that trust its own certificate come.
	host string
	log  *slog.Logger

	mu      sync.Mutex
	current *tls.Certificate
	read    time.Time
}

func (c *ordinaryCertificate) load() error {
	c.read = time.Now()
	loaded, err := tls.LoadX509KeyPair(c.certificateFile, c.keyFile)
	if err != nil {
		return fmt.Errorf("certificate %s with key %s: %w", c.certificateFile, c.keyFile, err)
	}
	c.current = &loaded
	return nil
}

// choose returns the certificate for a client that cannot use the gateway's own, or that asks for another
// of this one's names than the gateway's host. Other clients get nil.
func (c *ordinaryCertificate) choose(hello *tls.ClientHelloInfo) *tls.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.read) > certificateAge {
		if err := c.load(); err != nil {
			c.log.Warn("cannot read the certificate again; serving the last one", "error", err)
		}
	}
	named := !strings.EqualFold(hello.ServerName, c.host) && c.current.Leaf.VerifyHostname(hello.ServerName) == nil
	if named || !slices.Contains(hello.SignatureSchemes, tls.Ed25519) {
		return c.current
	}
	return nil
}
