package listen

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"

	"tidewater.example/ferry/internal/transport/dial"
)

// All listens on each of a host's addresses that this machine has, and fails if it has none.
func All(ctx context.Context, config net.ListenConfig, address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return config.Listen(ctx, "tcp", address)
	}
	ips, err := dial.Lookup(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
	}
	return onAll(ctx, config, ips, port)
}

func onAll(ctx context.Context, config net.ListenConfig, ips []netip.Addr, port string) (net.Listener, error) {
	var each []net.Listener
	var absent error
	// IPv4 comes first, so that Addr gives what most peers can reach.
	for _, ip := range slices.Compact(slices.SortedFunc(slices.Values(ips), netip.Addr.Compare)) {
		switch listener, err := config.Listen(ctx, "tcp", net.JoinHostPort(ip.String(), port)); {
		case errors.Is(err, syscall.EADDRNOTAVAIL), errors.Is(err, syscall.EAFNOSUPPORT):
			absent = cmp.Or(absent, err)
		case err != nil:
			return nil, errors.Join(err, Join(each...).Close())
		default:
			each = append(each, listener)
			_, port, _ = net.SplitHostPort(listener.Addr().String()) // It may have been 0.
		}
	}
	if len(each) == 0 {
		return nil, absent
	}
	return Join(each...), nil
}

// Join returns a listener that has the connections of several, and the address of the first.
func Join(each ...net.Listener) net.Listener {
	if len(each) == 1 {
		return each[0]
	}
	all := &several{each: each, accepted: make(chan accepted), closed: make(chan struct{})}
	for _, listener := range each {
		go all.pass(listener)
	}
	return all
}

// OnlyLocal reports whether an address has a name that others would dial, and which gives this machine only loopback
// addresses. Debian's installer enters a machine's own name so.
func OnlyLocal(ctx context.Context, address string) bool {
	host, _, _ := net.SplitHostPort(address)
	if _, err := netip.ParseAddr(host); err == nil || host == "" || strings.HasSuffix("."+host, ".localhost") {
		return false
	}
	ips, err := dial.Lookup(ctx, host)
	return err == nil && !slices.ContainsFunc(ips, func(ip netip.Addr) bool { return !ip.IsLoopback() })
}

type accepted struct {
	conn net.Conn
	err  error
}

// several is one listener made of others.
type several struct {
	each     []net.Listener
	accepted chan accepted
	closed   chan struct{}
	closing  sync.Once
}

func (s *several) pass(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		select {
		case s.accepted <- accepted{conn, err}:
		case <-s.closed:
			if err == nil {
				_ = conn.Close()
			}
			return
		}
	}
}

func (s *several) Accept() (net.Conn, error) {
	select {
	case next := <-s.accepted:
		return next.conn, next.err
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *several) Addr() net.Addr { return s.each[0].Addr() }

func (s *several) Close() (err error) {
	s.closing.Do(func() { close(s.closed) })
	for _, listener := range s.each {
		err = errors.Join(err, listener.Close())
	}
	return err
}
