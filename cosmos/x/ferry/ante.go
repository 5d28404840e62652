package ferry

import (
	"crypto/sha256"
	"errors"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"golang.org/x/mod/sumdb/tlog"

	"tidewater.example/ferry/broker"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

// WrapAnteHandler returns the app's ante handler, followed by the module's admission.
//
// The SDK undoes all of an ante handler that fails, the fee included. So a duplicate, a gap or a bad proof
// is kept out of the mempool, and costs nothing if it reaches a block all the same (R12).
func (k *Keeper) WrapAnteHandler(inner sdk.AnteHandler) sdk.AnteHandler {
	return func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
		ctx, err := inner(ctx, tx, simulate)
		if err != nil {
			return ctx, err
		}
		// The SDK's proposer may leave out a transaction that another needs, or put it later. The block then turns
		// the other down, and it is offered again. A vote against the block would be repeated in every round, and a
		// proposer that refused it would leave it in CometBFT's mempool alone, where it keeps its copies out.
		admit := k.admit
		switch ctx.ExecMode() {
		case sdk.ExecModeProcessProposal:
			return ctx, nil
		case sdk.ExecModePrepareProposal:
			admit = k.refuseSpent
		default:
		}
		for _, msg := range tx.GetMsgs() {
			if err := admit(ctx, msg); err != nil {
				k.turnedDown.note(ctx, tx)
				return ctx, err
			}
		}
		return ctx, nil
	}
}

// refuseSpent refuses only what earlier blocks have made useless, which CometBFT's mempool drops too. The app's keeps
// what a block has turned down, and would put it in every block until it expired.
func (k *Keeper) refuseSpent(ctx sdk.Context, msg sdk.Msg) error {
	alone, _ := ctx.CacheContext()
	if err := k.admit(alone, msg); errors.Is(err, ErrDuplicate) || errors.Is(err, ErrFrozen) {
		return err
	}
	return nil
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
	a := admission{keeper: k, ctx: k.atLedgerTime(ctx), state: k.state(ctx), queue: k.queue(ctx)}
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
	// A build without later rules fails to parse their forms, and every build must charge the same gas (R17).
	if err == nil {
		err = tx.CheckRules(a.view.Registry().InForce().Rules)
	}
	if err != nil {
		return ErrInvalid.Wrap(err.Error())
	}
	if err := a.charge(stepsGas(a.params, tx)); err != nil {
		return err
	}
	if err := a.screen(tx); err != nil {
		return ErrInvalid.Wrap(err.Error())
	}
	switch err := a.view.Admit(a.queue, tx, a.ctx.BlockTime()); {
	case errors.Is(err, broker.ErrDuplicate):
		return ErrDuplicate
	case errors.Is(err, broker.ErrGap):
		return ErrGap
	case errors.Is(err, broker.ErrFrozen):
		return ErrFrozen
	case err != nil:
		return ErrInvalid.Wrap(err.Error())
	}
	list := proofList
	if tx.Batch != nil {
		list = batchList
	}
	a.queue.push(list, raw)
	return a.queue.reserve(a.params, tx.Steps(), len(raw))
}

// screen makes the checks that depend on this program. A decided block has only the one that all builds of an app
// make alike (R17).
func (a *admission) screen(tx *broker.Tx) error {
	switch {
	case !a.keeper.votes && broker.PlansUpgrade(tx):
		return errors.New("the ledger takes no upgrade until the app uses Keeper.WrapProcessProposal")
	case a.ctx.ExecMode() == sdk.ExecModeFinalize:
		return nil
	case a.view.Oversized(tx):
		return broker.ErrTooLarge
	}
	return a.keeper.broker(a.params).MayAccept(tx)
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
	// After a restart under another ID, only the present chain has a header for the rotation.
	if err != nil && former.ChainID != a.ctx.ChainID() {
		former.ChainID = a.ctx.ChainID()
		head, err = former.Check(msg.Anchor)
	}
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
