package dial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// mostServers is how many of resolv.conf's name servers count.
	mostServers = 3
	// staleAfter is how long a name that has had addresses waits for its present ones. All servers are asked by then.
	staleAfter = (mostServers + 1) * headStart
	// mostNames bounds the names whose addresses are kept, since peers' records choose them.
	mostNames = 16 << 10
)

var system = &resolver{ask: askSystem}

// Lookup returns a host's addresses, of which there is one at least. While no name server answers, it returns the last
// that this process has had.
func Lookup(ctx context.Context, host string) ([]netip.Addr, error) { return system.lookup(ctx, host) }

type resolver struct {
	// ask looks a name up without so many of the first name servers.
	ask    func(ctx context.Context, host string, without int) ([]netip.Addr, error)
	asking singleflight.Group

	mu   sync.Mutex
	last map[string][]netip.Addr
}

func (r *resolver) lookup(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}, nil
	}
	r.mu.Lock()
	last := r.last[host]
	r.mu.Unlock()
	var stale <-chan time.Time
	if last != nil {
		stale = time.After(staleAfter)
	}
	select {
	case answer := <-r.asking.DoChan(host, func() (any, error) { return r.refresh(host) }):
		if answer.Err == nil {
			return answer.Val.([]netip.Addr), nil
		} else if last == nil || isUnknown(answer.Err) {
			return nil, answer.Err
		}
	case <-stale:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return last, nil
}

// refresh outlives whoever asked, so that the next to ask has its answer.
func (r *resolver) refresh(host string) ([]netip.Addr, error) {
	ctx, end := context.WithCancel(context.Background())
	defer end()
	var failure error
	ips, err := Race(ctx, []int{0, 1, mostServers - 1}, func(ctx context.Context, without int) ([]netip.Addr, error) {
		ips, err := r.ask(ctx, host, without)
		// The system's own way may try every server, and only its failure is believed.
		if without == 0 && err != nil {
			failure = err
			end()
		}
		return ips, err
	}, func([]netip.Addr) {})
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		if isUnknown(failure) {
			delete(r.last, host)
		}
		return nil, failure
	}
	if r.last == nil || len(r.last) >= mostNames {
		r.last = map[string][]netip.Addr{}
	}
	r.last[host] = ips
	return ips, nil
}

func isUnknown(err error) bool {
	failure, is := errors.AsType[*net.DNSError](err)
	return is && failure.IsNotFound
}

func askSystem(ctx context.Context, host string, without int) ([]netip.Addr, error) {
	resolver := net.DefaultResolver
	if without > 0 {
		resolver = &net.Resolver{PreferGo: true, Dial: passingOver(without, new(net.Dialer).DialContext)}
	}
	found, err := resolver.LookupNetIP(ctx, "ip", host)
	ips := make([]netip.Addr, len(found))
	for i, ip := range found {
		ips[i] = ip.Unmap()
	}
	return ips, err
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// passingOver fails the dials of the first so many servers that a resolver turns to, which then goes on to the next.
func passingOver(count int, dial dialFunc) dialFunc {
	var mu sync.Mutex
	var passed []string
	return func(ctx context.Context, network, server string) (net.Conn, error) {
		mu.Lock()
		if len(passed) < count && !slices.Contains(passed, server) {
			passed = append(passed, server)
		}
		passes := slices.Contains(passed, server)
		mu.Unlock()
		if passes {
			return nil, errors.New("another look-up asks this server")
		}
		return dial(ctx, network, server)
	}
}
