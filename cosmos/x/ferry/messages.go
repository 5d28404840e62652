package ferry

import (
	"context"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"tidewater.example/ferry/cosmos/api/modulev1"
)

// messages implements modulev1.MsgServer.
type messages struct{ keeper *Keeper }

func (m messages) Submit(ctx context.Context, msg *modulev1.MsgSubmit) (*modulev1.Done, error) {
	return m.confirm(ctx, msg)
}

func (m messages) ProposeKey(ctx context.Context, msg *modulev1.MsgProposeKey) (*modulev1.Done, error) {
	return m.confirm(ctx, msg)
}

func (m messages) KeepAnchor(ctx context.Context, msg *modulev1.MsgKeepAnchor) (*modulev1.Done, error) {
	return m.confirm(ctx, msg)
}

// confirm has nothing left to do, since admission did the work. It refuses a message that went round admission.
func (m messages) confirm(ctx context.Context, msg sdk.Msg) (*modulev1.Done, error) {
	content, _ := subject(msg)
	if !m.keeper.queue(sdk.UnwrapSDKContext(ctx)).Has(admittedKey(content)) {
		return nil, ErrInvalid.Wrap("the message must not be inside another, and the app must use " +
			"Keeper.WrapAnteHandler")
	}
	return &modulev1.Done{}, nil
}

func (m messages) Join(ctx context.Context, msg *modulev1.MsgJoin) (*modulev1.Done, error) {
	if err := m.authorize(msg.Authority); err != nil {
		return nil, err
	}
	if err := m.keeper.Join(sdk.UnwrapSDKContext(ctx), msg.Params, msg.Registry); err != nil {
		return nil, ErrInvalid.Wrap(err.Error())
	}
	return &modulev1.Done{}, nil
}

func (m messages) UpdateParams(ctx context.Context, msg *modulev1.MsgUpdateParams) (*modulev1.Done, error) {
	if err := m.authorize(msg.Authority); err != nil {
		return nil, err
	}
	s := m.keeper.state(sdk.UnwrapSDKContext(ctx))
	old, err := s.params()
	if err != nil {
		return nil, err
	}
	if err := checkParams(msg.Params); err != nil {
		return nil, ErrInvalid.Wrap(err.Error())
	}
	if targetOf(msg.Params) != targetOf(old) {
		return nil, ErrInvalid.Wrap("the network and the ledger cannot be renamed")
	}
	// A batch or delivery that was made for the old capacity would stop its queue for good.
	if msg.Params.BlockSteps < old.BlockSteps || msg.Params.BlockBytes < old.BlockBytes {
		return nil, ErrInvalid.Wrap("a block's capacity cannot be lowered")
	}
	s.save([]byte(paramsKey), msg.Params)
	return &modulev1.Done{}, nil
}

func (m messages) authorize(signer string) error {
	if authority := m.keeper.config.Authority; signer != authority {
		return sdkerrors.ErrUnauthorized.Wrapf("only %s may do that", authority)
	}
	return nil
}
