package comet

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	attest "tidewater.example/ferry/internal/attest/comet"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/kv"
	"tidewater.example/ferry/internal/route"
	"tidewater.example/ferry/internal/txn"
	"tidewater.example/ferry/internal/watermark"
)

// maxBlockTransactions bounds the signatures that a proposer can make every node check.
const maxBlockTransactions = 8192

// app is the ABCI application. CometBFT calls one method at a time, and stops at the first error.
// Commit has nothing to do: a block is stored when the next one attests it, and until then a
// restart replays it from CometBFT's blocks.
type app struct {
	abci.BaseApplication
	cfg      *Config
	log      logger
	disk     *disk
	executor executor
	host     *host.Host
	signer   *signer
	pacer    *pacer
	fresh    freshness
	metrics  *metrics
	faults   faults
	work     signal
	// stopping ends with the node. CometBFT passes no context of its own.
	stopping context.Context

	// last is the block that waits for its attestation, if any, and root the trust root after it.
	last *executed
	root route.TrustRoot
	// signers decide the next block, and seated says that the keyring has one of them.
	keyring validatorKeys
	signers route.TrustRoot
	seated  bool
}

// open resumes from the last stored block.
func (a *app) open() error {
	a.keyring = validatorKeys{dir: a.cfg.ValidatorKeys, read: map[string]bool{}}
	if err := a.keyring.refresh(); err != nil {
		return fmt.Errorf("read the validator keys: %w", err)
	}
	a.root = a.cfg.Genesis.Root
	height := a.disk.store.Height()
	if height == 0 {
		// A genesis that the broker refuses must not get as far as being decided.
		if err := a.executor.broker.Genesis(kv.Memory{}, a.cfg.Genesis); err != nil {
			return err
		}
		a.seat(0, a.root)
		return nil
	}
	record, err := a.disk.store.Block(height)
	if err != nil {
		return err
	}
	state := a.disk.store.Final()
	a.host.Start(host.Final{Block: record, State: state}, a.disk.store.Tip())
	view := a.executor.broker.View(state)
	a.root = view.Registry().Root
	return a.executor.broker.MayRun(state, height+1)
}

// Info tells CometBFT where to replay from.
func (a *app) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	info := &abci.ResponseInfo{AppVersion: appVersion, LastBlockHeight: int64(a.disk.store.Height())}
	if info.LastBlockHeight > 0 {
		record, err := a.disk.store.Block(uint64(info.LastBlockHeight))
		if err != nil {
			return nil, err
		}
		commitment := route.Commit(record.GetStatements()).Root()
		info.LastBlockAppHash = commitment[:]
	}
	return info, nil
}

// PrepareProposal waits for the block's slot and cuts it from the mempool, which keeps the
// transactions until a decided block has run them.
func (a *app) PrepareProposal(_ context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	a.sleep(a.pacer.untilCut(a.cfg.now()))
	cut := a.cfg.now()
	proposal := a.host.Proposal()
	txs := [][]byte{slices.Concat(stamp(cut), proposal.Seed[:], proposal.Key[:])}
	switch {
	case req.Height == 1:
		txs = append(txs, a.cfg.Genesis.Encode())
	case !a.fresh.stale(a.age(req.Time, cut)):
		// Deliveries may leave less room than this. A batch that finds none waits for the next block.
		room := a.cfg.BlockSteps - int(min(a.last.backlog, uint64(a.cfg.BlockSteps/2)))
		a.host.Fill(func(tx *txn.Tx) host.Fate {
			if tx.Steps() > room || len(txs) == maxBlockTransactions {
				return host.NoRoom
			}
			if err := a.checkRotations(tx); err != nil {
				a.cfg.Logger.Warn("leaving a rotation out of this block", "reason", err)
				return host.Failed
			}
			txs, room = append(txs, tx.Raw), room-tx.Steps()
			return host.Taken
		})
	}
	return &abci.ResponsePrepareProposal{Txs: txs}, nil
}

func (a *app) sleep(wait time.Duration) {
	select {
	case <-time.After(wait):
	case <-a.stopping.Done():
	}
}

func (a *app) age(blockTime, at time.Time) time.Duration { return a.faults.clock(at).Sub(blockTime) }

// ProcessProposal keeps an early block waiting. It checks a block's size, that its time is fresh, and that
// block 1 holds this node's genesis. Any other content is safe to decide, because a transaction that
// does not apply changes nothing.
func (a *app) ProcessProposal(_ context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	a.faults.proposed(req.Hash, req.Time)
	a.sleep(a.pacer.consider(a.cfg.now()))
	_, txs := unstamp(req.Txs, req.Time)
	size := 0
	for _, tx := range txs {
		size += len(tx)
	}
	acceptable := size <= a.cfg.BlockBytes && len(req.Txs) <= maxBlockTransactions
	if req.Height == 1 {
		if acceptable = len(txs) == 1 && bytes.Equal(txs[0], a.cfg.Genesis.Encode()); !acceptable {
			a.cfg.Logger.Error("the proposer of block 1 has another genesis: give every node the same network file")
		}
	} else if acceptable && len(txs) > 0 && a.fresh.objects(a.age(req.Time, a.pacer.considered)) {
		acceptable = false
		a.cfg.Logger.Warn("voting against transactions in a block whose time is stale: if the ledger has not just halted, check the nodes' clocks", "height", req.Height)
	}
	if !acceptable {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// FinalizeBlock publishes the block that this one attests, and then executes this one.
func (a *app) FinalizeBlock(_ context.Context, req *abci.RequestFinalizeBlock) (_ *abci.ResponseFinalizeBlock, err error) {
	defer catchFailure(&err)
	decided := time.Now()
	cut, txs := unstamp(req.Txs, req.Time)
	a.pace(req, cut, len(txs) == 0)
	if a.last != nil {
		if err := a.publish(a.last); err != nil {
			return nil, err
		}
	}
	published := time.Now()

	draft := a.disk.store.Begin()
	defer draft.Abandon()
	if draft.Height() != uint64(req.Height) {
		return nil, fmt.Errorf("CometBFT decided block %d, but block %d is next", req.Height, draft.Height())
	}
	a.executor.proposal = proposalIn(req.Txs)
	block, err := a.executor.execute(draft, req.Time, cut, txs)
	if err != nil {
		return nil, fmt.Errorf("execute block %d: %w", req.Height, err)
	}
	draft.Seal()
	a.host.Executed(a.disk.store.Tip())
	a.host.Took(block.record, time.Since(published))
	if a.signer.status().answers {
		a.metrics.decided.Observe(decided.Sub(cut).Seconds())
	}
	a.metrics.published.Observe(published.Sub(decided).Seconds())
	a.metrics.execute.Observe(time.Since(published).Seconds())
	a.metrics.skipped.Add(float64(block.skipped))

	// An update returned by block h holds from block h+2. So the set before it signs header h+1,
	// which attests the seals that announce the change (R14).
	a.seat(req.Height, a.root)
	response := &abci.ResponseFinalizeBlock{AppHash: block.commitment[:], TxResults: make([]*abci.ExecTxResult, len(req.Txs))}
	for i := range response.TxResults {
		response.TxResults[i] = &abci.ExecTxResult{}
	}
	if block.rotation != nil {
		response.ValidatorUpdates, a.root = validatorUpdates(a.root, *block.rotation), *block.rotation
	}
	if a.last = block; block.due || a.host.Backlogged() {
		a.work.raise()
	}
	return response, nil
}

// pace plans the block after one that was decided just now.
func (a *app) pace(req *abci.RequestFinalizeBlock, stamped time.Time, empty bool) {
	now := a.cfg.now()
	cut := a.pacer.cutAt(now, stamped)
	refresh := req.Height == 1 || empty && a.fresh.stale(a.age(req.Time, cut))
	if at := a.pacer.considered; !at.IsZero() {
		a.fresh.voted(a.age(req.Time, at))
	}
	a.fresh.decided(refresh)
	a.pacer.decided(now, cut, refresh)
}

// publish stores a block with its attestation, and shows it. CometBFT has synced both by now.
func (a *app) publish(block *executed) (err error) {
	record, height := block.record, block.record.GetHeight()
	if record.Attestation, err = a.attestation(block); err != nil {
		return err
	}
	if height >= a.disk.watermark.Mark().Height {
		if err := a.disk.watermark.Advance(watermark.Mark{Height: height, Digest: block.commitment}); err != nil {
			return err
		}
	}
	if err := a.store(record); err != nil {
		return err
	}
	final := host.Final{Block: record, Segments: block.segments, State: a.disk.store.Final()}
	if height == 1 {
		a.host.Start(final, a.disk.store.Tip())
		return nil
	}
	publication, err := a.host.Prepare(final)
	if err == nil {
		a.host.Publish(publication)
	}
	return err
}

func (a *app) attestation(block *executed) ([]byte, error) {
	next := int64(block.record.GetHeight()) + 1
	meta, commit := a.disk.blocks.LoadBlockMeta(next), a.disk.blocks.LoadSeenCommit(next)
	if meta == nil || commit == nil {
		return nil, fmt.Errorf("CometBFT has not stored block %d", next)
	}
	if !bytes.Equal(meta.Header.AppHash, block.commitment[:]) {
		return nil, fmt.Errorf("this node executed block %d differently from its quorum: run the same program and contracts on every node", next-1)
	}
	return attest.Attest(&meta.Header, commit)
}

func (a *app) store(record *ledgerv1.Block) error {
	if err := a.disk.store.Commit(record); err != nil {
		return err
	}
	return a.disk.store.Attest(record)
}

// catchFailure turns the panic of an unreadable store into an error.
func catchFailure(err *error) {
	switch cause := recover().(type) {
	case nil:
	case kv.Failure:
		*err = cause
	default:
		panic(cause)
	}
}
