package fronting

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/transport/listen"
)

var quiet = slog.New(slog.DiscardHandler)

// A bed is a front with one place.
type bed struct {
	testing.TB
	*Front
	address string
	key     ed25519.PrivateKey
	stop    func()
	dialer  net.Dialer
}

func newBed(t testing.TB) *bed {
	b := &bed{TB: t, address: ports.Reserve(t), key: identity.NewKey()}
	b.open()
	return b
}

func (b *bed) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b *bed) open() {
	ctx, end := context.WithCancel(b.Context())
	front, err := Open(ctx, []Place{{b.address, identity.Public(b.key)}}, quiet)
	b.must(err)
	var serving sync.WaitGroup
	serving.Go(func() { front.Serve(ctx) })
	b.Front, b.stop = front, func() { end(); serving.Wait() }
	b.Cleanup(b.stop)
}

func (b *bed) until(what string, holds func() bool) {
	b.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatal("it never came about that " + what)
		}
	}
}

// serve is a node that counts every caller as a stranger.
func (b *bed) serve(listener net.Listener, handle func(net.Conn)) {
	config, err := identity.ServerTLS(b.key, "", false)
	b.must(err)
	listener = tls.NewListener(listen.LimitIdle(listener, 4*MostIdle, MostIdle), config)
	b.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { handle(conn); _ = conn.Close() }()
		}
	}()
}

func echo(conn net.Conn) { _, _ = io.Copy(conn, conn) }

func (b *bed) attachNode(handle func(net.Conn)) {
	listener, err := Listen(b.address, b.key, func() bool { return true }, quiet)
	b.must(err)
	b.serve(listener, handle)
	b.until("the node is attached", func() bool { return b.Attached(0) })
}

func (b *bed) connect() net.Conn {
	conn, err := b.dialer.Dial("tcp", b.address)
	b.must(err)
	b.Cleanup(func() { _ = conn.Close() })
	b.must(conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

func (b *bed) call() (*tls.Conn, error) {
	config, err := identity.ClientTLS(nil, identity.Public(b.key))
	b.must(err)
	conn := tls.Client(b.connect(), config)
	return conn, conn.Handshake()
}

func (b *bed) checkEcho(size int) {
	b.Helper()
	conn, err := b.call()
	b.must(err)
	sent := make([]byte, size)
	rand.Read(sent)
	go func() { _, _ = conn.Write(sent); _ = conn.CloseWrite() }()
	if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, sent) {
		b.Fatalf("%d of %d bytes came back, %v", len(got), size, err)
	}
}

// attachAs shows the certificate of one key and signs with another. It returns the first notice.
func (b *bed) attachAs(shown, signing ed25519.PrivateKey) (conn *tls.Conn, first notice, _ error) {
	config, err := identity.ClientTLS(shown, identity.PublicKey{})
	b.must(err)
	config.VerifyConnection, config.NextProtos = nil, []string{protocol}
	if shown != nil {
		config.Certificates = []tls.Certificate{{Certificate: config.Certificates[0].Certificate, PrivateKey: signing}}
	}
	conn = tls.Client(b.connect(), config)
	err = receive(conn, &first)
	return conn, first, err
}

func isClosed(conn net.Conn) bool {
	_, err := io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func TestCallersReachTheNodeThroughRestartsOfTheFront(t *testing.T) {
	b := newBed(t)
	if _, err := b.call(); err == nil {
		t.Fatal("a front with no node answered")
	}
	callers := make(chan string, 2)
	b.attachNode(func(conn net.Conn) { callers <- conn.RemoteAddr().String(); echo(conn) })
	conn, err := b.call()
	if b.must(err); <-callers != conn.LocalAddr().String() {
		t.Error("the node does not have the caller's address")
	}
	b.stop()
	b.open()
	b.until("the node is back", func() bool { return b.Attached(0) })
	b.checkEcho(20 << 20)
}

func TestOnlyTheKeysHolderTakesThePlace(t *testing.T) {
	b, other := newBed(t), identity.NewKey()
	first, _, err := b.attachAs(b.key, b.key)
	b.must(err)
	holder := b.node()
	for name, keys := range map[string][2]ed25519.PrivateKey{
		"no key": {}, "another key": {other, other}, "the node's certificate": {b.key, other},
	} {
		conn, said, err := b.attachAs(keys[0], keys[1])
		if err == nil && said.Kind != wrongKey || !isClosed(conn) {
			t.Errorf("one with %s was told %v", name, said)
		}
		if now := b.node(); now != holder && now != nil {
			t.Fatalf("one with %s took the place", name)
		}
	}
	// A node that restarts need not wait for its former attachment to fall silent.
	b.attachNode(echo)
	b.until("the place has passed", func() bool { return b.node() != holder && b.node() != nil })
	if b.checkEcho(10); !isClosed(first) {
		t.Error("the former attachment is open")
	}
}

func TestANodeThatIsOutOfOfficeLeavesItsPlaceAndItsCallersToItsSuccessor(t *testing.T) {
	b := newBed(t)
	var inOffice atomic.Bool
	var refused atomic.Int32
	old, err := Listen(b.address, b.key, func() bool { refused.Add(1); return inOffice.Load() }, quiet)
	b.must(err)
	b.serve(old, echo)
	b.until("the old node is attached", func() bool { return b.Attached(0) })
	caller, err := b.call()
	b.must(err)
	successor, _, err := b.attachAs(b.key, b.key)
	b.must(err)
	if !isClosed(caller) {
		t.Error("the old node keeps its caller")
	}
	b.until("it has had two turns", func() bool { return refused.Load() >= 2 })
	if holder := b.node(); holder == nil || holder.RemoteAddr().String() != successor.LocalAddr().String() {
		t.Error("the old node has taken the place")
	}
	inOffice.Store(true)
	if !isClosed(successor) {
		t.Error("a node that is in office does not take its place again")
	}
}

func (b *bed) node() *attachment {
	b.places[0].mu.Lock()
	defer b.places[0].mu.Unlock()
	return b.places[0].node
}

func (b *bed) waiting() int {
	b.places[0].mu.Lock()
	defer b.places[0].mu.Unlock()
	return len(b.places[0].waiting)
}

// hello is the first bytes of a caller.
func hello() []byte {
	near, far := net.Pipe()
	defer far.Close()
	go func() { _ = tls.Client(near, &tls.Config{ServerName: "node"}).Handshake() }()
	record := make([]byte, greetingBytes)
	n, _ := far.Read(record)
	return record[:n]
}

func (b *bed) say(data []byte) net.Conn {
	conn := b.connect()
	_, _ = conn.Write(data) // The front may have closed it by now.
	return conn
}

func TestATicketIsGoodOnceAndCannotBeMadeUp(t *testing.T) {
	b, greeting := newBed(t), hello()
	node, _, err := b.attachAs(b.key, b.key)
	b.must(err)
	b.say(greeting)
	var call notice
	b.must(receive(node, &call))
	genuine := append([]byte{dialBack}, call.Ticket[:]...)
	forged := bytes.Clone(genuine)
	forged[1]++
	if got, _ := io.ReadAll(b.say(forged)); len(got) > 0 {
		t.Error("a forged ticket got the caller")
	}
	got := make([]byte, len(greeting))
	if _, err := io.ReadFull(b.say(genuine), got); err != nil || !bytes.Equal(got, greeting) {
		t.Errorf("the node did not get the caller's hello: %v", err)
	}
	if again := b.say(genuine); !isClosed(again) {
		t.Error("the ticket was good twice")
	}
}

func TestAStrangersBytesGoNoFurtherThanTheBoundOfAGreeting(t *testing.T) {
	b := newBed(t)
	b.attachNode(func(net.Conn) { t.Error("the node was dialled") })
	// The second is a hello that says it has 60 KB.
	long := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xf0, 0}, make([]byte, greetingBytes)...)
	for _, junk := range [][]byte{[]byte("GET / HTTP/1.1\r\n\r\n"), long, {22}, {dialBack, 1}, nil} {
		defer func(conn net.Conn) {
			if got, err := io.ReadAll(conn); len(got) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%.20q got %q, %v", junk, got, err)
			}
		}(b.say(junk))
	}
	near, far := net.Pipe()
	go func() { _, _ = far.Write(long); _ = far.Close() }()
	defer near.Close()
	if _, err := (&greeting{Conn: near}).handshake(nil); !errors.Is(err, errLongGreeting) {
		t.Errorf("a long hello gave %v", err)
	}
}

func TestOneAddressHasOnlyItsShareOfWaitingCallers(t *testing.T) {
	b, greeting := newBed(t), hello()
	node, _, err := b.attachAs(b.key, b.key)
	b.must(err)
	go func() {
		for b.Context().Err() == nil {
			send(node, byte(0))
			time.Sleep(100 * time.Millisecond)
		}
	}()
	most := 0
	for range 2 * mostWaitingAlike {
		b.say(greeting)
	}
	b.until("callers have waited, and been given up", func() bool {
		now := b.waiting()
		most = max(most, now)
		return most > 0 && now == 0
	})
	if most > mostWaitingAlike {
		t.Errorf("%d waited at once", most)
	}
}

func TestASilentNodeLosesThePlace(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	_, _, err := b.attachAs(b.key, b.key)
	b.must(err)
	b.until("the place is empty", func() bool { return !b.Attached(0) })
}

func TestANodeLeavesAFrontThatHasFallenSilent(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	b.stop()
	config := b.places[0].tls
	silent, err := tls.Listen("tcp", b.address, config)
	b.must(err)
	listener, err := Listen(b.address, b.key, func() bool { return true }, quiet)
	b.must(err)
	b.serve(listener, echo)
	conn, err := silent.Accept()
	b.must(err)
	defer conn.Close()
	send(conn, notice{Kind: attached})
	b.must(silent.Close())
	b.open()
	b.until("the node has found the next front", func() bool { return b.Attached(0) })
}

// Each kind of stranger opens more connections than the place holds.
func TestStrangersThatHoldConnectionsKeepNobodyOut(t *testing.T) {
	for name, handle := range map[string]func(net.Conn){
		"idle": echo,
		"not reading": func(conn net.Conn) {
			if _, err := conn.Read(make([]byte, 1)); err == nil {
				_, _ = conn.Write(make([]byte, 48<<10))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBed(t)
			b.stop()
			tcp, err := net.Listen("tcp", b.address)
			b.must(err)
			b.places[0].listener = listen.LimitIdle(tcp, leastSockets, MostIdle)
			go b.Serve(t.Context())
			b.attachNode(handle)
			b.dialer.Control = func(_, _ string, raw syscall.RawConn) error {
				return raw.Control(func(fd uintptr) {
					b.must(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4<<10))
				})
			}
			for range leastSockets/2 + 100 {
				conn, err := b.call()
				b.must(err)
				_, err = conn.Write([]byte{1})
				b.must(err)
			}
		})
	}
}

func BenchmarkFront(b *testing.B) {
	for _, way := range []string{"direct", "front"} {
		start := func(b *testing.B) *bed {
			bed := newBed(b)
			if way == "front" {
				bed.attachNode(echo)
				return bed
			}
			bed.stop()
			listener, err := net.Listen("tcp", bed.address)
			bed.must(err)
			bed.serve(listener, echo)
			return bed
		}
		b.Run("connect/"+way, func(b *testing.B) {
			for bed := start(b); b.Loop(); {
				conn, err := bed.call()
				bed.must(errors.Join(err, conn.Close()))
			}
		})
		for name, size := range map[string]int{"trip": 1, "bulk": 1 << 20} {
			b.Run(name+"/"+way, func(b *testing.B) {
				bed, sent, got := start(b), make([]byte, size), make([]byte, size)
				conn, err := bed.call()
				bed.must(err)
				for b.SetBytes(int64(size)); b.Loop(); {
					go func() { _, _ = conn.Write(sent) }()
					_, err := io.ReadFull(conn, got)
					bed.must(err)
				}
			})
		}
	}
}
