package fronting

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/listen"
	"tidewater.example/ferry/internal/transport/socket"
	"tidewater.example/ferry/internal/transport/wake"
)

// A place has its share of the process's descriptors, within these bounds. Each caller takes two.
const (
	leastSockets, mostSockets = 4 * MostIdle, 32 * MostIdle
	otherDescriptors          = 256
)

// Place is a port of a front, and the key of the one node that may be dialled there.
type Place struct {
	Listen string
	Key    identity.PublicKey
}

// Front serves some places, each within bounds of its own.
type Front struct{ places []*place }

type place struct {
	Place
	listener net.Listener
	tls      *tls.Config
	log      *slog.Logger

	mu sync.Mutex
	// node is nil unless one is attached.
	node *attachment
	// waiting has the callers that await the node, and alike counts those of each address.
	waiting map[ticket]chan<- *listen.Conn
	alike   map[[16]byte]int
}

type attachment struct {
	*tls.Conn
	ended chan struct{}
}

// Open listens at each place, of which there must be one. Serve must follow.
func Open(ctx context.Context, places []Place, log *slog.Logger) (*Front, error) {
	sockets := min(mostSockets, (listen.Descriptors()-otherDescriptors)/len(places))
	if sockets < leastSockets {
		return nil, fmt.Errorf("the limit of open files is %d, and these nodes need %d", listen.Descriptors(),
			otherDescriptors+leastSockets*len(places))
	}
	// TLS wants a key of the server too. Nobody relies on this one.
	attaching, err := identity.ServerTLS(identity.NewKey(), "", true)
	if err != nil {
		return nil, err
	}
	attaching.NextProtos = []string{protocol}
	f := new(Front)
	for _, given := range places {
		tcp, err := listen.All(ctx, socket.ListenConfig(), given.Listen)
		if err != nil {
			f.close()
			return nil, err
		}
		f.places = append(f.places, &place{
			Place: given, listener: listen.LimitIdle(tcp, sockets, MostIdle), tls: attaching,
			log:     log.With("place", given.Listen),
			waiting: map[ticket]chan<- *listen.Conn{}, alike: map[[16]byte]int{},
		})
	}
	return f, nil
}

func (f *Front) close() {
	for _, p := range f.places {
		_ = p.listener.Close()
	}
}

// Serve returns once ctx has ended, and every connection with it.
func (f *Front) Serve(ctx context.Context) {
	var serving sync.WaitGroup
	for _, p := range f.places {
		serving.Go(func() {
			for ctx.Err() == nil {
				if conn, err := p.listener.Accept(); err == nil {
					serving.Go(func() { p.greet(ctx, conn.(*listen.Conn)) })
				} else if ctx.Err() == nil {
					p.log.Error("cannot take a connection", "error", err)
					wake.Sleep(ctx, time.Second)
				}
			}
		})
	}
	<-ctx.Done()
	f.close()
	serving.Wait()
}

// Attached reports whether the node of the place with this index is.
func (f *Front) Attached(index int) bool {
	p := f.places[index]
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.node != nil
}

// greet finds out who has connected.
func (p *place) greet(ctx context.Context, conn *listen.Conn) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_ = conn.SetDeadline(time.Now().Add(patience)) // It fails only on a closed connection.
	g := &greeting{Conn: conn}
	if answered, isDialBack := g.ticket(); isDialBack {
		if !p.redeem(answered, conn) {
			_ = conn.Close()
		}
		return
	}
	defer conn.Close()
	switch secure, err := g.handshake(p.tls); {
	case errors.Is(err, errCaller):
		if node := p.summon(conn); node != nil {
			pass(ctx, conn, node, g.read)
		}
	case err == nil:
		if key, _ := identity.PeerKey(new(secure.ConnectionState())); key == p.Key && !key.IsZero() {
			conn.Hold()
			p.keep(&attachment{secure, make(chan struct{})})
		} else {
			send(secure, notice{Kind: wrongKey})
		}
	}
}

// keep gives the place to an attachment until that ends. The one before may be of a node that has died unheard.
func (p *place) keep(node *attachment) {
	p.mu.Lock()
	former := p.node
	p.node = node
	p.mu.Unlock()
	if former != nil {
		_ = former.NetConn().Close()
	}
	p.log.Info("the node has attached", "from", node.RemoteAddr().String())
	var err error
	for err == nil {
		send(node, notice{Kind: attached})
		err = receive(node, new(byte))
	}
	close(node.ended)
	p.mu.Lock()
	isLatest := p.node == node
	if isLatest {
		p.node = nil
	}
	p.mu.Unlock()
	if isLatest {
		p.log.Warn("the node has gone", "reason", err)
	}
}

// summon returns the node's connection for a caller, or nil.
func (p *place) summon(caller *listen.Conn) (answer *listen.Conn) {
	from := caller.RemoteAddr().(*net.TCPAddr).AddrPort()
	call := notice{Kind: called, IP: from.Addr().As16(), Port: from.Port()}
	rand.Read(call.Ticket[:])
	answers := make(chan *listen.Conn, 1)
	p.mu.Lock()
	node := p.node
	if node == nil || len(p.waiting) >= mostWaiting || p.alike[call.IP] >= mostWaitingAlike {
		p.mu.Unlock()
		return nil
	}
	p.waiting[call.Ticket] = answers
	p.alike[call.IP]++
	p.mu.Unlock()

	caller.Hold()
	send(node, call)
	select {
	case answer = <-answers:
	case <-node.ended:
	case <-time.After(patience):
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.waiting, call.Ticket)
	if p.alike[call.IP]--; p.alike[call.IP] == 0 {
		delete(p.alike, call.IP)
	}
	if len(answers) > 0 {
		return <-answers
	}
	return answer
}

// redeem reports whether a caller has taken the connection.
func (p *place) redeem(answered ticket, conn *listen.Conn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	answers, awaited := p.waiting[answered]
	if awaited {
		delete(p.waiting, answered)
		conn.Hold()
		answers <- conn
	}
	return awaited
}
