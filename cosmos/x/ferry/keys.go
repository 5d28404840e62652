package ferry

import (
	"slices"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

// replaceKeyEvery is how often one of several adapters may call the ledger's key lost. One that has
// done so within two turns lets the next key stand for half of one.
const replaceKeyEvery = time.Minute

func (a *admission) proposeKey(msg *modulev1.MsgProposeKey) error {
	switch {
	case !slices.Contains(a.params.Adapters, msg.Sender):
		return sdkerrors.ErrUnauthorized.Wrapf("%s is not among the module's adapters", msg.Sender)
	case len(msg.Key) != len(broker.Proposal{}.Key) || len(msg.Seed) != len(broker.Proposal{}.Seed):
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

// takeTurn lets the other adapters have the last word on one that proposes keys and never shares them (R19).
func (a *admission) takeTurn(adapter string) error {
	key := a.view.OwnKey()
	calledLost := !key.Public.IsZero() && !key.Retired
	if !calledLost || len(a.params.Adapters) == 1 {
		return nil
	}
	place, nowMs := []byte(replacedPrefix+adapter), uint64(a.ctx.BlockTime().UnixMilli())
	lastMs, turnMs := sdk.BigEndianToUint64(a.state.Get(place)), uint64(replaceKeyEvery.Milliseconds())
	if nowMs < lastMs+turnMs {
		return ErrDuplicate.Wrap("this adapter has replaced the key within the last minute")
	}
	// A key's number is the time at which it was stated.
	if nowMs < lastMs+2*turnMs && nowMs < key.Number+turnMs/2 {
		return ErrDuplicate.Wrap("this adapter has replaced the key lately, and the present one is new")
	}
	a.state.Set(place, sdk.Uint64ToBigEndian(nowMs))
	return nil
}
