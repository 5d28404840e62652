package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/harness/liar"
	"tidewater.example/ferry/internal/engine/comet/mesh"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpc"
)

// validator is one of bank's nodes, with a watcher that asks it alone.
type validator struct {
	*machine
	index int
	// keys are those that it has been given, the latest last.
	keys   []identity.PublicKey
	ledger ledgerv1connect.LedgerServiceClient
	lies   lies
	liar   *liar.Liar

	// followed is the last block that it has shown. Its answers must be from floor or later.
	followed, floor uint64
	// forgotten is the last height at which it may have voted before it lost its data.
	forgotten uint64
	// drafts counts those that it has sent to one peer since it last sent a proposal.
	drafts int
}

func (w *world) newValidator(index int) *validator {
	bank := w.file.Ledger("bank")
	v := &validator{machine: w.newNode(bank, index), index: index, keys: []identity.PublicKey{bank.Validators[index]}}
	node := v.program
	v.program = func(ctx context.Context) error {
		v.floor = w.blocks.Highest()
		if v.liar != nil {
			ctx = v.liar.Wrap(ctx)
		}
		return node(mesh.WithTamper(ctx, consensusLane, v.tap))
	}
	link, err := rpc.NewMuxClient(rpc.ClientConfig{
		Address: bank.Nodes[index].Address, Server: bank.Nodes[index].Key, Key: w.key(bank.Gateways[0].Name),
	})
	must(err)
	v.ledger = ledgerv1connect.NewLedgerServiceClient(link.Client)
	return v
}

func (v *validator) key() identity.PublicKey { return v.keys[len(v.keys)-1] }

// addressOf is how a vote names a key.
func addressOf(key identity.PublicKey) []byte {
	sum := sha256.Sum256(key[:])
	return sum[:20]
}

func (w *world) validatorAt(address []byte) int {
	named := func(key identity.PublicKey) bool { return bytes.Equal(addressOf(key), address) }
	return slices.IndexFunc(w.validators, func(v *validator) bool { return slices.ContainsFunc(v.keys, named) })
}

// sound is false for a liar, and for a node that has lost its lock at a height that may still be open.
func (v *validator) sound() bool { return v.lies == honest && v.followed >= v.forgotten }

// watch takes the node's first answer after each start or absence, and every block.
func (v *validator) watch() {
	for ctx := context.Background(); ; time.Sleep(between(time.Millisecond, v.world.shape.interval/4)) {
		floor := v.floor
		info, err := v.ledger.Info(ctx, &ledgerv1.InfoRequest{})
		if err != nil {
			continue
		}
		if info.GetHeight() < floor {
			v.world.check(fmt.Errorf("stale answer: %s answers at block %d, though %d was shown before it started",
				v.name, info.GetHeight(), floor))
		}
		_ = v.follow(ctx, v.followed+1, 0) // It ends with the node or the link.
	}
}

// follow judges the node's blocks from one height to another, or for as long as it can if that is 0.
func (v *validator) follow(ctx context.Context, from, to uint64) error {
	request := &ledgerv1.FollowRequest{From: from, To: to}
	for section := range ledgerv1.Section(len(ledgerv1.Section_name) - 1) {
		request.Sections = append(request.Sections, section+1)
	}
	stream, err := v.ledger.Follow(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for height := from; to == 0 || height <= to; {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		if response.GetBlock() == nil {
			continue
		}
		v.world.say("%s shows block %d", v.name, response.GetBlock().GetHeight())
		v.world.check(v.world.blocks.See(height, response.GetBlock()))
		v.followed = max(v.followed, height)
		height++
	}
	return nil
}
