package host_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/rpc"
)

func TestABlockIsOverdueOnlyWhileWorkWaitsForIt(t *testing.T) {
	t.Parallel()
	f, told := newFixture(t), make(chan time.Duration, 100)
	f.Stop()
	f.Configure = func(c *host.Config) { c.Stuck.Overdue = func(late time.Duration) { told <- late } }
	f.Start()
	await := func(overdue bool) {
		for {
			select {
			case late := <-told:
				routes, err := f.gateway.Routes(f.ctx, &ledgerv1.RoutesRequest{})
				if err == nil && (late > 0) == overdue && routes.GetBlockOverdue() == overdue {
					return
				}
			case <-f.ctx.Done():
				t.Fatalf("it never says that a block is overdue: %v", overdue)
			}
		}
	}
	f.submit(1, 1)
	await(true)
	f.Step()
	await(false)
}

func TestANodeThatDoesNotServeTellsOnlyASiblingItsArchive(t *testing.T) {
	f, sibling, place := newFixture(t), identity.NewKey(), t.TempDir()
	f.Stop()
	f.Configure = func(c *host.Config) {
		c.History.Place, c.Keyring.Key = place, identity.NewKey()
		other := ledger.Node{Name: "other", Address: f.Node.Address, Key: identity.Public(sibling)}
		c.Keyring.Siblings = live.Of([]ledger.Node{other})
	}
	f.Start()
	f.Host.SetServing(false)
	for want, key := range map[string]ed25519.PrivateKey{place: sibling, "": f.world.Gateway} {
		link, err := rpc.NewMuxClient(rpc.ClientConfig{Address: f.Node.Address, Server: f.Node.Key, Key: key})
		f.must(err)
		answer, err := memberv1connect.NewMemberServiceClient(link.Client).Exchange(f.ctx,
			&memberv1.ExchangeRequest{Roots: true})
		if link.Close(); answer.GetArchive().GetPlace() != want || (err != nil) != (want == "") {
			t.Errorf("it answers %v, %v; want the archive %q", answer, err, want)
		}
	}
}
