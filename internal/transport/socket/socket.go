// Package socket tunes the TCP connections of both clients and servers.
package socket

import (
	"net"
	"time"
)

// CutTimeout is how long data or probes may go unacknowledged.
const CutTimeout = 5 * time.Second

// KeepAlive probes an idle connection, and gives up after CutTimeout.
var KeepAlive = net.KeepAliveConfig{Enable: true, Idle: 3 * time.Second, Interval: time.Second, Count: 2}

// Tune returns the connection to put under TLS in place of a TCP one. It wakes fewer threads, at both ends.
func Tune(conn net.Conn) net.Conn { return gather(quieten(conn)) }

// Pace is Tune for a connection that passes on others' bytes, and so must hold back none.
func Pace(conn net.Conn) net.Conn { return quieten(conn) }

// ListenConfig gives accepted connections what they need to notice a cut network.
func ListenConfig() net.ListenConfig {
	config := net.ListenConfig{KeepAliveConfig: KeepAlive, Control: BoundSilence}
	config.SetMultipathTCP(false) // its sockets do not take the user timeout
	return config
}
