package ferry

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

var errRotate = errors.New("this ledger's validators change through staking, and its trust root follows them")

// EndBlock runs one block of the broker, unless there is nothing for it to do.
func (k *Keeper) EndBlock(ctx sdk.Context) error {
	k.turnedDown.evict(ctx)
	deleted, err := k.endBlock(ctx)
	k.queue(ctx).Set([]byte(endedKey), []byte{1})
	k.deleted.Store(&deletions{ctx.BlockHeight(), deleted})
	return err
}

func (k *Keeper) endBlock(ctx sdk.Context) (deleted map[string][]byte, err error) {
	s, q := k.state(ctx), k.queue(ctx)
	// The SDK cannot load a version of an empty store, and then fails every query on the chain, to any module.
	if !s.Has([]byte(formatKey)) {
		s.Set([]byte(formatKey), []byte{1})
	}
	params, err := s.params()
	if errors.Is(err, ErrNotJoined) {
		return nil, nil
	}
	ctx = k.atLedgerTime(ctx)
	store, height := newBrokerStore(s), s.head().Blocks
	view := k.broker(params).View(store)
	ledger := k.brokerOfBlocks(params, view.Registry())
	switch err := ledger.MayRun(store, height); {
	case err != nil && !errors.Is(err, broker.ErrMustLift):
		return nil, err
	case err != nil && !q.Has([]byte(liftKey)):
		return nil, fmt.Errorf("%w: call Keeper.Lift in the handler of the chain's upgrade, or go back to the former "+
			"program and run `ferry admin upgrade` first", err)
	}
	root, rotated := view.Registry().Root, slices.Contains(view.Registry().Rotations, height-1)
	rotation, err := k.nextRoot(ctx, root, height)
	if err != nil {
		// The chain's other business goes on. Its routes stall once the present root no longer serves.
		ctx.Logger().Error("Ferry cannot follow the validators", "error", err)
		rotation = nil
	}
	queued := q.number(bytesKey) > 0 || q.Has([]byte(proposalKey))
	alarmMs := view.AlarmMs()
	due := view.Due() || alarmMs != 0 && alarmMs <= ctx.BlockTime().UnixMilli()
	// Only blocks bring the ledger to an upgrade.
	planned := view.Registry().Upgrade != nil
	if !params.EmptyBlocks && height > 1 && !queued && !due && !planned && !rotated && rotation == nil {
		return nil, nil
	}

	k.running = &runner{ctx: ctx, params: params}
	defer func() { k.running = nil }()
	block := ledger.Begin(store, broker.Env{
		Height: height, Time: ctx.BlockTime(), Interval: interval(params),
		Steps: int(params.BlockSteps), Bytes: int(params.BlockBytes), Proposal: proposal(s, q, height),
		Allow: k.running.allow, AfterRun: k.running.finish, RanOutside: func() bool { return k.running.keep != nil },
		CheckRotation: func(broker.TrustRoot) error { return errRotate },
	})
	if rotated {
		block.RestateKey()
	}
	if rotation != nil {
		block.Rotate(*rotation)
		handover := &modulev1.Handover{Height: height, ChainHeight: ctx.BlockHeight(), FormerRoot: root.Data}
		s.save(numbered(handoverPrefix, height), handover)
	}
	k.apply(block, q, proofList)
	if err := k.running.sendCalls(block, q); err != nil {
		return nil, err
	}
	k.apply(block, q, batchList)
	k.running.noteServices(ledger.View(store).Registry())
	record := chain.Record(height, ctx.BlockTime(), block.End())
	return store.flush(), s.appendBlock(ctx, record)
}

// apply drops a transaction that the broker turns down after all, as it may after an admin's change or past
// the intake rate. That changes nothing, and its adapter offers it again.
func (k *Keeper) apply(block *broker.Block, q queue, list string) {
	for raw := range q.items(list) {
		tx, err := k.parse(k.running.params, raw)
		if err == nil {
			err = block.Apply(tx)
		}
		if err != nil {
			k.running.ctx.Logger().Debug("Ferry dropped a transaction", "error", err)
		}
	}
}

// proposal stands in for a proposer. The block's seed comes from a secret in the state, which is as
// private as the calls that it salts (R18).
func proposal(s state, q queue, height uint64) (proposed broker.Proposal) {
	secret := s.Get([]byte(seedKey))
	var msg modulev1.MsgProposeKey
	if q.load([]byte(proposalKey), &msg) {
		mixed := sha256.Sum256(slices.Concat(secret, msg.Seed))
		secret, proposed.Key = mixed[:], broker.PublicKey(msg.Key)
		s.Set([]byte(seedKey), secret)
	}
	proposed.Seed = sha256.Sum256(append(numbered("ferry/cosmos-seed/v1", height), secret...))
	return proposed
}
