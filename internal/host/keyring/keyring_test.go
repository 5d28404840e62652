package keyring_test

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	keyringv1 "tidewater.example/ferry/api/ferry/keyring/v1"
	"tidewater.example/ferry/api/ferry/keyring/v1/keyringv1connect"
	"tidewater.example/ferry/internal/host/keyring"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/route"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, config keyring.Config) *keyring.Ring {
	ring, err := keyring.Open(config, slog.New(slog.DiscardHandler))
	must(t, err)
	return ring
}

func holds(ring *keyring.Ring, public route.PublicKey) bool {
	return slices.ContainsFunc(ring.Keys(), func(key *envelope.Key) bool { return key.Public == public })
}

func await(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the secret never came")
		}
	}
}

// background runs work until the test ends.
func background(t *testing.T, work func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { work(t.Context()) })
	t.Cleanup(running.Wait)
}

// holder starts a node that has a key of the ledger's.
func holder(t *testing.T, key ed25519.PrivateKey, siblings ...ed25519.PrivateKey) (ledger.Node, route.PublicKey) {
	config, services := keyring.Config{Key: key}, connect.NewServer()
	for _, sibling := range siblings {
		config.Siblings = live.Of(append(config.Siblings.Get(), ledger.Node{Key: identity.Public(sibling)}))
	}
	ring := open(t, config)
	ring.Register(services)
	listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
	must(t, err)
	background(t, func(ctx context.Context) {
		_ = rpcserver.Serve(ctx, listener, services, rpcserver.ServerConfig{Key: key})
	})
	return ledger.Node{Address: listener.Addr().String(), Key: identity.Public(key)}, ring.Propose()
}

func TestR19ASecretLastsFromItsProposalUntilItsSuccessorIsFinal(t *testing.T) {
	config := keyring.Config{Dir: filepath.Join(t.TempDir(), "decryption")}
	ring := open(t, config)
	first := ring.Propose()
	if ring.Propose() != first || !holds(open(t, config), first) {
		t.Fatal("the proposed key changes, or is not on disk")
	}
	ring.SetFinal(first)
	if ring.SetTip(first, false); ring.Wanted() || !ring.Propose().IsZero() {
		t.Fatal("a sound key is to be replaced")
	}
	ring.SetTip(first, true)
	second := ring.Propose()
	if ring.SetTip(second, false); !holds(ring, first) || !holds(ring, second) {
		t.Fatal("a key is missing before its successor is final")
	}
	if ring.SetFinal(second); holds(ring, first) || holds(open(t, config), first) || !holds(open(t, config), second) {
		t.Fatal("the wrong key is kept")
	}

	files, _ := filepath.Glob(filepath.Join(config.Dir, "*"))
	must(t, os.Truncate(files[0], 5))
	if len(open(t, config).Keys()) != 0 {
		t.Error("a torn file gave a key")
	}
}

func TestR19AKeyThatADepartedNodeMayHoldIsReplacedOnce(t *testing.T) {
	stays, leaves := ledger.Node{Key: identity.Public(identity.NewKey())},
		ledger.Node{Key: identity.Public(identity.NewKey())}
	dir := filepath.Join(t.TempDir(), "decryption")
	restart := func(key route.PublicKey, siblings ...ledger.Node) *keyring.Ring {
		ring := open(t, keyring.Config{Dir: dir, Siblings: live.Of(siblings)})
		ring.SetFinal(key)
		ring.SetTip(key, false)
		return ring
	}
	first := restart(route.PublicKey{}, leaves).Propose()
	if restart(first, leaves, stays).Wanted() {
		t.Fatal("a node that joins costs a key")
	}
	restart(first, stays) // It stops again before its turn to propose.
	ring := restart(first, stays)
	second := ring.Propose()
	if second.IsZero() {
		t.Fatal("the departed node's key still serves")
	}
	ring.SetTip(second, false)
	if ring.SetFinal(second); ring.Wanted() || restart(second, stays).Wanted() {
		t.Error("a key that was never shared is to be replaced")
	}
}

func TestR19ANodeFetchesTheSecretFromASibling(t *testing.T) {
	key, first, second := identity.NewKey(), identity.NewKey(), identity.NewKey()
	node, public := holder(t, first, key, second)
	other, _ := holder(t, second, key, first)
	ring := open(t, keyring.Config{Key: key, Siblings: live.Of([]ledger.Node{other, node})})
	background(t, func(ctx context.Context) { ring.Run(ctx, func() {}) })
	ring.SetTip(public, false)
	await(t, func() bool { return holds(ring, public) })
	if ring.Wanted() {
		t.Error("the node still wants another key")
	}
}

func TestR19AStrangerIsRefusedAndANodeThatGetsNoSecretProposesAnother(t *testing.T) {
	node, public := holder(t, identity.NewKey(), identity.NewKey())
	ring := open(t, keyring.Config{Key: identity.NewKey(), Siblings: live.Of([]ledger.Node{node})})
	lost := make(chan struct{})
	wake := sync.OnceFunc(func() { close(lost) })
	background(t, func(ctx context.Context) { ring.Run(ctx, wake) })
	ring.SetTip(public, false)
	select {
	case <-lost:
	case <-time.After(time.Minute):
	}
	if next := ring.Propose(); holds(ring, public) || next.IsZero() || !holds(ring, next) {
		t.Errorf("it holds the refused key (%t), and proposes %v", holds(ring, public), next)
	}
}

// Anyone can name the list of nodes, so the caller's key alone guards the secret.
func TestR19OnlyASiblingGetsTheSecret(t *testing.T) {
	sibling := identity.NewKey()
	node, public := holder(t, identity.NewKey(), sibling)
	nodes := open(t, keyring.Config{Key: sibling, Siblings: live.Of([]ledger.Node{node})}).Nodes()
	ask := func(key ed25519.PrivateKey) ([]byte, error) {
		link, err := rpc.NewMuxClient(rpc.ClientConfig{Address: node.Address, Server: node.Key, Key: key})
		must(t, err)
		defer link.Close()
		response, err := keyringv1connect.NewKeyringServiceClient(link.Client).Secret(t.Context(),
			&keyringv1.SecretRequest{PublicKey: public[:], Nodes: nodes})
		return response.GetSecret(), err
	}
	if secret, err := ask(sibling); len(secret) == 0 {
		t.Errorf("a sibling got %v", err)
	}
	if secret, err := ask(identity.NewKey()); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a stranger got %d bytes, and %v", len(secret), err)
	}
}

// The late node would pass the secret on to the one that has left, and may then die, or never propose.
func TestR19ANodeThatHasNotHeardOfADepartureGetsNoSecret(t *testing.T) {
	late := identity.NewKey()
	node, public := holder(t, identity.NewKey(), late)
	departed := ledger.Node{Key: identity.Public(identity.NewKey())}
	ring := open(t, keyring.Config{Key: late, Siblings: live.Of([]ledger.Node{node, departed})})
	background(t, func(ctx context.Context) { ring.Run(ctx, func() {}) })
	ring.SetTip(public, false)
	if await(t, func() bool { return holds(ring, public) || ring.Wanted() }); holds(ring, public) {
		t.Error("it was given the secret")
	}
}

func TestR19ADamagedSecretIsKeptAsideUntilItsKeyIsReplaced(t *testing.T) {
	config := keyring.Config{Dir: t.TempDir()}
	first := open(t, config).Propose()
	path := filepath.Join(config.Dir, first.String()+".x25519")
	secret, err := os.ReadFile(path)
	must(t, err)
	secret[9] ^= 1
	must(t, os.WriteFile(path, secret, 0o600))
	open(t, config)

	ring := open(t, config)
	ring.SetFinal(first)
	ring.SetTip(first, true)
	if kept, err := os.ReadFile(path + ".damaged"); !slices.Equal(kept, secret) || holds(ring, first) {
		t.Fatalf("the damaged secret is in use, or gone: %v", err)
	}
	second := ring.Propose()
	ring.SetTip(second, false)
	ring.SetFinal(second)
	if _, err := os.Stat(path + ".damaged"); err == nil {
		t.Error("it outlasts its key")
	}
}

func TestR19ARunningNodeReplacesEachKeyThatADepartedNodeMayHold(t *testing.T) {
	siblings := live.Of([]ledger.Node{{Key: identity.Public(identity.NewKey())}})
	ring := open(t, keyring.Config{Dir: filepath.Join(t.TempDir(), "decryption"), Siblings: siblings})
	first := ring.Propose()
	ring.SetFinal(first)
	ring.SetTip(first, true)
	proposed, woken := ring.Propose(), make(chan struct{})
	background(t, func(ctx context.Context) { ring.Run(ctx, sync.OnceFunc(func() { close(woken) })) })
	siblings.Set(nil)
	<-woken
	fresh := ring.Propose()
	if fresh.IsZero() || fresh == proposed {
		t.Fatal("it proposes no key, or one from before the departure")
	}
	ring.SetTip(fresh, false)
	if ring.SetFinal(fresh); ring.Wanted() {
		t.Error("a key that was never shared is to be replaced")
	}
}
