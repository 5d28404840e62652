package fronting

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
)

// greetingBytes hold a TLS hello, and a node's certificate and signature, twice over.
const greetingBytes = 8 << 10

var (
	errCaller       = errors.New("the handshake is for the node")
	errLongGreeting = errors.New("the greeting is too long")
)

// A greeting is a connection whose first bytes are bounded and kept, since they may be for the node.
type greeting struct {
	net.Conn
	read []byte
	// given is how much of read TLS has had.
	given int
	// muted keeps TLS from answering a caller, and over lifts the bound.
	muted, over bool
}

// ticket reads a dial-back's, and otherwise only one byte. One that is cut short is zero, which nobody awaits.
func (g *greeting) ticket() (answered ticket, isDialBack bool) {
	first := make([]byte, 1)
	n, _ := g.Conn.Read(first) // The handshake meets any failure again.
	if g.read = first[:n]; first[0] != dialBack {
		return answered, false
	}
	if _, err := io.ReadFull(g.Conn, answered[:]); err != nil {
		return ticket{}, true
	}
	return answered, true
}

// handshake completes that of a node which attaches. With any other it stops at the hello, and returns errCaller.
func (g *greeting) handshake(attaching *tls.Config) (*tls.Conn, error) {
	g.muted = true
	secure := tls.Server(g, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.Contains(hello.SupportedProtos, protocol) {
			return nil, errCaller
		}
		g.muted = false
		return attaching, nil
	}})
	err := secure.Handshake()
	g.over = true
	return secure, err
}

func (g *greeting) Read(into []byte) (n int, err error) {
	switch {
	case g.over:
		return g.Conn.Read(into)
	case g.given < len(g.read):
		n = copy(into, g.read[g.given:])
	case len(g.read) == greetingBytes:
		return 0, errLongGreeting
	default:
		n, err = g.Conn.Read(into[:min(len(into), greetingBytes-len(g.read))])
		g.read = append(g.read, into[:n]...)
	}
	g.given += n
	return n, err
}

func (g *greeting) Write(data []byte) (int, error) {
	if g.muted {
		return len(data), nil
	}
	return g.Conn.Write(data)
}
