package comet_test

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"testing"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/network/identity"
)

// switchboard stands between a cluster's nodes with all their keys, so it can read, drop and change each message.
// It fails the test if a validator contradicts itself, even in messages that reach nobody.
type switchboard struct {
	*cluster
	proxies []net.Listener

	mu      sync.Mutex
	configs map[int]comet.Config
	rule    rule
	claims  map[string]string
}

// rule returns the messages that arrive in a packet's place. Its calls never overlap.
type rule func(*comet.Packet) [][]byte

func dropping(dropped func(*comet.Packet) bool) rule {
	return func(p *comet.Packet) [][]byte {
		if dropped(p) {
			return nil
		}
		return [][]byte{p.Raw}
	}
}

func newSwitchboard(t *testing.T, validators int, edit func(int, *comet.Config)) *switchboard {
	t.Parallel()
	s := &switchboard{configs: map[int]comet.Config{}, claims: map[string]string{}}
	s.heal()
	for range validators {
		proxy, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = proxy.Close() })
		s.proxies = append(s.proxies, proxy)
	}
	s.cluster = startCluster(t, validators, func(node int, cfg *comet.Config) {
		if edit != nil {
			edit(node, cfg)
		}
		for i := range cfg.Nodes {
			cfg.Nodes[i].ConsensusAddress = s.proxies[i].Addr().String()
		}
		s.locked(func() { s.configs[node] = *cfg })
	})
	for to, proxy := range s.proxies {
		go func() {
			for conn, err := proxy.Accept(); err == nil; conn, err = proxy.Accept() {
				go s.connect(conn, to)
			}
		}()
	}
	return s
}

func (s *switchboard) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func (s *switchboard) follow(r rule) { s.locked(func() { s.rule = r }) }

func (s *switchboard) drop(dropped func(*comet.Packet) bool) { s.follow(dropping(dropped)) }

func (s *switchboard) heal() { s.drop(func(*comet.Packet) bool { return false }) }

// draftsNewCall is false for the draft of a saved call's block, which may still be on its way to a slow node.
func (s *switchboard) draftsNewCall(p *comet.Packet) bool {
	return p.Kind() == "draft" && p.Transactions() > 0 && uint64(p.Height()) > s.savedAt.Load()
}

// await waits for a condition on what a rule has noted.
func (s *switchboard) await(what string, condition func() bool) {
	s.t.Helper()
	s.until(what, func() (met bool) {
		s.locked(func() { met = condition() })
		return met
	})
}

func (s *switchboard) config(node int) (cfg *comet.Config) {
	s.locked(func() { cfg = new(s.configs[node]) })
	return cfg
}

// connect takes a connection that was meant for a node, and makes the same one to that node.
func (s *switchboard) connect(raw net.Conn, to int) {
	defer raw.Close()
	callee := s.config(to)
	serverConfig, _ := identity.ServerTLS(callee.Key, "", true) // the node has used this key
	near := tls.Server(raw, serverConfig)
	if near.Handshake() != nil {
		return
	}
	key, _ := identity.PeerKey(new(near.ConnectionState()))
	from := slices.IndexFunc(callee.Nodes, func(n comet.Node) bool { return n.Key == key })
	clientConfig, _ := identity.ClientTLS(s.config(from).Key, callee.Nodes[to].Key)
	far, err := tls.Dial("tcp", callee.ConsensusListener.Addr().String(), clientConfig)
	if err != nil {
		return
	}
	defer far.Close()
	var greeting, reply [33]byte
	if _, err := io.ReadFull(io.TeeReader(near, far), greeting[:]); err != nil {
		return
	}
	if _, err := io.ReadFull(io.TeeReader(far, near), reply[:]); err != nil {
		return
	}
	// Nodes whose settings differ only introduce themselves.
	if !slices.Equal(greeting[1:], reply[1:]) {
		var passing sync.WaitGroup
		passing.Go(func() { _, _ = io.Copy(far, near) })
		_, _ = io.Copy(near, far)
		passing.Wait()
		return
	}
	go s.carry(far, near, comet.Packet{From: to, To: from, Lane: int(greeting[0])})
	s.carry(near, far, comet.Packet{From: from, To: to, Lane: int(greeting[0])})
}

// carry passes messages one way. A cut link loses the news that it was closed, too.
func (s *switchboard) carry(in, out *tls.Conn, p comet.Packet) {
	for reader := bufio.NewReader(in); ; {
		size, err := binary.ReadUvarint(reader)
		if p.Raw = make([]byte, size); err == nil {
			_, err = io.ReadFull(reader, p.Raw)
		}
		if err != nil {
			if p.Raw = nil; len(s.pass(&p)) > 0 {
				_ = out.NetConn().Close()
			}
			return
		}
		for _, raw := range s.pass(&p) {
			// the other direction sees any failure
			_, _ = out.Write(append(binary.AppendUvarint(nil, uint64(len(raw))), raw...))
		}
	}
}

func (s *switchboard) pass(p *comet.Packet) [][]byte {
	place, value := p.Claim()
	s.mu.Lock()
	defer s.mu.Unlock()
	if earlier, known := s.claims[place]; known && earlier != value {
		_, _ = s.log.Write([]byte("a conflicting vote or signature passed the switchboard: " + place + "\n"))
	}
	s.claims[place] = value
	return s.rule(p)
}
