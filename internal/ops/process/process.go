// Package process assembles a ledger's node, a gateway or a relay from the network file, and runs it.
//
// It loads the process's key, serves its metrics, and starts it afresh when its own address or key
// changes. The command line only fills in a Config.
package process

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/gateway"
	"tidewater.example/ferry/internal/gateway/login"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/ops/telemetry"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
)

// Config is what the binary and the command line say about one process.
type Config struct {
	Layout netfile.Layout
	// LoadNetwork reads the Layout's network file.
	LoadNetwork func() (*netfile.Network, error)
	Logger      *slog.Logger

	Contracts map[string]contract.Contract
	// Engines add to Ferry's own.
	Engines   []chain.Engine
	Verifiers *route.Verifiers

	// Listen, if set, takes the place of the address in the network file.
	Listen         string
	MetricsAddress string
	// CPUProfile, if set, is the file for a profile of the whole run.
	CPUProfile string

	// ConsensusListen and AllowFaults are for a CometBFT node, as in its engine's Config.
	ConsensusListen string
	AllowFaults     bool
	// Documents is the directory, or the URL of the bucket, in which a gateway keeps documents.
	Documents string
	// CertificateFile, CertificateKeyFile, PreferCertificate and Origins are for a gateway, as in its Config.
	CertificateFile, CertificateKeyFile string
	PreferCertificate                   bool
	Origins                             []string
	Logins                              login.Options
}

// A runner runs one role until ctx ends, and then returns nil.
type runner func(context.Context, *process) error

var runners = map[netfile.Role]runner{
	netfile.RoleLedger: runLedger, netfile.RoleGateway: runGateway, netfile.RoleRelay: runRelay,
}

// process is what a ledger node, a gateway or a relay is given to run with.
type process struct {
	Config
	netfile.Process
	// Network is as it was when this run began.
	Network    *netfile.Network
	Latest     *latest
	PrivateKey ed25519.PrivateKey
	// Place is Process, with each later list of its ledger's nodes. Each run has its own.
	Place *live.Value[netfile.Process]
	// Listener is open on the process's address. A relay has none.
	Listener net.Listener
	Metrics  prometheus.Registerer
	// Disk is for a node's data and watermarks.
	Disk vfs.FS
	// Ready must be called with true once the process serves: the launcher waits for that. Later calls
	// change the answer of /readyz.
	Ready func(ready bool)
	// served is set once a node has been Ready on its data, and not only for its launcher.
	served *atomic.Bool
	// standDown ends a node's present run with a dismissal.
	standDown context.CancelCauseFunc
	// Launched ends the launcher's wait for a process that is not ready, and may not be for long.
	Launched func()
	// Waiting has /readyz say why the process is not ready.
	Waiting func(reason string)
	// Halt makes /readyz fail while the process serves, until it is given "".
	Halt func(sentence string)
	// Stuck.Tell makes /readyz fail and name a handler that has not returned, until it is given "".
	Stuck host.Stuck
	// Repaced is set once a gateway has found that its ledger has another pace than the network file says.
	Repaced *gateway.RepacedError
}

// Run runs the process of a role and name until ctx ends. A ledger's name will do if it has only one such process.
func Run(ctx context.Context, role netfile.Role, name string, config Config) (err error) {
	wake.SlowMonitor()
	p := &process{Config: config, Latest: new(latest), served: new(atomic.Bool)}
	// The stamp is taken before the file is read, so no change can fall between.
	stamp := netfile.Stamp(p.Layout.File)
	if p.Network, err = p.LoadNetwork(); err != nil {
		return err
	}
	if err := p.identify(role, name); err != nil {
		return err
	}
	p.Logger = p.Logger.With("process", p.Name)
	if wake.BeatWith(p.Name); p.Ledger != nil {
		wake.BeatWith(p.Ledger.Name)
	}
	server, err := telemetry.Start(p.MetricsAddress)
	if err != nil {
		return hint.Next(err, "%s may be running already; if not, give --metrics a free address", p.Name)
	}
	defer server.Close()
	if p.CPUProfile != "" {
		file, err := os.Create(p.CPUProfile)
		if err != nil {
			return hint.Next(err, "give --cpuprofile a file that this user can write")
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}

	p.Launched = sync.OnceFunc(func() {
		p.Logger.Info("ready")
		launch.ReportReady(server.Address())
	})
	p.Waiting, p.Halt = server.SetReason, server.SetHalt
	p.Metrics, p.Stuck.Tell = server.Registry, server.SetStuck
	p.Ready = func(ready bool) {
		server.SetReady(ready)
		if ready {
			p.Launched()
		}
	}
	p.Logger.Info("starting", "network", p.Network.Name, "address", p.Address, "metrics", server.Address(),
		"pid", os.Getpid())
	p.Latest.set(p.Network)
	var following sync.WaitGroup
	defer following.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	following.Go(func() {
		directory.Follow(ctx, directory.Config{
			File: p.Layout.File, Network: p.Network, Stamp: stamp, Name: p.Name, Key: p.PrivateKey, Listen: p.Listen,
			Relay: role == netfile.RoleRelay, Logger: p.Logger, Changed: p.Latest.set,
		})
	})
	if err := p.follow(ctx, runners[role]); err != nil {
		return err
	}
	p.Logger.Info("stopped")
	return nil
}

// identify finds the process and loads its key. A member's process whose key is here need not be listed yet,
// since its record may be on the way.
func (p *process) identify(role netfile.Role, name string) (err error) {
	if p.Process, err = Find(p.Network, role, name); err == nil {
		name = p.Name
		p.PrivateKey, err = identity.LoadKeyFor(p.Layout.ProcessKey(name), p.Key)
		err = hint.Next(err, "run %s on the machine that made its key, or name the keys directory with --keys", name)
	}
	otherRole := slices.ContainsFunc(p.Network.Processes(), func(other netfile.Process) bool {
		return other.Name == name && other.Role != role
	})
	if err != nil && !otherRole && netfile.CheckName(name) == nil && p.Network.Owner(name) != "" {
		if key, keyErr := identity.LoadKey(p.Layout.ProcessKey(name)); keyErr == nil {
			p.Process, p.PrivateKey, err = netfile.Process{Role: role, Name: name}, key, nil
		}
	}
	return err
}

// Find finds a process by its own name, or by its ledger's if that has only one of the role.
func Find(network *netfile.Network, role netfile.Role, name string) (netfile.Process, error) {
	var ofLedger []netfile.Process
	var names []string
	for _, p := range network.Processes() {
		switch {
		case p.Role != role:
			continue
		case p.Name == name:
			return p, nil
		case p.Ledger != nil && p.Ledger.Name == name:
			ofLedger = append(ofLedger, p)
		}
		names = append(names, p.Name)
	}
	if len(ofLedger) == 1 {
		return ofLedger[0], nil
	}
	return netfile.Process{}, hint.Next(fmt.Errorf("the network file has no %s process named %q", role, name),
		"choose from: %s", hint.Some(names))
}
