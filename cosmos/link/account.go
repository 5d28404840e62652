package link

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	stdmath "math"
	"math/big"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	errorsmod "cosmossdk.io/errors"
	"cosmossdk.io/math"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdked25519 "github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	"github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
)

const (
	// baseGas covers the SDK's checks of a transaction with one signer, and its fee. They take about 65,000.
	baseGas = 120_000
	// lifetime is how long a transaction may wait for a block. The SDK allows ten minutes.
	lifetime = 2 * time.Minute
)

// AddressOf is the account that an Ed25519 key signs for.
func AddressOf(key ed25519.PublicKey) sdk.AccAddress {
	return sdk.AccAddress((&sdked25519.PubKey{Key: key}).Address())
}

// Address gives the account of a key as this chain writes it.
func (n *Node) Address(ctx context.Context, key ed25519.PublicKey) (string, error) {
	prefix, err := authtypes.NewQueryClient(n.GRPC).Bech32Prefix(ctx, &authtypes.Bech32PrefixRequest{})
	if err != nil {
		return "", err
	}
	return bech32.ConvertAndEncode(prefix.Bech32Prefix, AddressOf(key))
}

// Account sends unordered transactions, so none waits for another's sequence. It is safe for concurrent use.
type Account struct {
	Address string

	node     *Node
	key      ed25519.PrivateKey
	gasPrice sdk.DecCoins
	number   uint64
	tariff   atomic.Pointer[tariff]

	mu sync.Mutex
	// timeout is that of the last transaction. The SDK takes it for a nonce, so each must differ.
	timeout time.Time
}

// Account fails until the key's account exists, which it does once it has been sent coins. Its fees rest on the
// node's word until Prove.
func (n *Node) Account(ctx context.Context, key ed25519.PrivateKey, gasPrice sdk.DecCoins) (_ *Account, err error) {
	defer withstand(&err)
	address, err := n.Address(ctx, key.Public().(ed25519.PublicKey))
	if err != nil {
		return nil, err
	}
	auth := authtypes.NewQueryClient(n.GRPC)
	info, err := auth.AccountInfo(ctx, &authtypes.QueryAccountInfoRequest{Address: address})
	if err != nil {
		return nil, fmt.Errorf("the account %s, which needs coins for its fees: %w", address, err)
	}
	params, errParams := auth.Params(ctx, &authtypes.QueryParamsRequest{})
	status, errStatus := n.RPC.Status(ctx)
	if err := errors.Join(errParams, errStatus); err != nil {
		return nil, err
	}
	account := &Account{Address: address, node: n, key: key, gasPrice: gasPrice, number: info.Info.AccountNumber}
	account.tariff.Store(&tariff{chainID: status.NodeInfo.Network, byteGas: params.Params.TxSizeCostPerByte})
	return account, nil
}

// Send returns the transaction's hash once the node's mempool has it. The gas is what the messages themselves
// need. A refusal is the error that the chain registered for its code.
func (a *Account) Send(ctx context.Context, gas uint64, msgs ...sdk.Msg) (hash string, err error) {
	return a.SendUntil(ctx, 0, gas, msgs...)
}

// SendUntil is Send for a transaction that expires after one of the chain's heights, unless that is zero.
func (a *Account) SendUntil(ctx context.Context, height int64, gas uint64, msgs ...sdk.Msg) (hash string, err error) {
	defer withstand(&err)
	signed, err := a.sign(height, gas, msgs)
	if err != nil {
		return "", err
	}
	// The gRPC service would do too, but it prints each request for its debug log, even with that off.
	result, err := a.node.RPC.BroadcastTxSync(ctx, signed)
	if err != nil {
		return "", err
	}
	if result.Code != 0 {
		return "", fmt.Errorf("the node refused: %w", errorsmod.ABCIError(result.Codespace, result.Code, result.Log))
	}
	return result.Hash.String(), nil
}

// Simulate returns the error that a message would meet in a block now.
func (a *Account) Simulate(ctx context.Context, msg sdk.Msg) error {
	signed, err := a.sign(0, 0, []sdk.Msg{msg})
	if err == nil {
		_, err = tx.NewServiceClient(a.node.GRPC).Simulate(ctx, &tx.SimulateRequest{TxBytes: signed})
	}
	return err
}

// Affords says for how many transactions of this gas and size the account can pay, and what it holds.
func (a *Account) Affords(ctx context.Context, gas uint64, size int) (transactions float64, held string, err error) {
	defer withstand(&err)
	_, fee := a.price(gas, size)
	transactions, held = stdmath.Inf(1), "the account "+a.Address
	for _, coin := range fee {
		spendable, err := banktypes.NewQueryClient(a.node.GRPC).SpendableBalanceByDenom(ctx,
			&banktypes.QuerySpendableBalanceByDenomRequest{Address: a.Address, Denom: coin.Denom})
		if err != nil {
			return 0, "", err
		}
		share, _ := new(big.Rat).SetFrac(spendable.Balance.Amount.BigInt(), coin.Amount.BigInt()).Float64()
		if share < transactions {
			transactions = share
			held = fmt.Sprintf("the account %s has %s, and a fee can be %s", a.Address, spendable.Balance, coin)
		}
	}
	return transactions, held, nil
}

// price adds what the chain charges for any transaction to the messages' gas.
func (a *Account) price(messagesGas uint64, size int) (gas uint64, fee sdk.Coins) {
	gas = messagesGas + baseGas + a.tariff.Load().byteGas*uint64(size)
	for _, price := range a.gasPrice {
		fee = fee.Add(sdk.NewCoin(price.Denom, price.Amount.MulInt(math.NewIntFromUint64(gas)).Ceil().RoundInt()))
	}
	return gas, fee
}

func (a *Account) nextTimeout() time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	if next := time.Now().Add(lifetime).Round(0); next.After(a.timeout) {
		a.timeout = next
	}
	// The random part keeps two programs with one key apart.
	a.timeout = a.timeout.Add(1 + rand.N(time.Microsecond))
	return a.timeout
}

func (a *Account) sign(lastHeight int64, gas uint64, msgs []sdk.Msg) ([]byte, error) {
	packed, errMsg := tx.SetMsgs(msgs)
	public, errKey := codectypes.NewAnyWithValue(&sdked25519.PubKey{Key: a.key.Public().(ed25519.PublicKey)})
	if err := errors.Join(errMsg, errKey); err != nil {
		return nil, err
	}
	content := &tx.TxBody{
		Messages: packed, Unordered: true, TimeoutTimestamp: new(a.nextTimeout()), TimeoutHeight: uint64(lastHeight),
	}
	gas, fee := a.price(gas, content.Size())
	direct := &tx.ModeInfo{
		Sum: &tx.ModeInfo_Single_{Single: &tx.ModeInfo_Single{Mode: signing.SignMode_SIGN_MODE_DIRECT}},
	}
	body, errBody := content.Marshal()
	auth, errAuth := (&tx.AuthInfo{
		SignerInfos: []*tx.SignerInfo{{PublicKey: public, ModeInfo: direct}}, Fee: &tx.Fee{Amount: fee, GasLimit: gas},
	}).Marshal()
	document, errDocument := (&tx.SignDoc{
		BodyBytes: body, AuthInfoBytes: auth, ChainId: a.tariff.Load().chainID, AccountNumber: a.number,
	}).Marshal()
	if err := errors.Join(errBody, errAuth, errDocument); err != nil {
		return nil, err
	}
	return (&tx.TxRaw{
		BodyBytes: body, AuthInfoBytes: auth, Signatures: [][]byte{ed25519.Sign(a.key, document)},
	}).Marshal()
}
