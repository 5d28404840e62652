package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/harness/upgrade"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/testkit/turn"
)

func TestMain(m *testing.M) { testnet.Main(m, upgrade.Contracts()) }

// release is the last release's source, and its program with this package's contract.
type release struct{ source, ferry string }

func TestTheLastRelease(t *testing.T) {
	source := testnet.LastRelease(t)
	own := filepath.Join(source, "harness", "upgrade")
	if err := errors.Join(os.RemoveAll(own), os.CopyFS(own, os.DirFS("."))); err != nil {
		t.Fatal(err)
	}
	r := release{source, testnet.Build(t, filepath.Join(own, "testdata", "node"))}
	t.Run("upgrades with everything in use", r.upgradeUnderLoad)
	t.Run("left a backup that restores", func(t *testing.T) { r.restore(t, true) })
	t.Run("left a bucket that restores", func(t *testing.T) { r.restore(t, false) })
	t.Run("returns as a witness", r.returnAsAWitness)
	t.Run("is a witness after a vouch", r.witnessAfterAVouch)
	t.Run("returns after a vouch", r.returnAfterAVouch)
	t.Run("left an archive that grows under its rules", r.archiveOnTrial)
	t.Run("knows every field of the network file", r.knowEveryField)
}

// North runs on CometBFT with off-site blocks, and the others are simulated.
var (
	members    = []string{"north", "south", "east"}
	northNodes = []string{"north.node0", "north.node1", "north.node2", "north.node3"}
)

// network was founded by the release. Its operator has this build, and old is the same operator with the release.
type network struct {
	*testnet.Operator
	old     *testnet.Operator
	ctx     context.Context
	clients map[string]*client.Client
	// archive is the directory behind north's bucket.
	archive string
}

func (r release) found(t *testing.T) *network {
	t.Parallel()
	turn.Wait(t, 16)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	t.Cleanup(cancel)
	archive := t.TempDir()
	bucket, err := buckettest.Start(archive, "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(bucket.Close)
	buckettest.UseCredentials()
	n := &network{Operator: testnet.New(t), ctx: ctx, clients: map[string]*client.Client{}, archive: archive}
	n.old = &testnet.Operator{TB: t, Layout: n.Layout, Binary: r.ferry}
	t.Cleanup(n.LogOnFailure)

	assemble := []string{"member", "assemble"}
	for member, flags := range map[string]string{
		"north": "--engine comet --relays 1 --gateways 2 --service bank=worker --off-site --archive " + bucket.URL,
		"south": "--relays 1 --service desk=worker",
		"east":  "--relays 0 --service warehouse=worker",
	} {
		n.old.OK(slices.Concat([]string{"member", "init", member, "--service", "yard=yard"}, testnet.Quick,
			strings.Fields(flags))...)
		assemble = append(assemble, filepath.Join(n.Layout.Dir, member+".member.toml"))
	}
	n.old.OK(assemble...)
	testnet.KeepPorts(t, n.Network())
	n.launch(n.old, launch.Specs(n.Layout, n.Network().Processes())...)
	for _, member := range members {
		token, err := identity.LoadToken(n.Layout.Token(member, netfile.AppToken))
		n.Must(err)
		n.clients[member], err = client.Open(n.Layout.File, member, token)
		n.Must(err)
		t.Cleanup(n.clients[member].Close)
	}
	return n
}

func (n *network) clientOf(service string) *client.Client {
	ledger, _, _ := strings.Cut(service, "/")
	return n.clients[ledger]
}

// launch starts processes with an operator's build.
func (n *network) launch(build *testnet.Operator, specs ...launch.Spec) {
	n.Helper()
	for i := range specs {
		specs[i].Binary = build.Binary
	}
	n.Must(n.Group.StartAll(n.ctx, specs))
}

// kill returns how to start the processes again. None may have ended by itself.
func (n *network) kill(names ...string) (specs []launch.Spec) {
	n.Helper()
	for _, name := range names {
		p := n.Group.Process(name)
		if p.State() != nil {
			n.Fatal(p.Failure())
		}
		p.Kill()
		specs = append(specs, p.Spec)
	}
	return specs
}

// loseDisks ends north's nodes, and deletes their data.
func (n *network) loseDisks() []launch.Spec {
	specs := n.kill(northNodes...)
	for _, name := range northNodes {
		n.Must(os.RemoveAll(n.Layout.NodeData(name)))
	}
	return specs
}

func (n *network) until(what string, holds func() bool) {
	n.Helper()
	for deadline := time.Now().Add(90 * time.Second); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) || n.Failed() {
			n.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (n *network) awaitNewestRules(member string) {
	n.Helper()
	n.Eventually("admin show "+member, fmt.Sprint("in force rules ", broker.NewestRules))
}
