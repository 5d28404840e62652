// Package fronting lets a node that takes no connections be dialled at a front, which holds no secret.
//
// The node attaches: it dials its place's port, and proves its key in a TLS handshake that the front ends. Any other
// handshake there is a caller's. The front sends the node a ticket for it, the node dials back with that, and the front
// then passes bytes between the two. Their TLS is pinned from end to end, so a front can only drop traffic.
//
// See journal/firewalls.md.
package fronting

import (
	"encoding/binary"
	"net"
	"net/netip"
	"time"
)

const (
	// protocol is the ALPN name with which a node attaches.
	protocol = "ferry-front/1"
	// dialBack is the byte before a ticket. No TLS record begins with it.
	dialBack = 'F'
	// patience bounds a greeting, a caller's wait for the node, and the silence of an attachment.
	patience = 10 * time.Second
	// mostWaiting callers may await the node at once, of which mostWaitingAlike from one address.
	mostWaiting, mostWaitingAlike = 512, 128
	// MostIdle bounds a place's connections that are not known to be at work, at the front and again at the node. The
	// front cannot tell a stranger from a member, so it counts on the node to close strangers' before it is full.
	MostIdle = 1024
)

// A ticket is good for one caller, once.
type ticket [16]byte

// A notice is what a front sends to an attached node. The node sends a byte at each beat, and nothing else.
type notice struct {
	Kind   kind
	Ticket ticket
	// IP and Port are the caller's.
	IP   [16]byte
	Port uint16
}

type kind byte

const (
	// attached begins an attachment, and answers each beat.
	attached kind = iota
	called
	wrongKey
)

func (n notice) caller() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom16(n.IP).Unmap(), n.Port))
}

// send ends a connection that does not take the value in time. It is safe for concurrent use over TLS.
func send(conn net.Conn, value any) {
	_ = conn.SetWriteDeadline(time.Now().Add(patience)) // It fails only on a closed connection.
	if binary.Write(conn, binary.BigEndian, value) != nil {
		_ = conn.Close()
	}
}

func receive(conn net.Conn, into any) error {
	_ = conn.SetReadDeadline(time.Now().Add(patience))
	return binary.Read(conn, binary.BigEndian, into)
}
