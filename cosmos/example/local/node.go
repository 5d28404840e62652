package local

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	sdkslog "cosmossdk.io/log/v2/slog"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	cmtlocal "github.com/cometbft/cometbft/rpc/client/local"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/server"
	servercmtlog "github.com/cosmos/cosmos-sdk/server/log"
	pruningtypes "github.com/cosmos/cosmos-sdk/store/v2/pruning/types"
	authtx "github.com/cosmos/cosmos-sdk/x/auth/tx"
	"google.golang.org/grpc"

	"tidewater.example/ferry/chain"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/adapter"
	"tidewater.example/ferry/cosmos/example/app"
	"tidewater.example/ferry/cosmos/example/payment"
	"tidewater.example/ferry/cosmos/link"
)

const (
	// A node keeps the states of keptStates blocks, and prunes every pruneEvery, the SDK's least.
	keptStates = 50
	pruneEvery = 10
	// cachedNodes holds several busy blocks' part of the tree. The collector pays for a larger cache.
	cachedNodes = 100_000
)

// Node is a full node of the example chain.
type Node struct {
	App       *app.App
	consensus *cmtnode.Node
	queries   *grpc.Server
	stopped   atomic.Bool
}

// Start starts the node at config.Index.
func Start(config chain.Config) (*Node, error) { return StartFrom(config, nil) }

// StartFrom is Start for a chain whose genesis has an app's exported state, unless that is nil.
func StartFrom(config chain.Config, exported json.RawMessage) (n *Node, err error) {
	settings := config.Nodes[config.Index].Settings
	unbonding, errUnbonding := unbondingOf(config.Nodes[config.Index])
	keep, errKeep := strconv.ParseUint(cmp.Or(settings[SettingKeep], "0"), 10, 32)
	root, errRoot := attestation.DecodeRoot(config.Genesis.Root.Data)
	if err := errors.Join(errUnbonding, errKeep, errRoot); err != nil {
		return nil, fmt.Errorf("the chain's settings: %w", err)
	}
	consensus := consensusConfig(config)
	db, err := dbm.NewDB("application", dbm.GoLevelDBBackend, consensus.DBDir())
	if err != nil {
		return nil, err
	}
	n = new(Node)
	defer func() {
		if err != nil {
			n, err = nil, errors.Join(err, db.Close())
		}
	}()
	contracts := maps.Clone(config.Contracts)
	delete(contracts, payment.Name) // The program lists it for its adapter, and the app has its handlers.
	logger := sdkslog.NewCustomLogger(slog.New(warnings{config.Logger.Handler(), &n.stopped}))
	n.App, err = app.New(app.Config{Authority: link.AddressOf(config.Genesis.Admin[:]), Contracts: contracts}, logger,
		db,
		baseapp.SetChainID(root.ChainID), baseapp.SetMinGasPrices(GasPrice), baseapp.SetMinRetainBlocks(keep),
		baseapp.SetIAVLDisableFastNode(true), baseapp.SetIAVLCacheSize(cachedNodes),
		baseapp.SetPruning(pruningtypes.NewCustomPruningOptions(cmp.Or(keep, keptStates), pruneEvery)))
	if err != nil {
		return n, err
	}
	genesis, err := Genesis(n.App, config.Spec, config.Nodes, unbonding)
	if err != nil {
		return n, err
	}
	if exported != nil {
		genesis.AppState = exported
	}
	if keep > 0 {
		// The SDK keeps every block for as long as evidence against it counts.
		genesis.ConsensusParams.Evidence.MaxAgeNumBlocks = int64(keep)
		genesis.ConsensusParams.Evidence.MaxAgeDuration = time.Duration(keep) * config.Interval
	}
	signer, err := openSigner(config, n.App.LastBlockHeight())
	if err != nil {
		return n, err
	}
	n.consensus, err = cmtnode.NewNode(consensus, signer, &p2p.NodeKey{PrivKey: cmted25519.PrivKey(config.Key)},
		proxy.NewLocalClientCreator(server.NewCometABCIWrapper(n.App)),
		func() (*cmttypes.GenesisDoc, error) { return genesis, nil },
		openDatabase, cmtnode.DefaultMetricsProvider(consensus.Instrumentation),
		servercmtlog.CometLoggerWrapper{Logger: logger})
	if err != nil {
		return n, err
	}
	refusePeersOnceStopped(n.consensus.Switch().(*p2p.Switch))
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", settings[adapter.SettingGRPC])
	if err != nil {
		return n, err
	}
	if err := n.consensus.Start(); err != nil {
		return n, errors.Join(err, listener.Close())
	}
	go keepResending(n.consensus.Switch().(*p2p.Switch))
	n.serve(listener)
	return n, nil
}

// serve offers the gRPC services that the SDK's own start command does.
func (n *Node) serve(listener net.Listener) {
	a, interfaces := n.App, n.App.Codec.InterfaceRegistry()
	clients := client.Context{}.WithCodec(a.Codec).WithInterfaceRegistry(interfaces).
		WithTxConfig(a.TxConfig).WithClient(cmtlocal.New(n.consensus))
	authtx.RegisterTxService(a.GRPCQueryRouter(), clients, a.Simulate, interfaces)
	cmtservice.RegisterTendermintService(clients, a.GRPCQueryRouter(), interfaces, a.Query)
	n.queries = grpc.NewServer(grpc.ForceServerCodec(codec.NewProtoCodec(interfaces).GRPCCodec()),
		grpc.WaitForHandlers(true))
	a.RegisterGRPCServer(n.queries)
	go n.queries.Serve(listener) //nolint:errcheck // It returns when Stop closes the listener.
}

// Stop returns once the node has closed its files.
func (n *Node) Stop() error {
	n.queries.Stop()
	err := n.consensus.Stop()
	n.consensus.Wait()
	n.stopped.Store(true)
	return errors.Join(err, n.App.Close())
}

func consensusConfig(config chain.Config) *cmtconfig.Config {
	c, settings := cmtconfig.DefaultConfig(), config.Nodes[config.Index].Settings
	c.SetRoot(filepath.Join(config.DataDir, "chain"))
	c.RPC.ListenAddress, c.P2P.ListenAddress = "tcp://"+settings[adapter.SettingRPC], "tcp://"+settings[SettingP2P]
	var peers []string
	for i, node := range config.Nodes {
		if address := node.Settings[SettingP2P]; address != "" && i != config.Index {
			peers = append(peers, p2p.IDAddressString(p2p.PubKeyToID(cmted25519.PubKey(node.Key)), address))
		}
	}
	c.P2P.PersistentPeers, c.P2P.PersistentPeersMaxDialPeriod = strings.Join(peers, ","), time.Second
	c.P2P.PexReactor, c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, false, true
	c.P2P.AddrBook = "addresses.json"
	// A node that is behind waits out several flushes for each block, and must get blocks faster than they are made.
	c.P2P.FlushThrottleTimeout = min(10*time.Millisecond, config.Interval/50)
	c.Consensus.PeerGossipSleepDuration = 10 * time.Millisecond
	c.Consensus.TimeoutCommit, c.Consensus.TimeoutPropose = config.Interval, config.Interval+time.Second/2
	// Nothing here searches for transactions or events, and an index of each transfer's would cost more than the
	// transfer.
	c.TxIndex.Indexer, c.Storage.DiscardABCIResponses = "null", true
	return c
}

// openSigner keeps what the validator has signed with its keys, so that it never signs twice after losing its data.
func openSigner(config chain.Config, height int64) (*privval.FilePV, error) {
	keyFile, stateFile := filepath.Join(config.KeysDir, "validator.json"), filepath.Join(config.KeysDir, "signed.json")
	if _, err := os.Stat(stateFile); errors.Is(err, os.ErrNotExist) {
		privval.NewFilePV(cmted25519.PrivKey(config.Key), keyFile, stateFile).Save()
	}
	signer := privval.LoadFilePV(keyFile, stateFile)
	// The app may be one block behind the node, which may have signed the next.
	if signed := signer.LastSignState.Height; signed > height+2 && len(config.Nodes) == 1 {
		return nil, fmt.Errorf("the chain's only node has signed block %d, and its data ends at block %d",
			signed, height)
	}
	return signer, nil
}

// warnings drops the chain's lines about each block, and those of goroutines that outlive their node.
type warnings struct {
	slog.Handler
	stopped *atomic.Bool
}

func (w warnings) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn && !w.stopped.Load() && w.Handler.Enabled(ctx, level)
}

func (w warnings) WithAttrs(attrs []slog.Attr) slog.Handler {
	return warnings{w.Handler.WithAttrs(attrs), w.stopped}
}
