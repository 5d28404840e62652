package comet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cometbft/cometbft/config"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	"github.com/cometbft/cometbft/version"
)

const (
	// redialAfter replaces CometBFT's own redialling, which waits 5 to 8 s and gives up after a day.
	redialAfter = 250 * time.Millisecond
	// A silent peer is dropped within the sum of these.
	pingAfter   = 4 * time.Second
	pongTimeout = 3 * time.Second
	// spareConnections is how many strangers may be shaking hands at once.
	spareConnections = 256
)

// network is CometBFT's peer-to-peer layer, closed to all but the ledger's own nodes. It has no
// address book and no peer exchange.
type network struct {
	sw        *p2p.Switch
	transport *p2p.MultiplexTransport
	self      Node
	// dialled are the nodes that this one calls. The others call it, so that no two calls cross.
	dialled []Node
	log     *slog.Logger
}

func (n Node) id() p2p.ID { return p2p.PubKeyToID(cmted25519.PubKey(n.Key[:])) }

func (n Node) resolve() (*p2p.NetAddress, error) {
	return p2p.NewNetAddressString(p2p.IDAddressString(n.id(), n.ConsensusAddress))
}

func newNetwork(cfg *Config, log logger, reactors map[string]p2p.Reactor) *network {
	n := &network{self: cfg.self(), log: cfg.Logger}
	members := map[p2p.ID]bool{}
	for _, node := range cfg.Nodes {
		members[node.id()] = true
		if node.id() > n.self.id() {
			n.dialled = append(n.dialled, node)
		}
	}
	info := p2p.DefaultNodeInfo{
		ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, version.BlockProtocol, appVersion),
		DefaultNodeID:   n.self.id(), ListenAddr: n.self.ConsensusAddress,
		Network: cfg.chainID(), Version: version.TMCoreSemVer, Moniker: n.self.Name,
	}
	for _, reactor := range reactors {
		for _, channel := range reactor.GetChannels() {
			info.Channels = append(info.Channels, channel.ID)
		}
	}

	key := p2p.NodeKey{PrivKey: cmted25519.PrivKey(cfg.Key)}
	n.transport = p2p.NewMultiplexTransport(info, key, conn.MConnConfig{
		// The defaults are 5 MB/s, packets of 1 KiB and 10 ms before each flush.
		SendRate: 1 << 30, RecvRate: 1 << 30, MaxPacketMsgPayloadSize: 32 << 10, FlushThrottle: 500 * time.Microsecond,
		PingInterval: pingAfter, PongTimeout: pongTimeout,
	})
	p2p.MultiplexTransportMaxIncomingConnections(len(cfg.Nodes) + spareConnections)(n.transport)

	settings := config.DefaultP2PConfig()
	settings.AllowDuplicateIP, settings.MaxNumInboundPeers = true, len(cfg.Nodes)
	n.sw = p2p.NewSwitch(settings, n.transport, p2p.SwitchPeerFilters(func(_ p2p.IPeerSet, peer p2p.Peer) error {
		if !members[peer.ID()] {
			return errors.New("its key is not one of this ledger's nodes")
		}
		return nil
	}))
	n.sw.SetLogger(log)
	n.sw.SetNodeInfo(info)
	n.sw.SetNodeKey(&key)
	for name, reactor := range reactors {
		reactor.SetLogger(log)
		n.sw.AddReactor(name, reactor)
	}
	return n
}

// start listens, and starts the reactors. After a success the caller owes a stop.
func (n *network) start() error {
	address, err := n.self.resolve()
	if err == nil {
		err = n.transport.Listen(*address)
	}
	if err != nil {
		return fmt.Errorf("listen for validators on %s: %w", n.self.ConsensusAddress, err)
	}
	if err := n.sw.Start(); err != nil {
		return errors.Join(fmt.Errorf("start CometBFT: %w", err), n.transport.Close())
	}
	return nil
}

func (n *network) stop() error { return errors.Join(n.transport.Close(), n.sw.Stop()) }

// keepConnected calls a node whenever there is no connection with it.
func (n *network) keepConnected(ctx context.Context, node Node) {
	for logged := false; ; {
		address, err := node.resolve()
		if err == nil {
			err = n.sw.DialPeerWithAddress(address)
		}
		if peer := n.sw.Peers().Get(node.id()); peer != nil {
			logged = false
			select {
			case <-peer.Quit():
			case <-ctx.Done():
			}
		} else if !logged {
			logged = true
			n.log.Info("cannot reach a validator", "validator", node.Name, "error", err)
		}
		select {
		case <-time.After(redialAfter):
		case <-ctx.Done():
			return
		}
	}
}
