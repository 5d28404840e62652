package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestARaceIsWonByTheFirstSuccessAndLeavesNothingOpen(t *testing.T) {
	const never, fails = time.Hour, -1
	for _, c := range []struct {
		takes           []time.Duration
		winner, discard int
		after           time.Duration
	}{
		{[]time.Duration{headStart / 2, 0}, 0, 0, headStart / 2},
		{[]time.Duration{never, never, 0}, 2, 2, 2 * headStart},
		{[]time.Duration{fails, fails, 0}, 2, 0, 0},
		{[]time.Duration{2 * headStart, fails}, 0, 0, 2 * headStart},
	} {
		synctest.Test(t, func(t *testing.T) {
			var discarded atomic.Int64
			began := time.Now()
			choices := []int{0, 1, 2}[:len(c.takes)]
			winner, err := Race(t.Context(), choices, func(_ context.Context, i int) (int, error) {
				if c.takes[i] == fails {
					return 0, errors.New("refused")
				}
				time.Sleep(c.takes[i])
				return i, nil
			}, func(int) { discarded.Add(1) })
			after := time.Since(began)
			time.Sleep(2 * never)
			if err != nil || winner != c.winner || after != c.after || int(discarded.Load()) != c.discard {
				t.Errorf("%v: %d won after %v, with %d discarded: %v", c.takes, winner, after, discarded.Load(), err)
			}
		})
	}
}

func TestALostRaceHasEveryError(t *testing.T) {
	_, err := Race(t.Context(), []string{"a", "b"},
		func(_ context.Context, name string) (int, error) { return 0, errors.New(name) }, nil)
	if fmt.Sprint(err) != "a\nb" {
		t.Errorf("got %v", err)
	}
}

// servers is a resolver whose name servers answer with these. Nil is silence, which the system bears for 5 s.
type servers [mostServers]any

func (s *servers) ask(ctx context.Context, without int) ([]netip.Addr, error) {
	for _, answer := range s[without:] {
		switch answer := answer.(type) {
		case string:
			return []netip.Addr{netip.MustParseAddr(answer)}, nil
		case error:
			return nil, answer
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(5 * time.Second):
		}
	}
	return nil, &net.DNSError{Err: "silence", IsTimeout: true}
}

func TestNoSilentNameServerKeepsANameFromItsAddress(t *testing.T) {
	unknown := &net.DNSError{Err: "unknown", IsNotFound: true}
	synctest.Test(t, func(t *testing.T) {
		var now atomic.Pointer[servers]
		r := &resolver{ask: func(ctx context.Context, _ string, without int) ([]netip.Addr, error) {
			return now.Load().ask(ctx, without)
		}}
		for i, step := range []struct {
			servers servers
			want    string
			after   time.Duration
		}{
			{servers{}, "lookup : silence", 15 * time.Second},
			{servers{nil, nil, "192.0.2.1"}, "[192.0.2.1]", 2 * headStart},
			{servers{"192.0.2.2", "192.0.2.1"}, "[192.0.2.2]", 0},
			{servers{}, "[192.0.2.2]", staleAfter},
			{servers{errors.New("broken"), errors.New("broken"), errors.New("broken")}, "[192.0.2.2]", 0},
			{servers{nil, unknown, unknown}, "[192.0.2.2]", staleAfter},
			{servers{}, "lookup : silence", 15 * time.Second},
		} {
			now.Store(&step.servers)
			began := time.Now()
			ips, err := r.lookup(t.Context(), "a.example")
			got := fmt.Sprint(ips)
			if err != nil {
				got = err.Error()
			}
			if after := time.Since(began); got != step.want || after != step.after {
				t.Errorf("step %d gave %s after %v", i, got, after)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestALookUpPassesOverTheSameServersForEachQuestion(t *testing.T) {
	var reached []string
	dial := passingOver(1, func(_ context.Context, _, server string) (net.Conn, error) {
		reached = append(reached, server)
		return nil, net.ErrClosed
	})
	for _, server := range []string{"a", "b", "a", "c"} {
		_, _ = dial(t.Context(), "udp", server)
	}
	if !slices.Equal(reached, []string{"b", "c"}) {
		t.Errorf("it reached %v", reached)
	}
}

func TestADialCountsNeitherTheLookUpNorADarkAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	const timeout = time.Second
	defer func(before *resolver) { system = before }(system)
	system = &resolver{ask: func(context.Context, string, int) ([]netip.Addr, error) {
		time.Sleep(timeout)
		return []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.1")}, nil
	}}
	d := Dialer{Timeout: timeout, ControlContext: func(_ context.Context, _, address string, _ syscall.RawConn) error {
		if address != listener.Addr().String() {
			<-t.Context().Done()
			return net.ErrClosed
		}
		return nil
	}}
	conn, took, err := d.Timed(t.Context(), "a.example:"+port)
	if err != nil || took >= timeout {
		t.Fatalf("it took %v: %v", took, err)
	}
	_ = conn.Close()
}
