package adapter_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/examples/notary"
	"tidewater.example/ferry/internal/adapter"
	"tidewater.example/ferry/internal/adapter/adaptertest"
	"tidewater.example/ferry/internal/host/keyring"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// remade fails once it has been followed for a while. All its blocks are then of a later time.
type remade struct {
	chain.Chain
	laterMs atomic.Int64
}

func (r *remade) Await(ctx context.Context, seen chain.Progress) (chain.Progress, error) {
	if seen.Final >= 5 && r.laterMs.CompareAndSwap(0, 1000) {
		return seen, errors.New("the chain has stopped")
	}
	return r.Chain.Await(ctx, seen)
}

func (r *remade) Block(ctx context.Context, height uint64) (*chain.Block, error) {
	block, err := r.Chain.Block(ctx, height)
	if err != nil {
		return nil, err
	}
	block = proto.CloneOf(block)
	block.TimeUnixMs += r.laterMs.Load()
	return block, nil
}

func TestAnAdapterEndsWhenItsChainDropsABlockThatItHasShown(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	world, key := ledgertest.NewWorld(), identity.NewKey()
	world.Verifiers = chain.NewVerifiers(map[string]chain.Verifier{notary.Kind: notary.Verifier{}})
	spec := adaptertest.SpecOf(world.Spec)
	running, errStart := notary.Start(ctx, spec, identity.NewKey())
	listener, errListen := rpcserver.Listen(ctx, "127.0.0.1:0")
	if err := errors.Join(errStart, errListen); err != nil {
		t.Fatal(err)
	}
	err := adapter.Run(ctx, adapter.Config{
		Spec: spec, Chain: &remade{Chain: running}, Key: key, Listener: listener,
		Keyring: keyring.Config{Dir: t.TempDir(), Key: key}, Logger: slog.New(slog.DiscardHandler),
	})
	if err == nil || !strings.Contains(err.Error(), "is gone") {
		t.Errorf("the adapter ended with %v", err)
	}
}
