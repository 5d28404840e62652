package socket

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
)

// TLS takes 256 KiB of certificates from anyone, parses them into up to forty times that, and keeps them for the life
// of the connection. Ferry's own is under 1 KiB.
const (
	// handshakeBytes may be read until the peer's certificates have been, and certificateBytes of those are kept.
	handshakeBytes   = 8 << 10
	certificateBytes = 2 << 10
)

var errLongHandshake = errors.New("the peer's TLS handshake is too long")

// BoundHandshake returns config for the one handshake on a connection from Tune. It fails if the peer's certificates
// are large.
func BoundHandshake(tuned net.Conn, config *tls.Config) *tls.Config {
	conn, bounded := tuned.(*gatheringConn), config.Clone()
	conn.unproven = new(handshakeBytes)
	bounded.VerifyConnection = func(state tls.ConnectionState) error {
		conn.unproven = nil
		if config.VerifyConnection != nil {
			if err := config.VerifyConnection(state); err != nil {
				return err
			}
		}
		size := 0
		for _, certificate := range state.PeerCertificates {
			size += len(certificate.Raw)
		}
		if size > certificateBytes {
			return fmt.Errorf("the peer's certificates have %d bytes, and may have %d", size, certificateBytes)
		}
		return nil
	}
	return bounded
}

// Read needs no lock, since TLS makes the handshake on the goroutine that reads.
func (c *gatheringConn) Read(into []byte) (int, error) {
	switch {
	case c.unproven == nil:
		n, err := c.Conn.Read(into)
		if n > 0 && c.arrived != nil {
			c.arrived()
		}
		return n, err
	case *c.unproven == 0:
		return 0, errLongHandshake
	}
	n, err := c.Conn.Read(into[:min(len(into), *c.unproven)])
	*c.unproven -= n
	return n, err
}

// OnArrival has each read that brings bytes call a function, though TLS may pass none on yet. No read may be under way.
func (c *gatheringConn) OnArrival(arrived func()) { c.arrived = arrived }
