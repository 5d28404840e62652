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
