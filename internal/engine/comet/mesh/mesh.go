// Package mesh keeps a ledger's nodes connected to each other, and to nobody else.
//
// Each pair of nodes has one TLS connection for each lane, so a vote never waits behind a transaction.
// The node with the lower key dials. A link that is silent or too far behind is closed and dialled again,
// so whoever uses a link sends all that matters afresh when it opens.
//
// Only the first lane is watched for silence, and the others end with it. TCP finds one that fails alone.
package mesh

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/listen"
	"tidewater.example/ferry/internal/transport/socket"
)

const (
	redialAfter = 250 * time.Millisecond
	// greetedAtOnce is how many peers a node that is short of CPU can shake hands with in maxSilence.
	greetedAtOnce = 12
	// One in spareShare of the process's descriptors may be shaking hands. A newcomer takes the place of the oldest.
	spareShare = 8
)

// Peer is another node of the ledger.
type Peer struct {
	Name, Address string
	Key           identity.PublicKey
}

// Lane is one kind of traffic.
type Lane struct {
	// MaxMessageBytes bounds one message, and MaxQueuedBytes all that wait to be written to one peer.
	MaxMessageBytes, MaxQueuedBytes int
	// Serve receives from a link until that fails. Its calls for one peer never overlap.
	Serve func(ctx context.Context, link *Link) error
}

// Config describes one node.
type Config struct {
	Key   ed25519.PrivateKey
	Peers []Peer
	// Settings is a hash of all that the nodes must have in common. Nodes that differ in it stay apart.
	Settings [32]byte
	Lanes    []Lane
	// Listener is closed by Run.
	Listener net.Listener
	Logger   *slog.Logger
}

type mesh struct {
	Config
	server *tls.Config
	// places has one entry for each peer and lane.
	places [][]place
}

// place lets a new connection take over from an old one whose failure has not yet been noticed.
type place struct {
	mu      sync.Mutex
	newest  net.Conn
	serving sync.Mutex
}

// replace ends the newest connection. The next may be nil.
func (p *place) replace(next net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.newest != nil {
		_ = p.newest.Close()
	}
	p.newest = next
}

// Run keeps the links open until ctx ends, and returns after every Serve has.
func Run(ctx context.Context, cfg Config) (err error) {
	defer cfg.Listener.Close()
	m := &mesh{Config: cfg}
	if m.server, err = identity.ServerTLS(cfg.Key, "", true); err != nil {
		return err
	}
	clients := make([]*tls.Config, len(cfg.Peers))
	for i, peer := range cfg.Peers {
		m.places = append(m.places, make([]place, len(cfg.Lanes)))
		if clients[i], err = identity.ClientTLS(cfg.Key, peer.Key); err != nil {
			return err
		}
	}

	var running sync.WaitGroup
	defer running.Wait()
	self := identity.Public(cfg.Key)
	for i, peer := range cfg.Peers {
		for lane := range cfg.Lanes {
			if bytes.Compare(self[:], peer.Key[:]) < 0 {
				running.Go(func() { m.keepDialling(ctx, clients[i], i, lane) })
			}
		}
	}
	listener := listen.Limit(cfg.Listener, len(cfg.Peers)*len(cfg.Lanes)+listen.Descriptors()/spareShare)
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for ctx.Err() == nil {
		if conn, err := listener.Accept(); err == nil {
			running.Go(func() { m.answer(ctx, conn.(*listen.Conn)) })
		} else {
			rest(ctx) // descriptors may have run out, which passes
		}
	}
	return nil
}

// greetWithin grows with the ledger, since a handshake that is given up has to be paid for again.
func (m *mesh) greetWithin() time.Duration {
	return maxSilence * time.Duration(max(1, len(m.Peers)/greetedAtOnce))
}

func rest(ctx context.Context) {
	select {
	case <-time.After(redialAfter):
	case <-ctx.Done():
	}
}

func (m *mesh) keepDialling(ctx context.Context, client *tls.Config, peer, lane int) {
	for logged := false; ctx.Err() == nil; rest(ctx) {
		err := m.dial(ctx, client, peer, lane)
		if err != nil && !logged && lane == 0 && ctx.Err() == nil {
			m.Logger.Info("cannot reach a node", "peer", m.Peers[peer].Name, "error", err)
		}
		logged = err != nil
	}
}

func (m *mesh) dial(ctx context.Context, client *tls.Config, peer, lane int) error {
	dialer := net.Dialer{Timeout: maxSilence, KeepAliveConfig: socket.KeepAlive, Control: socket.BoundSilence}
	raw, err := dialer.DialContext(ctx, "tcp", m.Peers[peer].Address)
	if err != nil {
		return err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	conn := tls.Client(socket.Tune(raw), client)
	if _, err := m.greet(conn, lane); err != nil {
		return err
	}
	m.serve(ctx, conn, peer, lane)
	return nil
}

func (m *mesh) answer(ctx context.Context, raw *listen.Conn) {
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	tuned := socket.Tune(raw)
	conn := tls.Server(tuned, socket.BoundHandshake(tuned, m.server))
	if conn.SetDeadline(time.Now().Add(m.greetWithin())) != nil || conn.Handshake() != nil {
		return
	}
	key, _ := identity.PeerKey(new(conn.ConnectionState()))
	peer := slices.IndexFunc(m.Peers, func(p Peer) bool { return p.Key == key })
	if peer < 0 {
		return
	}
	if lane, err := m.greet(conn, 0); err == nil && lane < len(m.Lanes) {
		raw.Hold()
		m.serve(ctx, conn, peer, lane)
	}
}

// ErrOtherSettings means that a node of the ledger was started with another network file.
var ErrOtherSettings = errors.New("it has other first validators, block_ms, block_steps or block_mib: give every " +
	"node the same network file")

// greet swaps settings, and returns the lane that the other end named.
func (m *mesh) greet(conn *tls.Conn, lane int) (int, error) {
	if err := conn.SetDeadline(time.Now().Add(m.greetWithin())); err != nil {
		return 0, err
	}
	if _, err := conn.Write(append([]byte{byte(lane)}, m.Settings[:]...)); err != nil {
		return 0, err
	}
	theirs := make([]byte, 1+len(m.Settings))
	if _, err := io.ReadFull(conn, theirs); err != nil {
		return 0, fmt.Errorf("it hung up, perhaps because its network file lacks this node's key: %w", err)
	}
	if !bytes.Equal(theirs[1:], m.Settings[:]) {
		return 0, ErrOtherSettings
	}
	return int(theirs[0]), conn.SetDeadline(time.Time{})
}

func (m *mesh) serve(ctx context.Context, conn *tls.Conn, peer, lane int) {
	place := &m.places[peer][lane]
	place.replace(conn.NetConn())

	place.serving.Lock()
	defer place.serving.Unlock()
	link := newLink(conn, peer, m.Lanes[lane], lane == 0, tamperOf(ctx, lane))
	defer link.close()
	err := m.Lanes[lane].Serve(ctx, link)
	if lane > 0 || ctx.Err() != nil {
		return
	}
	m.Logger.Info("lost a node", "peer", m.Peers[peer].Name, "error", err)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		for other := 1; other < len(m.Lanes); other++ {
			m.places[peer][other].replace(nil)
		}
	}
}
