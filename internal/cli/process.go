package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/pprof"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/directory"
	"tidewater.example/ferry/internal/identity"
	"tidewater.example/ferry/internal/launch"
	"tidewater.example/ferry/internal/netfile"
	"tidewater.example/ferry/internal/telemetry"
)

// process is what a ledger node, a gateway or a relay is given to run with.
type process struct {
	netfile.Process
	// Network is as it was when this run began.
	Network    *netfile.Network
	Latest     *latest
	Layout     netfile.Layout
	PrivateKey ed25519.PrivateKey
	// Listener is open on the process's address. A relay has none.
	Listener  net.Listener
	Contracts map[string]contract.Contract
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
	// Ready must be called with true once the process serves: the launcher waits for that. Later calls
	// change the answer of /readyz.
	Ready func(ready bool)
	// Stuck makes /readyz fail and name a handler that has not returned, until it is given "".
	Stuck func(run string)
}

type processFlags struct {
	listen, metrics, cpuProfile, logLevel string
}

// processCommand returns the command that runs one process of a role. run returns nil after a clean shutdown.
func (a *app) processCommand(role netfile.Role, short string, run func(context.Context, *process) error) *cobra.Command {
	var flags processFlags
	cmd := &cobra.Command{
		Use:     string(role) + " NAME",
		Short:   short,
		GroupID: GroupRun,
		Args:    Arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.runProcess(cmd.Context(), role, args[0], flags, run)
		},
	}
	if role != netfile.RoleRelay {
		cmd.Flags().StringVar(&flags.listen, "listen", "", "listen on this `host:port`, not on the address in the network file")
	}
	cmd.Flags().StringVar(&flags.metrics, "metrics", "127.0.0.1:0", "serve /metrics, /healthz and /readyz on this `host:port`")
	cmd.Flags().StringVar(&flags.cpuProfile, "cpuprofile", "", "write a CPU profile of the whole run to this `file`")
	cmd.Flags().StringVar(&flags.logLevel, "log-level", cmp.Or(os.Getenv("FERRY_LOG_LEVEL"), "info"), "debug, info, warn or error, also set by $FERRY_LOG_LEVEL")
	return cmd
}

func (a *app) runProcess(ctx context.Context, role netfile.Role, name string, flags processFlags, run func(context.Context, *process) error) (err error) {
	p := &process{Layout: a.layout(), Contracts: a.Contracts, Latest: new(latest)}
	// The stamp is taken before the file is read, so no change can fall between.
	stamp := netfile.Stamp(p.Layout.File)
	if p.Network, err = a.network(); err != nil {
		return err
	}
	if err := p.identify(role, name); err != nil {
		return err
	}
	if p.Logger, err = a.logger(flags.logLevel); err != nil {
		return err
	}
	p.Logger = p.Logger.With("process", p.Name)
	server, err := telemetry.Start(flags.metrics)
	if err != nil {
		return WithNext(err, "%s may be running already; if not, give --metrics a free address", p.Name)
	}
	defer server.Close()
	if flags.cpuProfile != "" {
		file, err := os.Create(flags.cpuProfile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}

	var first sync.Once
	p.Metrics, p.Stuck = server.Registry, server.SetStuck
	p.Ready = func(ready bool) {
		server.SetReady(ready)
		if ready {
			first.Do(func() {
				p.Logger.Info("ready")
				launch.ReportReady(server.Address())
			})
		}
	}
	p.Logger.Info("starting", "network", p.Network.Name, "address", p.Address, "metrics", server.Address(), "pid", os.Getpid())
	p.Latest.set(p.Network)
	var following sync.WaitGroup
	defer following.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	following.Go(func() {
		directory.Follow(ctx, directory.Config{
			File: p.Layout.File, Network: p.Network, Stamp: stamp, Name: p.Name, Key: p.PrivateKey, Listen: flags.listen,
			Relay: role == netfile.RoleRelay, Logger: p.Logger, Changed: p.Latest.set,
		})
	})
	if err := p.follow(ctx, flags.listen, run); err != nil {
		return err
	}
	p.Logger.Info("stopped")
	return nil
}

// identify finds the process and loads its key. A member's process whose key is here need not be listed yet,
// since its record may be on the way.
func (p *process) identify(role netfile.Role, name string) (err error) {
	if p.Process, err = findProcess(p.Network, role, name); err == nil {
		name = p.Name
		p.PrivateKey, err = identity.LoadKeyFor(p.Layout.ProcessKey(name), p.Key)
		err = WithNext(err, "run %s on the machine that made its key, or name the keys directory with --keys", name)
	}
	otherRole := slices.ContainsFunc(p.Network.Processes(), func(other netfile.Process) bool { return other.Name == name && other.Role != role })
	if err != nil && !otherRole && netfile.CheckName(name) == nil && p.Network.Owner(name) != "" {
		if key, keyErr := identity.LoadKey(p.Layout.ProcessKey(name)); keyErr == nil {
			p.Process, p.PrivateKey, err = netfile.Process{Role: role, Name: name}, key, nil
		}
	}
	return err
}

// findProcess finds a process by its own name, or by its ledger's if that has only one of the role.
func findProcess(network *netfile.Network, role netfile.Role, name string) (netfile.Process, error) {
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
	return netfile.Process{}, WithNext(fmt.Errorf("the network file has no %s process named %q", role, name), "choose from: %s", some(names))
}

func (a *app) logger(levelName string) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, usageError{fmt.Errorf("--log-level: %w", err)}
	}
	options := &slog.HandlerOptions{Level: level}
	if a.json {
		return slog.New(slog.NewJSONHandler(os.Stderr, options)), nil
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options)), nil
}
