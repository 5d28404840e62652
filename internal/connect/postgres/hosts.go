package postgres

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tidewater.example/ferry/internal/transport/dial"
)

// The library tries a connection string's hosts and their addresses one after another, so one that has lost power would
// cost each connection its whole timeout. They race here, since only a session shows which one is the primary.

// A server is one of those hosts, and the address at which it has answered. That is zero for a socket's directory,
// and for a host that only the proxy looks up.
type server struct {
	host string
	port uint16
	ip   netip.Addr
}

// ways lists each host once for every kind of TLS that it may be tried with.
func ways(cfg *pgx.ConnConfig) []*pgconn.FallbackConfig {
	first := &pgconn.FallbackConfig{Host: cfg.Host, Port: cfg.Port, TLSConfig: cfg.TLSConfig}
	return append([]*pgconn.FallbackConfig{first}, cfg.Fallbacks...)
}

// only returns a configuration that has just this server's host, whose addresses come from a function.
func (s server) only(cfg *pgx.ConnConfig, lookup pgconn.LookupFunc) *pgx.ConnConfig {
	cfg = cfg.Copy()
	own := slices.DeleteFunc(ways(cfg),
		func(w *pgconn.FallbackConfig) bool { return w.Host != s.host || w.Port != s.port })
	if len(own) > 0 { // A file of services may have changed.
		cfg.Host, cfg.Port, cfg.TLSConfig, cfg.Fallbacks = s.host, s.port, own[0].TLSConfig, own[1:]
		if cfg.LookupFunc = lookup; s.isProxied() {
			cfg.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
			// To cancel a statement, the library dials the other end of its socket, which is the proxy.
			cfg.DialFunc = func(ctx context.Context, network, _ string) (net.Conn, error) {
				return new(dial.Dialer).DialContext(ctx, network, s.address())
			}
		}
	}
	return cfg
}

func (s server) isSocket() bool { return strings.HasPrefix(s.host, "/") }

func (s server) address() string { return net.JoinHostPort(s.host, strconv.Itoa(int(s.port))) }

func (s server) isProxied() bool { return !s.isSocket() && dial.Proxied(s.address()) }

// addresses returns the host's present ones, beginning with that which has answered.
func (s server) addresses(ctx context.Context, host string) (texts []string, _ error) {
	ips, err := dial.Lookup(ctx, host)
	for _, ip := range ips {
		if ip == s.ip {
			texts = slices.Insert(texts, 0, ip.String())
		} else {
			texts = append(texts, ip.String())
		}
	}
	return texts, err
}

type session struct {
	*pgx.Conn
	server server
}

// connectAny returns a session with the first server that takes one.
func connectAny(ctx context.Context, cfg *pgx.ConnConfig) (session, error) {
	var hosts []server
	for _, way := range ways(cfg) {
		hosts = append(hosts, server{host: way.Host, port: way.Port})
	}
	discard := func(late session) { _ = late.Close(context.Background()) }
	return dial.Race(ctx, slices.Compact(hosts), func(ctx context.Context, host server) (_ session, err error) {
		ips := make([]netip.Addr, 1)
		if !host.isSocket() && !host.isProxied() {
			if ips, err = dial.Lookup(ctx, host.host); err != nil {
				return session{}, err
			}
		}
		return dial.Race(ctx, ips, func(ctx context.Context, ip netip.Addr) (session, error) {
			conn, err := pgx.ConnectConfig(ctx,
				host.only(cfg, func(context.Context, string) ([]string, error) { return []string{ip.String()}, nil }))
			return session{conn, server{host.host, host.port, ip}}, err
		}, discard)
	}, discard)
}
