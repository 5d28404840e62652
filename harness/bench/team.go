package bench

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/harness/load"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/internal/network/identity"
)

const (
	// headStart lets the word to start reach every machine, and each date its calls, in time.
	headStart = time.Second
	// callsPerMessage keeps a message to a few MiB.
	callsPerMessage   = 1 << 16
	handshakePatience = 10 * time.Second
)

// team is a part's connections to the others: the leader has one to each follower, and a follower
// one to the leader. They carry signals and records, never anything to run. The zero value leads alone.
type team struct {
	leader    *peer
	followers []*peer
	// meeting is held while the parts meet, since two faults may draw their targets at once.
	meeting sync.Mutex
}

type peer struct {
	host string
	conn net.Conn
	in   *gob.Decoder
	out  *gob.Encoder
	// roundTrip and clockOffset are known to the leader once the clocks are compared.
	roundTrip, clockOffset time.Duration
}

// hello opens a follower's connection. Digest stands for the scenario and its seed.
type hello struct{ Host, Digest string }

// batch is some of a ledger's calls. One without calls ends a part's record.
type batch struct {
	Ledger int
	Origin uint32
	Calls  []record.Call
}

func newPeer(host string, conn net.Conn) *peer {
	return &peer{host: host, conn: conn, in: gob.NewDecoder(conn), out: gob.NewEncoder(conn)}
}

func (p *peer) send(value any) error    { return p.blame(p.out.Encode(value)) }
func (p *peer) receive(value any) error { return p.blame(p.in.Decode(value)) }

func (p *peer) blame(err error) error {
	if err != nil {
		return fmt.Errorf("lost host %s, whose own output says why: %w", p.host, err)
	}
	return nil
}

// lead waits for the other hosts. Both ends of a connection must hold the run's key.
func lead(
	ctx context.Context, address string, key ed25519.PrivateKey, digest string, waiting []string,
) (_ *team, err error) {
	config, err := identity.ServerTLS(key, "", true)
	if err != nil {
		return nil, err
	}
	listener, err := tls.Listen("tcp", address, config)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	t := new(team)
	for waiting = slices.Clone(waiting); len(waiting) > 0; {
		conn, err := listener.Accept()
		if err != nil {
			t.close()
			return nil, fmt.Errorf("hosts %v have not joined: %w", waiting, errors.Join(context.Cause(ctx), err))
		}
		follower, greeting, ok := greet(conn.(*tls.Conn), identity.Public(key))
		if !ok || !slices.Contains(waiting, greeting.Host) {
			_ = conn.Close()
			continue
		}
		if t.followers = append(t.followers, follower); greeting.Digest != digest {
			t.close()
			return nil, fmt.Errorf("host %s has another scenario or seed", greeting.Host)
		}
		waiting = slices.DeleteFunc(waiting, func(host string) bool { return host == greeting.Host })
	}
	return t, nil
}

func greet(conn *tls.Conn, want identity.PublicKey) (_ *peer, greeting hello, ok bool) {
	if conn.SetDeadline(time.Now().Add(handshakePatience)) != nil || conn.Handshake() != nil {
		return nil, greeting, false
	}
	follower := newPeer("", conn)
	if key, _ := identity.PeerKey(new(conn.ConnectionState())); key != want || follower.receive(&greeting) != nil {
		return nil, greeting, false
	}
	follower.host = greeting.Host
	return follower, greeting, conn.SetDeadline(time.Time{}) == nil
}

// follow joins the leader, which may not have started yet.
func follow(ctx context.Context, address string, key ed25519.PrivateKey, greeting hello) (*team, error) {
	config, err := identity.ClientTLS(key, identity.Public(key))
	if err != nil {
		return nil, err
	}
	for {
		conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
		if err == nil {
			leader := newPeer(address, conn)
			return &team{leader: leader}, leader.send(greeting)
		}
		if late := sleepUntil(ctx, time.Now().Add(2*pollEvery)); late != nil {
			return nil, fmt.Errorf("join the leader at %s: %w: %w", address, late, err)
		}
	}
}

func (t *team) leads() bool { return t.leader == nil }

func (t *team) close() {
	for _, p := range append(slices.Clone(t.followers), t.leader) {
		if p != nil {
			_ = p.conn.Close()
		}
	}
}

// confer is a barrier. Once every part has brought its word, the leader calls decide, and all get its answer.
func confer[Word, Answer any](t *team, own Word, decide func([]Word) Answer) (answer Answer, err error) {
	t.meeting.Lock()
	defer t.meeting.Unlock()
	if !t.leads() {
		if err := t.leader.send(own); err != nil {
			return answer, err
		}
		err = t.leader.receive(&answer)
		return answer, err
	}
	words := append(make([]Word, len(t.followers)), own)
	for i, follower := range t.followers {
		if err := follower.receive(&words[i]); err != nil {
			return answer, err
		}
	}
	answer = decide(words)
	for _, follower := range t.followers {
		err = errors.Join(err, follower.send(answer))
	}
	return answer, err
}

func (t *team) meet(decide func() time.Time) (time.Time, error) {
	return confer(t, true, func([]bool) time.Time { return decide() })
}

// pool is a fault.Pool.
func (t *team) pool(own []string) ([]string, error) {
	return confer(t, own, func(all [][]string) []string { return slices.Concat(all...) })
}

// start returns when the load starts, once every part is ready.
func (t *team) start() (time.Time, error) {
	if err := t.compareClocks(); err != nil {
		return time.Time{}, err
	}
	return t.meet(func() time.Time { return time.Now().Add(headStart).Truncate(time.Millisecond) })
}

// stop returns once every part has drained and the leader has run last.
func (t *team) stop(last func()) error {
	_, err := t.meet(func() time.Time {
		last()
		return time.Now()
	})
	return err
}

// handIn sends a follower's record, and waits until the leader has every record.
func (t *team) handIn(own *findings, drivers []*load.Driver) error {
	if err := t.leader.send(own); err != nil {
		return err
	}
	for _, driver := range drivers {
		next := batch{Ledger: driver.Ledger, Origin: driver.Calls.Origin}
		for id, call := range driver.Calls.All() {
			if next.Calls = append(next.Calls, *call); len(next.Calls) == callsPerMessage ||
				id.Number() == driver.Calls.Len()-1 {
				if err := t.leader.send(next); err != nil {
					return err
				}
				next.Calls = next.Calls[:0]
			}
		}
	}
	if err := t.leader.send(batch{}); err != nil {
		return err
	}
	return t.leader.receive(new(bool))
}

// gather adds the followers' calls to the leader's record, and returns their findings.
func (t *team) gather(into *record.Record) ([]findings, error) {
	all := make([]findings, len(t.followers))
	var receiving errgroup.Group
	for i, follower := range t.followers {
		receiving.Go(func() error {
			if err := follower.receive(&all[i]); err != nil {
				return err
			}
			all[i].Machine.RoundTrip, all[i].Machine.ClockOffset = follower.roundTrip, follower.clockOffset
			for {
				var next batch
				if err := follower.receive(&next); err != nil || len(next.Calls) == 0 {
					return err
				}
				calls := into.Clients[next.Ledger]
				calls.Origin = next.Origin
				for _, call := range next.Calls {
					*calls.Call(calls.Add(call).Number()) = call
				}
			}
		})
	}
	return all, receiving.Wait()
}

// dismiss lets the followers end. One that has gone already is no loss by now.
func (t *team) dismiss() {
	for _, follower := range t.followers {
		_ = follower.send(true)
	}
}
