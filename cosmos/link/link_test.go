package link_test

import (
	"context"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/link"
)

// forgetful is a listener behind a middlebox, which can drop all that is sent on the connections so far.
type forgetful struct {
	net.Listener
	forgotten atomic.Int64
}

func (l *forgetful) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &forgettable{conn, l, l.forgotten.Load()}, err
}

type forgettable struct {
	net.Conn
	listener *forgetful
	since    int64
}

func (c *forgettable) Write(data []byte) (int, error) {
	if c.listener.forgotten.Load() > c.since {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestAConnectionThatHasGoneDeadIsReplaced(t *testing.T) {
	tcp, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener, server := &forgetful{Listener: tcp}, grpc.NewServer()
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	node, err := link.Dial(tcp.Addr().String(), tcp.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// The server has no services, and saying so is its answer.
	answers := func() bool {
		asking, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := node.Module.Status(asking, &modulev1.StatusRequest{})
		return status.Code(err) == codes.Unimplemented
	}
	for _, when := range []string{"at first", "after its connection was forgotten"} {
		for !answers() {
			if ctx.Err() != nil {
				t.Fatalf("the node does not answer %s", when)
			}
		}
		listener.forgotten.Add(1)
	}
}

// TestMain names a proxy that answers nothing. Go reads that variable once, and never uses it for loopback.
func TestMain(m *testing.M) {
	proxy, err := new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:0")
	if err != nil || os.Setenv("HTTPS_PROXY", "http://"+proxy.Addr().String()) != nil {
		panic(err)
	}
	defer proxy.Close()
	m.Run()
}

func TestTheProxyOfBucketsDoesNotTakeALinkToAChain(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	// This reaches the listener too, and is not taken for loopback.
	address := strings.Replace(listener.Addr().String(), "127.0.0.1", "0.0.0.0", 1)
	node, err := link.Dial(address, address)
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = node.Module.Status(ctx, &modulev1.StatusRequest{}, grpc.WaitForReady(true))
	if status.Code(err) != codes.Unimplemented {
		t.Errorf("the node's answer has not come: %v", err)
	}
}
