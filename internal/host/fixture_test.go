package host_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"go.uber.org/goleak"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const peerName = "peer"

// fixture is a ledger that makes blocks only when told to, with one peer.
type fixture struct {
	*ledgertest.Memory
	t              *testing.T
	ctx            context.Context
	world          *ledgertest.World
	peer           *ledgertest.Peer
	gateway, relay *ledger.Client
	calls          int
	// announcement is the ledger's last that a stream has brought.
	announcement []byte
}

func newFixture(t *testing.T) *fixture {
	world := ledgertest.NewWorld(peerName)
	return newFixtureOf(t, world, world.Spec)
}

// newFixtureOf lets the ledger's spec differ from its peer's.
func newFixtureOf(t *testing.T, world *ledgertest.World, spec ledgertest.Spec) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, world: world}
	f.Memory = ledgertest.NewMemory(t, spec)
	f.peer = f.world.NewPeer(t, peerName, f.Root())
	f.gateway, f.relay = f.dial(f.world.Gateway), f.dial(f.world.Relays[peerName])
	f.Host.Offer(f.peer.Announcement, "")
	return f
}

// call returns the peer's next call, as a relay would bring it. A stream must have been opened.
func (f *fixture) call(service, key string) []byte { return f.envelope(f.peer.Call(service, key)) }

func (f *fixture) envelope(delivery []byte) []byte {
	return ledgertest.Envelope(f.t, f.announcement, delivery)
}

func (f *fixture) dial(key ed25519.PrivateKey) *ledger.Client {
	client, err := ledger.Dial(ledger.Config{Name: f.world.Ledger, Nodes: []ledger.Node{f.Node}, Key: key})
	f.must(err)
	f.t.Cleanup(client.Close)
	return client
}

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// submit puts a batch of calls to the peer in the mempool.
func (f *fixture) submit(count, size int) {
	f.t.Helper()
	batch := txn.Batch{Session: ledgertest.NewSession(f.world.Gateway), Sequence: 1}
	for range count {
		f.calls++
		batch.Ops = append(batch.Ops, ledgertest.Send(peerName, "echo", fmt.Sprint(f.calls), make([]byte, size)))
	}
	raw := batch.Sign(txn.Target{Network: f.world.Network, Ledger: f.world.Ledger}, f.world.Gateway)
	if admission, detail := f.Host.Offer(raw, ""); admission != ledgerv1.Admission_ADMISSION_ACCEPTED {
		f.t.Fatalf("a batch is %s: %s", admission, detail)
	}
}

// watch opens a stream that watches both routes, and reads past the first answers.
func (f *fixture) watch(client *ledger.Client) *ledger.Carry {
	f.t.Helper()
	stream, err := client.Carry(f.ctx)
	f.must(err)
	f.t.Cleanup(stream.Close)
	watch := []*ledgerv1.Watch{{Peer: peerName, Interest: ledgerv1.Interest_INTEREST_DELIVERIES}}
	f.exchange(stream, &ledgerv1.CarryRequest{Outgoing: watch, Incoming: watch})
	return stream
}

// exchange sends a request and returns all that the ledger had to say up to its answers.
func (f *fixture) exchange(
	stream *ledger.Carry, request *ledgerv1.CarryRequest,
) (heads []*ledgerv1.Head, cursors []*ledgerv1.Cursor) {
	f.t.Helper()
	request.Echo = 1
	f.must(stream.Send(request))
	for {
		response, err := stream.Receive()
		f.must(err)
		heads, cursors = append(heads, response.GetHeads()...), append(cursors, response.GetCursors()...)
		if announcement := response.GetAnnouncement(); announcement != nil {
			f.announcement = announcement
		}
		if response.GetEcho() != 0 {
			return heads, cursors
		}
	}
}

func (f *fixture) news(stream *ledger.Carry) ([]*ledgerv1.Head, []*ledgerv1.Cursor) {
	f.t.Helper()
	return f.exchange(stream, &ledgerv1.CarryRequest{})
}

func (f *fixture) height() uint64 {
	f.t.Helper()
	info, err := f.gateway.Info(f.ctx, &ledgerv1.InfoRequest{})
	f.must(err)
	return info.GetHeight()
}

// metric sums a metric over its labels.
func (f *fixture) metric(name string) (sum float64) {
	f.t.Helper()
	families, err := f.Metrics.Gather()
	f.must(err)
	for _, family := range families {
		if family.GetName() == "ferry_ledger_"+name {
			for _, metric := range family.GetMetric() {
				sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			}
			return sum
		}
	}
	f.t.Fatalf("there is no metric %s", name)
	return 0
}
