package ferry

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"golang.org/x/mod/sumdb/tlog"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/cosmos/api/modulev1"
	attestation "tidewater.example/ferry/internal/wire/attest/cosmos"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// WrapAnteHandler returns the app's ante handler, followed by the module's admission.
//
// The SDK undoes all of an ante handler that fails, the fee included. So a duplicate, a gap or a bad proof
// is kept out of the mempool, and costs nothing if it reaches a block all the same (R12).
func (k *Keeper) WrapAnteHandler(inner sdk.AnteHandler) sdk.AnteHandler {
	return func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
		ctx, err := inner(ctx, tx, simulate)
		for _, msg := range tx.GetMsgs() {
			if err != nil {
				break
			}
			err = k.admit(ctx, msg)
		}
		return ctx, err
	}
}

// admission decides on one message.
type admission struct {
	keeper *Keeper
	ctx    sdk.Context
	state  state
	queue  queue
	params *modulev1.Params
	view   *broker.View
}

// subject returns the bytes that tell one of the admitted kinds of message from another, or false for other kinds.
func subject(msg sdk.Msg) ([]byte, bool) {
	switch msg := msg.(type) {
	case *modulev1.MsgSubmit:
		return msg.Transaction, true
	case *modulev1.MsgProposeKey:
		return msg.Key, true
	case *modulev1.MsgKeepAnchor:
		return msg.Anchor, true
	}
	return nil, false
}

func admittedKey(content []byte) []byte {
	hash := sha256.Sum256(content)
	return append([]byte(admittedPrefix), hash[:]...)
}

func (k *Keeper) admit(ctx sdk.Context, msg sdk.Msg) (err error) {
	content, ours := subject(msg)
	if !ours {
		return nil
	}
	a := admission{keeper: k, ctx: ctx, state: k.state(ctx), queue: k.queue(ctx)}
	if a.params, err = a.state.params(); err != nil {
		return err
	}
	if err := a.charge(BytesGas(len(content))); err != nil {
		return err
	}
	a.view = k.broker(a.params).View(brokerReader{a.state})
	a.queue.Set(admittedKey(content), []byte{1})
	switch msg := msg.(type) {
	case *modulev1.MsgSubmit:
		return a.submit(msg.Transaction)
	case *modulev1.MsgProposeKey:
		return a.proposeKey(msg)
	case *modulev1.MsgKeepAnchor:
		return a.keepAnchor(msg)
	}
	return nil
}

// charge does not let the meter panic, since the SDK's own ante handler has returned and would not recover.
func (a *admission) charge(gas uint64) error {
	meter := a.ctx.GasMeter()
	if gas > meter.GasRemaining() {
		return sdkerrors.ErrOutOfGas.Wrapf("Ferry needs %d more, and %d is left", gas, meter.GasRemaining())
	}
	meter.ConsumeGas(gas, ModuleName)
	return nil
}

func (a *admission) submit(raw []byte) error {
	tx, err := a.keeper.parse(a.params, raw)
	if err != nil {
		return ErrInvalid.Wrap(err.Error())
	}
	if err := a.charge(stepsGas(a.params, tx)); err != nil {
		return err
	}
	// The answer depends on the build, so it is for mempools and votes, and never for a block that is decided (R17).
	if a.ctx.ExecMode() != sdk.ExecModeFinalize {
		if err := a.keeper.broker(a.params).MayAccept(tx); err != nil {
			return ErrInvalid.Wrap(err.Error())
		}
	}
	list := proofList
	switch {
	case tx.Batch != nil:
		list, err = batchList, a.placeBatch(tx.Batch)
	case tx.Record != nil:
		err = a.placeRecord(tx.Record)
	case tx.Delivery != nil || tx.Announcement != nil:
		err = a.placeProof(tx)
	default:
		err = ErrInvalid.Wrap("the module does not take this kind of transaction")
	}
	if err != nil {
		return err
	}
	a.queue.push(list, raw)
	return a.queue.reserve(a.params, tx.Steps(), len(raw))
}

func (a *admission) placeBatch(batch *txn.Batch) error {
	registered := a.view.Registry()
	known := registered.Admin == batch.Session.Signer
	for _, gateway := range registered.Gateways {
		known = known || gateway.Key == batch.Session.Signer
	}
	if !known {
		return ErrInvalid.Wrap(broker.ErrUnknownSigner.Error())
	}
	key := string(batch.Session.Append([]byte(sessionPrefix)))
	switch next := max(a.queue.number(key), a.view.NextSequence(batch.Session)); {
	case next == 0:
		return ErrInvalid.Wrap(broker.ErrForgottenSession.Error())
	case batch.Sequence < next:
		return ErrDuplicate
	case batch.Sequence > next:
		return ErrGap
	}
	a.queue.setNumber(key, batch.Sequence+1)
	return nil
}

// placeRecord lets a block have one record of each member, since that may change the key which signs the next (R20).
func (a *admission) placeRecord(record *member.Record) error {
	key := recordPrefix + record.Name
	switch err, queued := a.view.Registry().Takes(a.params.Ledger, record), a.queue.number(key); {
	case errors.Is(err, member.ErrOld) || err == nil && queued >= record.Number:
		return ErrDuplicate
	case err != nil:
		return ErrInvalid.Wrap(err.Error())
	case queued > 0:
		return ErrGap
	}
	a.queue.setNumber(key, record.Number)
	return nil
}

// placeProof checks a delivery or an announcement against its route, as that will be after what is queued.
func (a *admission) placeProof(tx *txn.Tx) error {
	var peer string
	if tx.Delivery != nil {
		peer = tx.Delivery.Seal.Source
	} else {
		peer = tx.Announcement.Ledger
	}
	receiver, frozen, known := a.view.Receiver(peer)
	if !known {
		return ErrInvalid.Wrap(broker.ErrUnknownPeer.Error())
	}
	key, included := []byte(routePrefix+peer), receiver.Cursor
	if pending := a.queue.Get(key); pending != nil {
		r := codec.NewReader(pending)
		frozen, receiver.Cursor = r.Bool(), route.ReadCursor(&r)
		receiver.Key, receiver.Root = route.HeldKey{Key: route.ReadKey(&r), Attester: r.Hash()}, route.ReadTrustRoot(&r)
	}
	if frozen {
		return ErrFrozen
	}
	receiver.NowMs = a.ctx.BlockTime().UnixMilli()

	var err error
	if tx.Delivery != nil {
		receiver, err = a.extend(receiver, included, tx)
	} else {
		receiver.Key, err = receiver.CheckKey(a.keeper.verifiers, tx.Announcement)
	}
	switch {
	case errors.Is(err, route.ErrFork):
		frozen = true
	case errors.Is(err, route.ErrReplay):
		return ErrDuplicate
	case errors.Is(err, route.ErrGap):
		return ErrGap
	case err != nil:
		return ErrInvalid.Wrap(err.Error())
	}
	pending := receiver.Key.Append(receiver.Cursor.Append(codec.AppendBool(nil, frozen)))
	a.queue.Set(key, slices.Concat(pending, receiver.Key.Attester[:], receiver.Root.Encode()))
	return nil
}

// extend returns the receiver after a delivery. Evidence of a fork, which belongs in a block, gives route.ErrFork
// (R15).
func (a *admission) extend(pending route.Receiver, included route.Cursor, tx *txn.Tx) (route.Receiver, error) {
	seal, against := &tx.Delivery.Seal, pending
	if last := seal.Head.Segment; last <= included.Segment && last < pending.Cursor.Segment {
		against = a.view.Rewound(seal.Source, last)
		against.NowMs = pending.NowMs
	}
	intake, err := against.Check(a.keeper.verifiers, tx.Delivery)
	if err != nil && !errors.Is(err, route.ErrFork) {
		return pending, err
	}
	// A contradiction from before a thaw freezes nobody, so it could be sent for ever to keep the true segments out.
	if a.view.Pardons(seal, intake.AttestedMs) {
		if pending.Cursor != included {
			return pending, route.ErrGap
		}
		if err := a.view.Rehearse()(tx); err != nil {
			return pending, err
		}
	}
	if err != nil {
		return pending, err
	}
	return intake.Next, nil
}

func (a *admission) proposeKey(msg *modulev1.MsgProposeKey) error {
	switch {
	case !slices.Contains(a.params.Adapters, msg.Sender):
		return sdkerrors.ErrUnauthorized.Wrapf("%s is not among the module's adapters", msg.Sender)
	case len(msg.Key) != len(route.PublicKey{}) || len(msg.Seed) != len(route.Seed{}):
		return ErrInvalid.Wrap("a key and a seed are 32 bytes each")
	case a.queue.Has([]byte(proposalKey)) || msg.Replaces != a.view.OwnKey().Number:
		return ErrDuplicate
	}
	if err := a.takeTurn(msg.Sender); err != nil {
		return err
	}
	a.queue.save([]byte(proposalKey), msg)
	return nil
}

// replaceKeyEvery is how often one of several adapters may call the ledger's key lost.
const replaceKeyEvery = time.Minute

// takeTurn lets the other adapters have the last word on one that proposes keys and never shares them (R19).
func (a *admission) takeTurn(adapter string) error {
	key := a.view.OwnKey()
	calledLost := !key.Public.IsZero() && !key.Retired
	if !calledLost || len(a.params.Adapters) == 1 || a.view.Registry().InForce().Rules < 3 {
		return nil
	}
	place, nowMs := []byte(replacedPrefix+adapter), uint64(a.ctx.BlockTime().UnixMilli())
	if nowMs < sdk.BigEndianToUint64(a.state.Get(place))+uint64(replaceKeyEvery.Milliseconds()) {
		return ErrDuplicate.Wrap("this adapter has replaced the key within the last minute")
	}
	a.state.Set(place, sdk.Uint64ToBigEndian(nowMs))
	return nil
}

// keepAnchor compares the anchor with the log, since the former validators could sign another.
func (a *admission) keepAnchor(msg *modulev1.MsgKeepAnchor) error {
	handover := a.state.handover(msg.Height)
	switch {
	case handover == nil:
		return ErrInvalid.Wrapf("block %d made no rotation", msg.Height)
	case handover.Anchor != nil:
		return ErrDuplicate
	case len(msg.Anchor) > attestation.MaxAnchorBytes:
		return ErrInvalid.Wrap("the anchor is too large")
	}
	former, err := attestation.DecodeRoot(handover.FormerRoot)
	if err != nil {
		return err
	}
	head, err := former.Check(msg.Anchor)
	if err != nil {
		return ErrInvalid.Wrap(err.Error())
	}
	if head.Blocks <= msg.Height || head.Blocks > a.state.head().Blocks {
		return ErrInvalid.Wrap("the anchor is of a log without that block, or with blocks that were never made")
	}
	if tree, err := tlog.TreeHash(int64(head.Blocks), a.state); err != nil || tree != head.Tree {
		return ErrInvalid.Wrap("the anchor is of another log")
	}
	handover.Anchor = msg.Anchor
	a.state.save(numbered(handoverPrefix, msg.Height), handover)
	return nil
}
