package process

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/gateway"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/wake"
)

// errReplaced ends a run whose process has another place in the network now.
var errReplaced = errors.New("the process's place in the network has changed")

// latest is the network as it now is. It is safe for concurrent use.
type latest struct {
	mu      sync.Mutex
	network *netfile.Network
	changed chan struct{}
	heard   directory.Heard
	// alone is nil unless the process is a rehearsal's, and then names its ledger.
	alone atomic.Pointer[string]
	// sameLife says that the process is a node which has started afresh by itself, after it had served.
	sameLife atomic.Bool
	// shown has the sentence of each member's dismissal, and void has those that are overruled for good.
	shown, void sync.Map
	// noting is held while the node rewrites its dismissalNote.
	noting sync.Mutex
	// inOffice is what the node's engine has given, if any has.
	inOffice atomic.Pointer[func() bool]
}

// isInOffice is false for a node that a recovery may have replaced.
func (l *latest) isInOffice() bool {
	is := l.inOffice.Load()
	return is == nil || (*is)()
}

// withHeard is for finding other ledgers' nodes while the process's own ledger takes no records.
func (l *latest) withHeard() *netfile.Network {
	return l.reachable(l.heard.Over(l.after(context.Background(), nil)))
}

// reachable leaves out what the process must not deal with.
func (l *latest) reachable(network *netfile.Network) *netfile.Network {
	if own := l.alone.Load(); own != nil {
		return withOnly(network, *own)
	}
	return network
}

func (l *latest) set(network *netfile.Network) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.changed != nil {
		close(l.changed)
	}
	l.network, l.changed = network, make(chan struct{})
}

// after waits for a network other than seen. It returns nil if ctx ends first.
func (l *latest) after(ctx context.Context, seen *netfile.Network) *netfile.Network {
	for ctx.Err() == nil {
		l.mu.Lock()
		network, changed := l.network, l.changed
		l.mu.Unlock()
		if network != seen {
			return network
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
	return nil
}

// in finds the process in a network, by its role, name and key.
func (p *process) in(network *netfile.Network) (netfile.Process, bool) {
	all := network.Processes()
	at := slices.IndexFunc(all, func(other netfile.Process) bool {
		return other.Role == p.Role && other.Name == p.Name && other.Key == identity.Public(p.PrivateKey)
	})
	if at < 0 {
		return netfile.Process{}, false
	}
	return all[at], true
}

// staysAt reports whether the process would listen where it does now.
func (p *process) staysAt(place netfile.Process) bool {
	return place.Address == p.Address &&
		(p.Role != netfile.RoleLedger || place.Ledger.Nodes[place.Index].Same(p.Ledger.Nodes[p.Index]))
}

// follow runs the process whenever the network lists it, and starts it afresh when its own address or its
// ledger's generation changes, its disk has stalled, or it has fallen behind what its ledger can give.
func (p *process) follow(ctx context.Context, run runner) error {
	metrics := new(runMetrics)
	p.Metrics.MustRegister(metrics)
	var seen *netfile.Network
	var bound netfile.Process
	for waiting := false; ; {
		seen = p.Latest.after(ctx, seen)
		if seen == nil {
			return nil
		}
		place, listed := p.in(seen)
		if !listed {
			if !waiting {
				p.Logger.Warn("waiting until the network lists this process under its key",
					"key", identity.Public(p.PrivateKey))
			}
			waiting = true
			continue
		}
		next := *p
		next.Process, next.Network, waiting = place, seen, false
		if p.Role != netfile.RoleRelay {
			var err error
			if next.Listener, err = p.listenAt(ctx, place); err == nil {
				bound = place
			} else if bound.Address != "" {
				p.Logger.Warn("staying on the former address, until this process is moved to its new one", "error", err)
				next.Listener, err = p.listenAt(ctx, bound)
			}
			if err != nil {
				return hint.Next(err, "%s may be running already; if not, stop what has that address, change it in "+
					"%s, or give --listen; a node's inner address goes in %s",
					p.Name, p.Layout.File, netfile.InnerFile(p.Layout.File))
			}
		}
		metrics.Store(prometheus.NewRegistry())
		next.Metrics = metrics.Load()
		replaced, err := next.runOnce(ctx, run)
		metrics.Store(nil)
		switch {
		case replaced:
			p.Logger.Info("starting afresh, since its own address or key has changed")
		case errors.Is(err, errStalled):
			p.Logger.Warn("the disk answers again, so this node starts afresh")
		case errors.Is(err, comet.ErrNewGeneration):
			p.Logger.Warn("its ledger was recovered, so this node starts afresh in the new generation")
		case errors.Is(err, comet.ErrRefilled):
			p.Logger.Info("it has read its data from the archive, so this node starts afresh")
		case errors.Is(err, errArchiveMoved):
			p.Logger.Info("its ledger has another archive, so this node starts afresh")
		case errors.As(err, &p.Repaced):
			p.Logger.Info("starting afresh at another pace", "reason", err)
		case errors.Is(err, gateway.ErrStranded):
			p.Logger.Warn("starting afresh from the ledger's latest block", "reason", err)
		default:
			return err
		}
		p.Ready(false)
		seen = nil
	}
}

// runOnce runs the process until it ends, or is replaced.
func (p *process) runOnce(ctx context.Context, run runner) (replaced bool, err error) {
	if p.Listener != nil {
		defer p.Listener.Close()
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	// A relay follows every change by itself, and hands its routes over when it is taken off the roster.
	if p.Role != netfile.RoleRelay {
		p.Place = live.Of(p.Process)
		watcher.Go(func() { stop(p.keepPlace(running)) })
	}
	err = run(running, p)
	if running.Err() != nil && errors.Is(err, context.Canceled) {
		err = nil
	}
	return err == nil && errors.Is(context.Cause(running), errReplaced), err
}

// keepPlace tells the run of each change to its ledger's nodes, until ctx ends or the process is replaced.
func (p *process) keepPlace(ctx context.Context) error {
	for network := p.Network; network != nil; network = p.Latest.after(ctx, network) {
		nodes := p.Place.Get().Ledger.Nodes
		place, listed := p.in(network)
		if !listed && p.Role == netfile.RoleLedger && len(nodes) == 1 {
			// Only this node can tell the ledger's gateways of its next key.
			wake.Sleep(ctx, directory.Spreading)
		}
		if !listed || !p.staysAt(place) {
			return errReplaced
		}
		if !slices.EqualFunc(place.Ledger.Nodes, nodes, netfile.Node.Same) {
			p.Place.Set(place)
			p.Logger.Info("its ledger has another list of nodes", "nodes", len(place.Ledger.Nodes))
		}
	}
	return nil
}

// runMetrics serves the metrics of the present run, each of which registers its own.
type runMetrics struct {
	atomic.Pointer[prometheus.Registry]
}

func (*runMetrics) Describe(chan<- *prometheus.Desc) {}

func (m *runMetrics) Collect(out chan<- prometheus.Metric) {
	if registry := m.Load(); registry != nil {
		registry.Collect(out)
	}
}
