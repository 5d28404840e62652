// Package dial makes every outbound connection, directly or through a proxy. No dead name server or address keeps it
// from a live one. See journal/dialing.md and journal/firewalls.md.
package dial

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// Dialer gives each of a name's addresses the options of a net.Dialer. Its Timeout does not count the look-up.
type Dialer net.Dialer

// DialContext connects to a host:port by TCP, whatever network is named.
func (d *Dialer) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	conn, _, err := d.Timed(ctx, address)
	return conn, err
}

// Timed also says how long the address that answered took, which is one round trip.
func (d *Dialer) Timed(ctx context.Context, address string) (net.Conn, time.Duration, error) {
	proxy, err := proxyFor(address)
	if proxy == nil && err == nil {
		return d.direct(ctx, address)
	}
	var conn net.Conn
	var took time.Duration
	if err == nil {
		conn, took, err = d.tunnel(ctx, proxy, address)
	}
	if err != nil {
		return nil, 0, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return conn, took, nil
}

func (d *Dialer) direct(ctx context.Context, address string) (net.Conn, time.Duration, error) {
	host, port, err := net.SplitHostPort(address)
	var ips []netip.Addr
	if err == nil && host == "" {
		ips = []netip.Addr{netip.IPv4Unspecified()}
	} else if err == nil {
		ips, err = Lookup(ctx, host)
	}
	if err != nil {
		return nil, 0, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	type timed struct {
		conn net.Conn
		took time.Duration
	}
	won, err := Race(ctx, ips, func(ctx context.Context, ip netip.Addr) (timed, error) {
		began := time.Now()
		conn, err := (*net.Dialer)(d).DialContext(ctx, "tcp", net.JoinHostPort(ip.String(), port))
		return timed{conn, time.Since(began)}, err
	}, func(late timed) { _ = late.conn.Close() })
	return won.conn, won.took, err
}
