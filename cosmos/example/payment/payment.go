// Package payment is an example of a Cosmos SDK module that makes and handles Ferry's calls.
//
// A payment locks coins and calls a service on another ledger. If that call is executed, the payee gets
// the coins. If it is rolled back, the payer gets them back. When the called service is a payment module
// too, it pays a recipient on its own chain out of its till, and so the two make a transfer.
package payment

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/address"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/api/paymentv1"
	"tidewater.example/ferry/cosmos/x/ferry"
)

const (
	// Name is that of the module, its contract and its service.
	Name = "payment"
	// Denom is the coin that it moves.
	Denom = "coin"
)

// Escrow holds the coins of open calls. Till pays incoming transfers, and the payments of a gateway's apps.
var (
	Escrow = authtypes.NewModuleAddress(Name)
	Till   = authtypes.NewModuleAddress(Name + "/till")
)

// Order is a call's payload, in JSON.
type Order struct {
	Amount uint64 `json:"amount"`
	// Payer and Payee are accounts on the source. An app's call names no payer, since it has only the till.
	Payer string `json:"payer,omitempty"`
	Payee string `json:"payee"`
	// Recipient is an account on the destination.
	Recipient string `json:"recipient,omitempty"`
}

func (o *Order) coins() sdk.Coins {
	return sdk.Coins{{Denom: Denom, Amount: math.NewIntFromUint64(o.Amount)}}
}

func decode(payload []byte) (order Order, err error) {
	// The decoder's own words could differ between versions of Go, and validators must agree on these.
	if json.Unmarshal(payload, &order) != nil || order.Amount == 0 {
		return order, errors.New("the payload is not an order for a positive amount")
	}
	return order, nil
}

// Bank is the part of the bank keeper that the module uses.
type Bank interface {
	SendCoins(ctx context.Context, from, to sdk.AccAddress, amount sdk.Coins) error
	BlockedAddr(sdk.AccAddress) bool
}

// Keeper has no store of its own. It keeps each open order in its service's state.
type Keeper struct {
	bank   Bank
	prefix string
	caller ferry.Caller
}

// NewKeeper registers the contract. The prefix is that of the chain's addresses.
func NewKeeper(broker *ferry.Keeper, bank Bank, prefix string) *Keeper {
	k := &Keeper{bank: bank, prefix: prefix}
	k.caller = broker.Register(Name, ferry.Handlers{
		Send: k.send, SendForApp: k.sendForApp, Execute: k.execute, Callback: k.callback, Rollback: k.rollback,
	})
	return k
}

// Pay implements paymentv1.MsgServer. The coins move at the end of the block, when the call is saved.
func (k *Keeper) Pay(ctx context.Context, msg *paymentv1.MsgPay) (*paymentv1.MsgPayResponse, error) {
	payload, err := json.Marshal(Order{
		Amount: msg.Amount, Payer: msg.Payer, Payee: msg.Payee, Recipient: msg.Recipient,
	})
	if err != nil {
		return nil, err
	}
	ledger, service, _ := strings.Cut(msg.To, "/")
	request := contract.Request{To: contract.Address{Ledger: ledger, Service: service}, Payload: payload}
	key, err := k.caller.Send(sdk.UnwrapSDKContext(ctx), Name, request)
	return &paymentv1.MsgPayResponse{Key: key}, err
}

func (k *Keeper) send(ctx sdk.Context, call contract.Call) error {
	order, err := decode(call.Payload)
	if err != nil {
		return err
	}
	payer, err := k.account("payer", order.Payer)
	if err != nil {
		return err
	}
	return k.lock(ctx, call, payer, order)
}

func (k *Keeper) sendForApp(ctx sdk.Context, call contract.Call) error {
	order, err := decode(call.Payload)
	if err != nil {
		return err
	}
	if order.Payer != "" {
		return errors.New("an app pays from the till, and cannot name a payer")
	}
	return k.lock(ctx, call, Till, order)
}

// heldKey ends with the index, because keys that differ only at the end are stored together, and cheaply.
func heldKey(pair contract.Pair, index uint64) string {
	key := append([]byte(pair.To.String()), 0, pair.Lane)
	return string(binary.BigEndian.AppendUint64(key, index))
}

// lock checks the payee now, because a callback that could never succeed would hold up the pair.
func (k *Keeper) lock(ctx sdk.Context, call contract.Call, payer sdk.AccAddress, order Order) error {
	payee, err := k.account("payee", order.Payee)
	if err != nil {
		return err
	}
	held, err := (&paymentv1.Held{Amount: order.Amount, Payer: payer, Payee: payee}).Marshal()
	if err != nil {
		return err
	}
	ferry.Broker(ctx).Set(heldKey(call.Pair, call.Index), held)
	return k.bank.SendCoins(ctx, payer, Escrow, order.coins())
}

func (k *Keeper) execute(ctx sdk.Context, call contract.Call) ([]byte, error) {
	order, err := decode(call.Payload)
	if err != nil {
		return nil, err
	}
	recipient, err := k.account("recipient", order.Recipient)
	if err != nil {
		return nil, err
	}
	return nil, k.bank.SendCoins(ctx, Till, recipient, order.coins())
}

func (k *Keeper) callback(ctx sdk.Context, outcome contract.Outcome) error {
	return k.release(ctx, heldKey(outcome.Pair, outcome.Index), (*paymentv1.Held).GetPayee)
}

func (k *Keeper) rollback(ctx sdk.Context, outcome contract.Outcome) error {
	return k.release(ctx, heldKey(outcome.Pair, outcome.Index), (*paymentv1.Held).GetPayer)
}

func (k *Keeper) release(ctx sdk.Context, key string, to func(*paymentv1.Held) []byte) error {
	state, held := ferry.Broker(ctx), new(paymentv1.Held)
	if err := held.Unmarshal(state.Get(key)); err != nil {
		return err
	}
	state.Delete(key)
	return k.bank.SendCoins(ctx, Escrow, to(held), (&Order{Amount: held.Amount}).coins())
}

// account does not use the SDK's parser, which makes a system call for each address to find its configuration.
func (k *Keeper) account(role, text string) (sdk.AccAddress, error) {
	prefix, account, err := bech32.DecodeAndConvert(text)
	if err != nil || prefix != k.prefix || len(account) == 0 || len(account) > address.MaxAddrLen ||
		k.bank.BlockedAddr(account) {
		return nil, fmt.Errorf("the %s is not an account that may hold coins", role)
	}
	return account, nil
}
