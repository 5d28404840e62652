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
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/dial"
	"tidewater.example/ferry/internal/transport/listen"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/socket"
)

const (
	redialAfter = 250 * time.Millisecond
	// greetedAtOnce is how many peers a node that is short of CPU can shake hands with in maxSilence.
	greetedAtOnce = 12
	// One in spareShare of the process's descriptors may be shaking hands. A newcomer takes the place of the oldest.
	spareShare = 8
	// maxIntroductionBytes holds the proofs of a few hundred keys.
	maxIntroductionBytes = 1<<16 - 1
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
	Key ed25519.PrivateKey
	// Peers are by their places. A place is never given to another key.
	Peers *live.Value[map[int]Peer]
	// Settings is a hash of all that the nodes must have in common. Nodes that differ in it stay apart.
	Settings [32]byte
	// Introduce returns what to tell a node whose settings differ, before the two part. Greeted is told of each
	// greeting on the first lane, with any such introduction. Set both or neither.
	Introduce func() []byte
	Greeted   func(peer int, settings [32]byte, untrustedIntroduction []byte)
	Lanes     []Lane
	// Listener is closed by Run.
	Listener net.Listener
	Logger   *slog.Logger
}

type mesh struct {
	Config
	server *tls.Config

	mu sync.Mutex
	// contacts are the present peers. places has one entry for each lane of any that there has been.
	contacts map[int]*contact
	places   map[int][]place
}

// contact is a peer for as long as it is listed at one address.
type contact struct {
	Peer
	number int
	lanes  []place
	listed context.Context
	drop   context.CancelFunc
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
	m := &mesh{Config: cfg, contacts: map[int]*contact{}, places: map[int][]place{}}
	if m.server, err = identity.ServerTLS(cfg.Key, "", true); err != nil {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	self := identity.Public(cfg.Key)
	defer cfg.Peers.Watch(func(peers map[int]Peer) {
		for _, peer := range m.relist(ctx, peers) {
			for lane := range cfg.Lanes {
				if bytes.Compare(self[:], peer.Key[:]) < 0 {
					running.Go(func() { m.keepDialling(ctx, peer, lane) })
				}
			}
		}
	})()
	listener := listen.Limit(cfg.Listener, len(cfg.Peers.Get())*len(cfg.Lanes)+listen.Descriptors()/spareShare)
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

// relist ends the links of the peers that have left or moved, and no others.
func (m *mesh) relist(ctx context.Context, peers map[int]Peer) (added []*contact) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for number, c := range m.contacts {
		if peers[number] != c.Peer {
			c.drop()
			delete(m.contacts, number)
		}
	}
	for number, peer := range peers {
		if m.places[number] == nil {
			m.places[number] = make([]place, len(m.Lanes))
		}
		if m.contacts[number] == nil {
			c := &contact{Peer: peer, number: number, lanes: m.places[number]}
			c.listed, c.drop = context.WithCancel(ctx)
			m.contacts[number], added = c, append(added, c)
		}
	}
	return added
}

func (m *mesh) find(key identity.PublicKey) *contact {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, c := range m.contacts {
		if c.Key == key {
			return c
		}
	}
	return nil
}

// greetWithin grows with the ledger, since a handshake that is given up has to be paid for again.
func (m *mesh) greetWithin() time.Duration {
	return maxSilence * time.Duration(max(1, len(m.Peers.Get())/greetedAtOnce))
}

func rest(ctx context.Context) {
	select {
	case <-time.After(redialAfter):
	case <-ctx.Done():
	}
}

func (m *mesh) keepDialling(ctx context.Context, peer *contact, lane int) {
	client, _ := identity.ClientTLS(m.Key, peer.Key) // Run has made a certificate of this key.
	for logged := false; peer.listed.Err() == nil; rest(peer.listed) {
		err := m.dial(ctx, client, peer, lane)
		if err != nil && !logged && lane == 0 && peer.listed.Err() == nil {
			m.Logger.Info("cannot reach a node", "peer", peer.Name, "error", err)
		}
		logged = err != nil
	}
}

func (m *mesh) dial(ctx context.Context, client *tls.Config, peer *contact, lane int) error {
	dialer := dial.Dialer{Timeout: maxSilence, KeepAliveConfig: socket.KeepAlive, Control: socket.BoundSilence}
	raw, err := dialer.DialContext(peer.listed, "tcp", peer.Address)
	if err != nil {
		return err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	conn := tls.Client(socket.Tune(raw), client)
	if _, err := m.greet(conn, peer, lane); err != nil {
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
	peer := m.find(key)
	if peer == nil {
		return
	}
	if lane, err := m.greet(conn, peer, 0); err == nil && lane < len(m.Lanes) {
		raw.Hold()
		m.serve(ctx, conn, peer, lane)
	}
}

// ErrOtherSettings means that a node of the ledger was started with another network file, or missed a recovery.
var ErrOtherSettings = errors.New("it is in another generation, or has other first validators, block_ms, " +
	"block_steps or block_mib: give every node the same network file")

// greet swaps settings, and returns the lane that the other end named.
func (m *mesh) greet(conn *tls.Conn, peer *contact, lane int) (int, error) {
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
	settings := [32]byte(theirs[1:])
	if firstLane := lane == 0 && theirs[0] == 0; firstLane && m.Greeted != nil {
		var introduction []byte
		if settings != m.Settings {
			introduction = swap(conn, m.Introduce())
		}
		m.Greeted(peer.number, settings, introduction)
	}
	if settings != m.Settings {
		return 0, ErrOtherSettings
	}
	return int(theirs[0]), conn.SetDeadline(time.Time{})
}

// swap returns the other end's introduction, or nil if it gives none.
func swap(conn *tls.Conn, own []byte) []byte {
	own = own[:min(len(own), maxIntroductionBytes)]
	if _, err := conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(own))), own...)); err != nil {
		return nil
	}
	var size uint16
	if binary.Read(conn, binary.BigEndian, &size) != nil {
		return nil
	}
	theirs := make([]byte, size)
	if _, err := io.ReadFull(conn, theirs); err != nil {
		return nil
	}
	return theirs
}

func (m *mesh) serve(ctx context.Context, conn *tls.Conn, peer *contact, lane int) {
	defer context.AfterFunc(peer.listed, func() { _ = conn.NetConn().Close() })()
	place := &peer.lanes[lane]
	place.replace(conn.NetConn())

	place.serving.Lock()
	defer place.serving.Unlock()
	link := newLink(conn, peer.number, m.Lanes[lane], lane == 0, tamperOf(ctx, lane))
	self := identity.Public(m.Key)
	link.Senior = bytes.Compare(peer.Key[:], self[:]) < 0
	defer link.close()
	err := m.Lanes[lane].Serve(ctx, link)
	if lane > 0 || ctx.Err() != nil {
		return
	}
	m.Logger.Info("lost a node", "peer", peer.Name, "error", err)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		for other := 1; other < len(m.Lanes); other++ {
			peer.lanes[other].replace(nil)
		}
	}
}
