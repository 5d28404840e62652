package fronting

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/dial"
	"tidewater.example/ferry/internal/transport/socket"
	"tidewater.example/ferry/internal/transport/wake"
)

// The pause between two tries to attach doubles from shortestPause up to a beat.
const shortestPause = 100 * time.Millisecond

var errOutOfOffice = errors.New("it cannot tell that no recovery has replaced it")

var dialer = dial.Dialer{Timeout: socket.CutTimeout, KeepAliveConfig: socket.KeepAlive, Control: socket.BoundSilence}

// Listen returns a listener for the callers at a front. It attaches in the background, and again after any failure.
//
// A node that a recovery has replaced has its successor's key. So once a node has lost its place, it takes that again
// only while inOffice holds, and meanwhile hangs up on its callers.
func Listen(front string, key ed25519.PrivateKey, inOffice func() bool, log *slog.Logger) (net.Listener, error) {
	config, err := identity.ClientTLS(key, identity.PublicKey{})
	if err != nil {
		return nil, err
	}
	// Whoever stands in for the front gains what the front has. It cannot repeat the proof, which signs the handshake.
	config.VerifyConnection, config.NextProtos = nil, []string{protocol}
	l := &listener{front: front, key: identity.Public(key), tls: config, log: log, callers: make(chan net.Conn)}
	l.life, l.end = context.WithCancel(context.Background())
	l.inOffice = inOffice
	l.dialling.SetLimit(mostWaiting)
	l.attaching.Go(l.stayAttached)
	return l, nil
}

type listener struct {
	front string
	key   identity.PublicKey
	tls   *tls.Config
	log   *slog.Logger
	// inOffice is as in Listen, and served has the callers' connections as its keys.
	inOffice func() bool
	served   sync.Map

	life      context.Context
	end       context.CancelFunc
	attaching sync.WaitGroup
	dialling  errgroup.Group
	callers   chan net.Conn
}

func (l *listener) stayAttached() {
	var complained time.Time
	var hasTried bool
	retry := wake.Backoff{First: shortestPause, Most: wake.Beat}
	for {
		err := errOutOfOffice
		if !hasTried || l.inOffice() {
			err = l.attach(func() {
				retry.Reset()
				complained = time.Time{}
				l.log.Info("attached to the front", "front", l.front)
			})
		} else {
			for conn := range l.served.Range {
				_ = conn.(net.Conn).Close()
			}
		}
		hasTried = true
		if l.life.Err() == nil && time.Since(complained) > time.Minute {
			l.log.Warn("not attached to the front, so no other member can dial this node", "front", l.front,
				"error", err)
			complained = time.Now()
		}
		if !retry.Wait(l.life) {
			return
		}
	}
}

// attach returns why the attachment has ended.
func (l *listener) attach(began func()) error {
	var beating sync.WaitGroup
	defer beating.Wait()
	ctx, end := context.WithCancel(l.life)
	defer end()
	raw, err := dialer.DialContext(ctx, "tcp", l.front)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	tuned := socket.Tune(raw)
	conn := tls.Client(tuned, socket.BoundHandshake(tuned, l.tls))
	_ = conn.SetDeadline(time.Now().Add(patience)) // It fails only on a closed connection.
	if err := conn.Handshake(); err != nil {
		return fmt.Errorf("it does not answer as a front: %w", err)
	}
	beating.Go(func() {
		for wake.Sleep(ctx, wake.NextBeat()) {
			send(conn, byte(0))
		}
	})
	for began = sync.OnceFunc(began); ; {
		var next notice
		switch err := receive(conn, &next); {
		case err != nil:
			return err
		case next.Kind == wrongKey:
			return fmt.Errorf("the front has another key for that port than this node's, which is %s", l.key)
		case next.Kind == called:
			l.dialling.TryGo(func() error { l.answer(next); return nil })
		default:
			began()
		}
	}
}

// answer drops a caller that it cannot serve, who then dials again.
func (l *listener) answer(call notice) {
	ctx, cancel := context.WithTimeout(l.life, patience)
	defer cancel()
	conn, err := dialer.DialContext(ctx, "tcp", l.front)
	if err != nil {
		l.log.Debug("cannot dial the front for a caller", "error", err)
		return
	}
	if _, err := conn.Write(append([]byte{dialBack}, call.Ticket[:]...)); err == nil {
		conn = &passed{conn.(*net.TCPConn), call.caller(), &l.served}
		l.served.Store(conn, nil)
		select {
		case l.callers <- conn:
			return
		case <-ctx.Done():
		}
	}
	_ = conn.Close()
}

// passed has the caller's address, on the front's word. Only the patience for slow uploads goes by that.
type passed struct {
	*net.TCPConn
	caller net.Addr
	among  *sync.Map
}

func (p *passed) RemoteAddr() net.Addr { return p.caller }

func (p *passed) Close() error {
	p.among.Delete(p)
	return p.TCPConn.Close()
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.callers:
		return conn, nil
	case <-l.life.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.end()
	l.attaching.Wait()
	return l.dialling.Wait()
}

func (l *listener) Addr() net.Addr { return address(l.front) }

type address string

func (address) Network() string  { return "tcp" }
func (a address) String() string { return string(a) }
