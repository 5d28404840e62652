package mux

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
)

// farPipe is a connection that moves 3 MB in each round trip, as one with a kernel's default buffers does.
func farPipe(trip time.Duration, running *sync.WaitGroup) (near, far net.Conn) {
	const packetBytes, packets = 32 << 10, 96
	near, nearEnd := net.Pipe()
	far, farEnd := net.Pipe()
	type packet struct {
		bytes []byte
		due   time.Time
	}
	for _, way := range [][2]net.Conn{{nearEnd, farEnd}, {farEnd, nearEnd}} {
		flying, window := make(chan packet, packets), make(chan struct{}, packets)
		running.Go(func() {
			defer close(flying)
			for {
				window <- struct{}{}
				buffer := make([]byte, packetBytes)
				n, err := way[0].Read(buffer)
				if err != nil {
					return
				}
				flying <- packet{buffer[:n], time.Now().Add(trip / 2)}
			}
		})
		running.Go(func() {
			defer way[1].Close()
			for p := range flying {
				time.Sleep(time.Until(p.due))
				if _, err := way[1].Write(p.bytes); err != nil {
					_ = way[0].Close()
				}
				running.Go(func() {
					time.Sleep(trip / 2)
					<-window
				})
			}
		})
	}
	return near, far
}

type farLink struct {
	*link
	mu      sync.Mutex
	sockets []net.Conn
}

// newFarLink passes the server's end of each connection through wrap, if that is set.
func newFarLink(t *testing.T, trip time.Duration, wrap func(net.Conn) net.Conn) *farLink {
	l := &farLink{link: &link{t: t}}
	l.server = &Server{Config: config, Services: connect.NewServer(), Logger: slog.New(slog.DiscardHandler)}
	l.server.Admit = func(string) (Admission, error) { return Admission{Hold: func(int) {}}, nil }
	l.server.Services.Register(connect.Method{Spec: chat, Handler: l.handle})
	var running sync.WaitGroup
	l.transport = NewTransport(func(context.Context) (net.Conn, error) {
		l.dials.Add(1)
		time.Sleep(2 * trip)
		near, far := farPipe(trip, &running)
		l.mu.Lock()
		l.sockets = append(l.sockets, far)
		l.mu.Unlock()
		if wrap != nil {
			far = wrap(far)
		}
		running.Go(func() { l.server.Serve(t.Context(), far) })
		return near, nil
	}, config)
	t.Cleanup(running.Wait)
	t.Cleanup(l.transport.Close)
	return l
}

// echoes has so many messages echoed, of which every other is small. It returns the bytes a second once
// a quarter have come.
func (l *farLink) echoes(count int) (rate float64, err error) {
	stream, err := l.transport.NewClientStream(l.t.Context(), chat)
	if err != nil {
		return 0, err
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	defer stream.Close()
	noise := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	message := func(i int) []byte { return noise[i:][:100+i%2*(1<<20)+i*7] }
	sending.Go(func() {
		for i := range count {
			if stream.Send(&blob{Value: message(i)}) != nil {
				return
			}
		}
	})
	var warm time.Time
	for i, moved := 0, 0; i < count; i++ {
		var got blob
		if err := stream.Receive(&got); err != nil {
			return 0, err
		}
		if !bytes.Equal(got.Value, message(i)) {
			l.t.Fatalf("message %d came back changed", i)
		}
		if moved += len(got.Value); i == count/4 {
			warm, moved = time.Now(), 0
		}
		rate = float64(moved) / time.Since(warm).Seconds()
	}
	return rate, nil
}

func TestALongLinkIsNotLimitedByOneConnectionsBuffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFarLink(t, 200*time.Millisecond, nil)
		if rate, err := l.echoes(400); err != nil || rate < 60e6 {
			t.Errorf("%.0f MB/s of simulated time, and %v", rate/1e6, err)
		}
		if time.Sleep(time.Second); lentCredit.Load() != 0 {
			t.Errorf("calls that have ended keep %d bytes of credit", lentCredit.Load())
		}
	})
}

func TestOnlyBulkOnALongLinkHasSides(t *testing.T) {
	for trip, count := range map[time.Duration]int{time.Millisecond: 40, 200 * time.Millisecond: 1} {
		synctest.Test(t, func(t *testing.T) {
			l := newFarLink(t, trip, nil)
			_, err := l.echoes(count)
			if time.Sleep(time.Second); err != nil || l.dials.Load() != 1 {
				t.Errorf("%d messages over %v made %d connections, and %v", count, trip, l.dials.Load(), err)
			}
		})
	}
}

// unnumbered is a server's socket that loses the call numbers of pongs, as a server without sides ignores them.
type unnumbered struct{ net.Conn }

func (u unnumbered) Read(into []byte) (int, error) {
	n, err := u.Conn.Read(into)
	if n == headerBytes && kind(into[8]) == kindPong && binary.BigEndian.Uint32(into[4:]) == askPong {
		clear(into[4:8])
	}
	return n, err
}

func TestAServerThatKnowsNoSidesIsSentNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFarLink(t, 200*time.Millisecond, func(socket net.Conn) net.Conn { return unnumbered{socket} })
		if _, err := l.echoes(40); err != nil || l.dials.Load() != 1 {
			t.Errorf("%d connections, and %v", l.dials.Load(), err)
		}
	})
}

func TestALostSideFailsItsCallsAndTheNextCallWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFarLink(t, 200*time.Millisecond, nil)
		time.AfterFunc(2*time.Second, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			_ = l.sockets[sideCount/2].Close()
		})
		if _, err := l.echoes(400); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("the call ended with %v", err)
		}
		if _, err := l.echoes(10); err != nil {
			t.Error(err)
		}
	})
}

func TestSidesNeedTheirConnectionsToken(t *testing.T) {
	for name, frame := range map[string][]byte{
		"a join with no such token": append(header{17, joinPong, kindPong}.append(nil), make([]byte, 17)...),
		"a spread with no sides":    append(header{4, 0, kindSpread}.append(nil), 0, 0, 0, 9),
	} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go func() { _, _ = near.Write(frame) }()
			began := time.Now()
			if (&Server{Config: config}).Serve(t.Context(), far); time.Since(began) > 0 {
				t.Errorf("%s kept its connection for %v", name, time.Since(began))
			}
		})
	}
}
