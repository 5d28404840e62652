package relay_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.uber.org/goleak"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/relay"
	"tidewater.example/ferry/internal/relay/rank"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const networkName = "test"

// network is mock ledgers and real relays, in one process, over TLS.
type network struct {
	// memoryBytes is each relay's.
	memoryBytes int

	t         *testing.T
	logger    *slog.Logger
	verifiers *route.Verifiers
	running   sync.WaitGroup
	roster    []string
	// nodes is how many each new ledger gets.
	nodes int

	mu      sync.Mutex
	ledgers map[string]*mockLedger
	relays  map[identity.PublicKey]string
}

type runningRelay struct {
	stop    func()
	changes chan relay.Topology
	metrics *prometheus.Registry
}

func testLogger(t *testing.T) *slog.Logger {
	return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug}))
}

func newNetwork(t *testing.T, relays int, ledgers ...string) *network {
	t.Parallel()
	n := &network{
		t: t, nodes: 1, logger: testLogger(t),
		verifiers: route.NewVerifiers(map[string]route.Verifier{quorum.Kind: quorum.Verifier{}}),
		ledgers:   map[string]*mockLedger{}, relays: map[identity.PublicKey]string{},
	}
	t.Cleanup(n.running.Wait)
	for i := range relays {
		n.roster = append(n.roster, fmt.Sprint("relay-", i))
	}
	for _, name := range ledgers {
		n.addLedger(t, name)
	}
	return n
}

func (n *network) do(body func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	body()
}

func (n *network) topology() relay.Topology {
	topology := relay.Topology{Roster: n.roster, Ledgers: map[string][]ledger.Node{}}
	for name, l := range n.ledgers {
		topology.Ledgers[name] = l.nodes
	}
	return topology
}

// order ranks the relays for the routes from a.
func (n *network) order() []string { return rank.NewRoster(n.roster).Order("a") }

func (n *network) start(name string) *runningRelay {
	key := identity.NewKey()
	n.do(func() { n.relays[identity.Public(key)] = name })
	ctx, cancel := context.WithCancel(n.t.Context())
	ready, stopped := make(chan struct{}), make(chan struct{})
	r := &runningRelay{
		stop: func() { cancel(); <-stopped }, changes: make(chan relay.Topology),
		metrics: prometheus.NewPedanticRegistry(),
	}
	config := relay.Config{
		Network: networkName, Name: name, Key: key, Verifiers: n.verifiers,
		Ready: func() { close(ready) }, Topology: n.topology(), Changes: r.changes,
		Logger: n.logger.With("relay", name), Metrics: r.metrics, MemoryBytes: n.memoryBytes,
	}
	n.running.Go(func() {
		defer close(stopped)
		if err := relay.Run(ctx, config); err != nil {
			n.t.Error(err)
		}
	})
	select {
	case <-ready:
	case <-stopped:
	}
	return r
}

// metric returns the value of the series with that label value, or with no label.
func (n *network) metric(r *runningRelay, name, label string) float64 {
	families, err := r.metrics.Gather()
	if err != nil {
		n.t.Fatal(err)
	}
	for _, family := range families {
		for _, m := range family.GetMetric() {
			if family.GetName() == "ferry_relay_"+name && (label == "" || m.GetLabel()[0].GetValue() == label) {
				return m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	return 0
}

// await waits until a condition, which runs under the network's lock, holds.
func (n *network) await(what string, condition func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(2 * time.Millisecond) {
		var holds bool
		if n.do(func() { holds = condition() }); holds {
			return
		}
		if time.Now().After(deadline) {
			n.t.Fatal("gave up waiting until " + what)
		}
	}
}

// interest is what the relay has asked for on the route from a to b. The caller holds the lock.
func (n *network) interest(relay string) ledgerv1.Interest {
	for s := range n.ledgers["a"].streams {
		if s.relay == relay {
			return s.outgoing["b"]
		}
	}
	return ledgerv1.Interest_INTEREST_UNSPECIFIED
}

func (n *network) awaitInterest(relay string, want ledgerv1.Interest) {
	n.t.Helper()
	n.await(fmt.Sprint(relay, " has ", want), func() bool { return n.interest(relay) == want })
}

// awaitCarrying gives the route a segment if it has none, since a relay carries no other.
func (n *network) awaitCarrying(relay string) {
	n.t.Helper()
	var unused bool
	if n.do(func() { unused = len(n.ledgers["a"].outgoing["b"]) == 0 }); unused {
		n.send("a", "b")
	}
	n.awaitInterest(relay, deliveries)
}

// arrive waits until the destination has the whole route, and returns who brought the end of it.
func (n *network) arrive(source, destination string) (carrier string) {
	n.t.Helper()
	n.await(source+" to "+destination+" is carried", func() bool {
		carrier = n.ledgers[destination].carrier[source]
		return n.ledgers[destination].receiver(source).Cursor.Segment ==
			n.ledgers[source].head(destination).GetSegment()
	})
	return carrier
}

// send finalizes one segment, and returns the relay that carried it.
func (n *network) send(source, destination string) string {
	n.t.Helper()
	n.do(func() {
		n.ledgers[source].seal(destination, []byte("call"))
		n.ledgers[source].push(destination)
	})
	return n.arrive(source, destination)
}

// sendUntil keeps that route busy until the relay is left with that interest.
func (n *network) sendUntil(relay string, want ledgerv1.Interest) {
	n.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		n.send("a", "b")
		var got ledgerv1.Interest
		if n.do(func() { got = n.interest(relay) }); got == want {
			return
		}
	}
	n.t.Fatalf("%s never had %v", relay, want)
}
